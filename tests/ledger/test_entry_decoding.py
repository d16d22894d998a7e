"""What the ledger assumes about the libraries that decode its entries."""

import msgspec
import pytest
from pyroaring import BitMap

from choiceledger.ledger import entries
from choiceledger.ledger.cohorts import decode_indices
from choiceledger.ledger.outcomes import RejectedError


def collect_struct_types(type_info, struct_types):
    if isinstance(type_info, msgspec.inspect.StructType):
        struct_types[type_info.cls.__name__] = type_info
    if isinstance(type_info, msgspec.Struct):
        type_info = msgspec.structs.astuple(type_info)
    if isinstance(type_info, tuple):
        for each in type_info:
            collect_struct_types(each, struct_types)
    return struct_types


def test_every_record_in_an_entry_forbids_unknown_fields():
    roots = entries.Entry, entries.NodeStatement, entries.Revocation | entries.Grant
    struct_types = collect_struct_types(msgspec.inspect.multi_type_info(roots), {})
    assert {"ResultRow", "StoredTask", "Rule"} <= struct_types.keys()
    assert [name for name, each in struct_types.items() if not each.forbid_unknown_fields] == []


SERIALIZED = BitMap([1, 5, 9]).serialize()
UNSORTED = SERIALIZED[:-6] + (60_000).to_bytes(2, "little") + SERIALIZED[-4:]


@pytest.mark.parametrize("content", [SERIALIZED[:-2], UNSORTED, b"garbage!"])
def test_malformed_bitmap_is_rejected(content):
    assert list(decode_indices(SERIALIZED, 100)) == [1, 5, 9]
    with pytest.raises(RejectedError):
        decode_indices(content, 100)
