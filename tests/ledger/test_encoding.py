"""The encoding of the state machine's records."""

import numpy as np

from choiceledger.ledger.encoding import encode_record, encode_record_parts


def test_parts_equal_the_encoding_and_do_not_copy_large_arrays():
    arrays = [np.arange(size).astype(np.uint8) for size in (2**16, 0, 2**16 - 1, 2**17)]
    record = {"name": "record", "arrays": arrays}
    parts = encode_record_parts(record, b"random marker")
    assert b"".join(parts) == encode_record(record)
    views = [np.frombuffer(part, np.uint8) for part in parts]
    is_shared = [any(np.shares_memory(view, each) for view in views) for each in arrays]
    assert is_shared == [True, False, False, True]
