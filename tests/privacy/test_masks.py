import itertools
import random

import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from nacl.public import PrivateKey

from choiceledger.privacy.masks import create_session_keys, open_session_keys, sum_masks

QUERY_HASH = bytes(range(32))


def create_session(operator_count):
    generator = random.Random(operator_count)
    private_keys = [PrivateKey(generator.randbytes(32)) for _ in range(operator_count)]
    public_keys = [bytes(key.public_key) for key in private_keys]
    return private_keys, *create_session_keys(public_keys, generator.randbytes)


@pytest.mark.parametrize("operator_count", [1, 2, 3, 4, 5, 6, 7])
def test_majority_holds_whole_mask_and_minority_does_not(operator_count):
    private_keys, keystreams, sealed_keys = create_session(operator_count)
    mask = sum_masks(keystreams, QUERY_HASH, 65)
    held = [open_session_keys(sealed_keys, *each) for each in enumerate(private_keys)]
    for size, expected in ((operator_count // 2, False), (operator_count // 2 + 1, True)):
        for coalition in itertools.combinations(held, size):
            pooled = {index: each for keys in coalition for index, each in keys.items()}
            matches = sum_masks(pooled.values(), QUERY_HASH, 65) == mask
            assert matches.tolist() == [expected] * 65


def test_session_of_release_840798c_with_four_operators_is_not_opened_under_this_layout():
    private_keys, _, _ = create_session(4)
    sealed = bytes.fromhex(
        "781028661086b9d94dc52c848ea1601c95fc41ad0e6aeff0bf3ea97b5c5fc660"
        "96246ca52a1fbaa473b3c13cbf56564a0b1911ed9a04b32e6da586e96328ca44"
        "e87605276eccbc5e2dff85490a7a72093cfe7b0e2e2d39b22af20df4daf0f81c"
    )
    assert open_session_keys((b"", sealed, b"", b""), 1, private_keys[1]) == {}


def test_mask_is_aes_in_counter_mode():
    keystreams, _ = create_session_keys([b""], lambda size: bytes(size))
    cipher = Cipher(algorithms.AES(bytes(16)), modes.CTR(QUERY_HASH[:14] + bytes(2)))
    assert sum_masks(keystreams, QUERY_HASH, 601).tobytes() == cipher.encryptor().update(
        bytes(4808)
    )


def test_sum_over_many_keystreams_equals_sum_of_each():
    keystreams = create_session(5)[1] * 30
    expected = np.sum([sum_masks([each], QUERY_HASH, 500) for each in keystreams], axis=0)
    assert (sum_masks(keystreams, QUERY_HASH, 500) == expected).all()


def test_wrong_or_missing_key_opens_nothing():
    private_keys, _, sealed_keys = create_session(3)
    assert open_session_keys(sealed_keys, 0, private_keys[1]) == {}
    assert open_session_keys((b"", *sealed_keys[1:]), 0, private_keys[0]) == {}
