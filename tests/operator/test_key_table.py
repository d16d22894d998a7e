import itertools
import random

from choiceledger.ledger.encoding import decode_record, encode_record
from choiceledger.ledger.residents.key_table import KeyTable


def test_table_agrees_with_a_dictionary_on_keys_with_zero_and_high_bytes():
    """NumPy's byte strings ignore trailing zeros, and C's end at the first."""
    parts = itertools.product((0, 1, 32, 128, 255), repeat=4)
    keys = [bytes((a, b)) + bytes(28) + bytes((c, d)) for a, b, c, d in parts]
    random.Random(0).shuffle(keys)
    table = KeyTable()
    for start, stop in itertools.pairwise((0, 0, 1, 200, 200, 210, 600, 625)):
        table.append_keys(keys[start:stop])
        table = decode_record(encode_record(table), KeyTable)
        assert list(table) == keys[:stop]
        assert list(map(table.find_row, keys)) == [*range(stop), *[None] * (len(keys) - stop)]
    assert {table.find_row(bytes(size)) for size in (0, 31, 33)} == {None}
