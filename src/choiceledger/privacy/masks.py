"""Masks from replicated secret sharing with pseudorandom shares.

A node's session has one AES key for each largest set of operators that is not a majority, held by
every operator outside that set. Its mask is the sum of all the keystreams modulo 2**64. Half of the
operators or fewer lack one key, so a masked vector is pseudorandom to them; a majority holds every
key between its members.

Caller's obligation: a session masks one vector per query hash, and keys never outlive the process.
"""

import functools
import itertools
from collections.abc import Callable, Iterable, Sequence

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from nacl.exceptions import CryptoError
from nacl.public import Box, PrivateKey, PublicKey
from numpy.typing import NDArray

from choiceledger.privacy.checksums import create_checked_vector, get_weights

PRIVATE_KEY_SIZE = PrivateKey.SIZE
_KEY_SIZE = 16
_QUERY_HASH_PREFIX_SIZE = 14
# Each box uses a new ephemeral key, so the nonce can be constant.
_BOX_NONCE = bytes(Box.NONCE_SIZE)
# Follows the keys of an even number of operators. Up to ledger format 3, nodes omitted it and gave
# each key one more holder. Their sessions are never opened.
_EVEN_LAYOUT_SUFFIX = b"\x01"
# The ciphertext that is summed at a time stays in the L2 cache, whatever the number of nodes.
_CHUNK_BYTES = 2**19
_BLOCK_SIZE = 16


class Keystream:
    """Encrypts counter blocks under one mask key."""

    __slots__ = ("_encrypt", "encrypt_into")

    def __init__(self, key: bytes) -> None:
        # ECB on explicit counter blocks is CTR mode with a context that queries can reuse.
        encryptor = Cipher(algorithms.AES(key), modes.ECB()).encryptor()
        self._encrypt, self.encrypt_into = encryptor.update, encryptor.update_into

    def __call__(self, counters: bytes) -> bytes:
        return self._encrypt(counters)


class MaskKey(Keystream):
    """A node's keystream. It has a second key schedule, with which it checks the first."""

    def __init__(self, key: bytes) -> None:
        super().__init__(key)
        self.decrypt = Cipher(algorithms.AES(key), modes.ECB()).decryptor().update


@functools.cache
def list_key_holders(operator_count: int) -> tuple[tuple[int, ...], ...]:
    """Return, for each mask key of a session, the indices of the operators that hold it."""
    holder_count = operator_count - operator_count // 2
    return tuple(itertools.combinations(range(operator_count), holder_count))


def list_held_keys(operator_index: int, operator_count: int) -> list[int]:
    key_holders = list_key_holders(operator_count)
    return [index for index, holders in enumerate(key_holders) if operator_index in holders]


def derive_public_key(private_key: bytes) -> bytes:
    return bytes(PrivateKey(private_key).public_key)


def create_session_keys(
    operator_keys: Sequence[bytes], random_bytes: Callable[[int], bytes]
) -> tuple[list[MaskKey], tuple[bytes, ...]]:
    """Draw a session's keys, and return their keystreams and what each operator may open.

    An operator whose entry in operator_keys is empty receives nothing.
    """
    operator_count = len(operator_keys)
    keys = [random_bytes(_KEY_SIZE) for _ in list_key_holders(operator_count)]
    sealed_keys = []
    for operator_index, public_key in enumerate(operator_keys):
        held = b"".join(keys[index] for index in list_held_keys(operator_index, operator_count))
        if operator_count % 2 == 0:
            held += _EVEN_LAYOUT_SUFFIX
        sealed_keys.append(public_key and _seal_bytes(held, public_key, random_bytes))
    return [MaskKey(key) for key in keys], tuple(sealed_keys)


def open_session_keys(
    sealed_keys: Sequence[bytes], operator_index: int, private_key: PrivateKey
) -> dict[int, Keystream]:
    """Return one operator's keystreams by key index; none if private_key does not fit."""
    sealed = sealed_keys[operator_index]
    try:
        box = Box(private_key, PublicKey(sealed[: PublicKey.SIZE]))
        held = box.decrypt(sealed[PublicKey.SIZE :], _BOX_NONCE)
    except CryptoError:
        return {}
    key_indices = list_held_keys(operator_index, len(sealed_keys))
    size = _KEY_SIZE * len(key_indices)
    if len(held) != size + len(_EVEN_LAYOUT_SUFFIX) * (len(sealed_keys) % 2 == 0):
        return {}
    return {
        key_index: Keystream(held[offset : offset + _KEY_SIZE])
        for key_index, offset in zip(key_indices, range(0, size, _KEY_SIZE), strict=True)
    }


def sum_masks(
    keystreams: Iterable[Keystream], query_hash: bytes, word_count: int
) -> NDArray[np.uint64]:
    """Return the sum modulo 2**64 of the first word_count words of keystreams for one query."""
    counters, streams = _create_counters(query_hash, word_count), list(keystreams)
    size = len(counters)
    row_count = max(1, min(len(streams), _CHUNK_BYTES // size))
    # encrypt_into requires a spare block after its output.
    buffer = memoryview(bytearray(row_count * size + _BLOCK_SIZE))
    outputs = [buffer[start:] for start in range(0, row_count * size, size)]
    rows = np.frombuffer(buffer[:-_BLOCK_SIZE], "<u8").reshape(row_count, -1)
    total = np.zeros(rows.shape[1], np.uint64)
    for start in range(0, len(streams), row_count):
        chunk = streams[start : start + row_count]
        for keystream, output in zip(chunk, outputs, strict=False):
            keystream.encrypt_into(counters, output)
        total += rows[: len(chunk)].sum(axis=0)
    return total[:word_count]


def create_checked_mask(
    keys: Sequence[MaskKey], query_hash: bytes, word_count: int
) -> NDArray[np.int64]:
    """Return `sum_masks` as a checked vector.

    A keystream that does not decrypt to its counters invalidates it. Operators would otherwise
    find a wrong keystream only after the seal.
    """
    counters = _create_counters(query_hash, word_count)
    ciphertexts = [key(counters) for key in keys]
    rows = [np.frombuffer(each, "<u8", word_count) for each in ciphertexts]
    checksum = int((np.array(rows) @ get_weights(word_count)).sum())
    counters = _create_counters(query_hash, word_count)
    pairs = zip(keys, ciphertexts, strict=True)
    checksum += sum(key.decrypt(ciphertext) != counters for key, ciphertext in pairs)
    return create_checked_vector(np.sum(rows, axis=0), checksum)


def _create_counters(query_hash: bytes, word_count: int) -> bytes:
    block_count = (word_count + 1) // 2
    blocks = np.empty(block_count, [("query", f"V{_QUERY_HASH_PREFIX_SIZE}"), ("number", ">u2")])
    blocks["query"] = query_hash[:_QUERY_HASH_PREFIX_SIZE]
    blocks["number"] = np.arange(block_count)
    return blocks.tobytes()


def _seal_bytes(plaintext: bytes, public_key: bytes, random_bytes: Callable[[int], bytes]) -> bytes:
    # libsodium's sealed box draws its own ephemeral key, which a seeded simulation cannot replay.
    ephemeral_key = PrivateKey(random_bytes(PRIVATE_KEY_SIZE))
    ciphertext = Box(ephemeral_key, PublicKey(public_key)).encrypt(plaintext, _BOX_NONCE).ciphertext
    return bytes(ephemeral_key.public_key) + ciphertext
