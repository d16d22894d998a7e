"""Flips single bits between a resident's clipped vector and the committed step.

A site is a production function, with the argument or result in which a bit is flipped. The
functions are patched only while a flip is armed.
"""

import contextlib
import dataclasses
from collections.abc import Callable, Iterator
from random import Random
from typing import TYPE_CHECKING, Any, NamedTuple
from unittest import mock

import numpy as np
from msgspec.structs import replace

from choiceledger.ledger.entries import CohortSealed, StepCommitted
from choiceledger.node import core as node_core
from choiceledger.node.scoring import padding
from choiceledger.operator.local_ledger import LocalLedger
from choiceledger.operator.messages import ShareReply
from choiceledger.operator.queries import planners, rounds, unmasking
from choiceledger.operator.workers import masking
from choiceledger.privacy import clipping, masks
from choiceledger.protocol.queries import NodeAnswer, PartialSum
from choiceledger.relay import aggregation
from choiceledger.relay.core import RelayCore
from tests.deterministic.noise_checker import NoiseChecker

if TYPE_CHECKING:
    from tests.deterministic.system import System

Flip = Callable[[Any], Any]


class Site(NamedTuple):
    """corrupt(flip, call, *arguments) replaces the function, which it calls as call."""

    owner: object
    attribute: str
    corrupt: Callable[..., Any]


def flip_bit(value: bytes | np.ndarray, random: Random) -> bytes | np.ndarray:
    """Return a copy with one flipped bit. One in four is the top bit of a byte or of a word."""
    content = bytearray(value)
    word_bit_count = 64 if isinstance(value, np.ndarray) else 8
    index = random.randrange(8 * len(content))
    if random.random() < 0.25:
        index |= word_bit_count - 1
    content[index // 8] ^= 1 << index % 8
    return bytes(content) if isinstance(value, bytes) else np.frombuffer(content, value.dtype)


def _corrupt_result(flip: Flip, call: Callable, *arguments: Any) -> Any:
    return flip(call(*arguments))


def _corrupt_accumulator(flip: Flip, call: Callable, accumulator: Any) -> Any:
    accumulator._total = flip(accumulator._total)
    return call(accumulator)


def _corrupt_argument(record_type: type, field_name: str) -> Callable:
    def corrupt(flip: Flip, call: Callable, *arguments: Any) -> Any:
        return call(
            *(
                replace(each, **{field_name: flip(getattr(each, field_name))})
                if isinstance(each, record_type) and getattr(each, field_name)
                else each
                for each in arguments
            )
        )

    return corrupt


def _corrupt_stored_answer(flip: Flip, call: Callable, aggregation: Any) -> Any:
    for index, (part, answer) in enumerate(aggregation._answers[:1]):
        aggregation._answers[index] = part, replace(answer, masked_words=flip(answer.masked_words))
    return call(aggregation)


def _corrupt_cached_mask(flip: Flip, call: Callable, worker: Any, request: Any) -> Any:
    is_first = request.query_hash not in worker._totals
    shares = call(worker, request)
    cached = worker._totals[request.query_hash].masks
    for key_index in list(cached)[:is_first]:
        cached[key_index] = flip(cached[key_index])
        shares[key_index] = cached[key_index].tobytes()
    return shares


def _corrupt_sent_share(flip: Flip, call: Callable, collection: Any, name: str, reply: ShareReply):
    shares = dict(reply.shares)
    for key_index in [key for key, words in shares.items() if words][:1]:
        shares[key_index] = flip(shares[key_index])
    return call(collection, name, replace(reply, shares=shares))


def _corrupt_stored_share(flip: Flip, call: Callable, collection: Any, *arguments: Any) -> Any:
    for shares in list(filter(None, collection._shares.values()))[:1]:
        shares[0] = shares[0]._replace(words=flip(shares[0].words))
    return call(collection, *arguments)


def _corrupt_stored_seal(flip: Flip, call: Callable, collection: Any, job: Any, seal: Any) -> Any:
    seal.masked_sum = flip(seal.masked_sum)
    return call(collection, job, seal)


def _corrupt_planner_input(flip: Flip, call: Callable, *arguments: Any) -> Any:
    result = call(*arguments)
    return dataclasses.replace(result, sums=flip(result.sums))


def _corrupt_collected_cohort(flip: Flip, call: Callable, collection: Any, *arguments: Any) -> Any:
    bits = flip(np.packbits(collection._included).tobytes())
    collection._included = np.unpackbits(np.frombuffer(bits, np.uint8)).view(np.bool_)
    return call(collection, *arguments)


_Aggregation, _Sums, _Shares = (
    aggregation.Aggregation,
    rounds.SumCollection,
    unmasking.ShareCollection,
)
SITES = {
    "node: running sum": Site(clipping._Accumulator, "create_checked_sum", _corrupt_accumulator),
    "node: clipped sum": Site(padding, "sum_checked_vectors", _corrupt_result),
    "node: noise": Site(NoiseChecker, "draw_values", _corrupt_result),
    "node: keystream": Site(masks.MaskKey, "__call__", _corrupt_result),
    "node: mask": Site(node_core, "create_checked_mask", _corrupt_result),
    "node: masked words": Site(node_core, "mask_checked_sum", _corrupt_result),
    "node: packed words": Site(node_core, "pack_words", _corrupt_result),
    "relay: received answer": Site(
        RelayCore, "_handle_answer", _corrupt_argument(NodeAnswer, "masked_words")
    ),
    "relay: received residents": Site(
        RelayCore, "_handle_answer", _corrupt_argument(NodeAnswer, "included")
    ),
    "relay: stored answer": Site(_Aggregation, "create_partial_sum", _corrupt_stored_answer),
    "relay: sum": Site(aggregation, "sum_packed_words", _corrupt_result),
    "relay: packed sum": Site(aggregation, "pack_words", _corrupt_result),
    "relay: list of nodes": Site(
        RelayCore, "_send_to_leader", _corrupt_argument(PartialSum, "has_answered")
    ),
    "relay: list of residents": Site(
        RelayCore, "_send_to_leader", _corrupt_argument(PartialSum, "included")
    ),
    "mask worker: sum": Site(masking, "sum_masks", _corrupt_result),
    "mask worker: cached sum": Site(masking.MaskWorker, "_compute_shares", _corrupt_cached_mask),
    "mask worker: sent share": Site(_Shares, "add_shares", _corrupt_sent_share),
    "leader: sum": Site(rounds, "sum_packed_words", _corrupt_result),
    "leader: cohort": Site(_Sums, "create_seal", _corrupt_collected_cohort),
    "leader: proposed seal": Site(
        LocalLedger, "propose", _corrupt_argument(CohortSealed, "masked_sum")
    ),
    "leader: stored seal": Site(_Shares, "unmask_sum", _corrupt_stored_seal),
    "leader: stored share": Site(_Shares, "unmask_sum", _corrupt_stored_share),
    "leader: unmasked sum": Site(unmasking, "extend_signs", _corrupt_result),
    "leader: planner's input": Site(planners, "_create_result", _corrupt_planner_input),
    "leader: proposed step": Site(LocalLedger, "propose", _corrupt_argument(StepCommitted, "sums")),
}


@contextlib.contextmanager
def arm_flips(
    system: "System",
    site_name: str,
    random: Random,
    flip_count: float = 1,
    skip_count: int = 0,
    process_name: str = "",
) -> Iterator[list[str]]:
    """Flip a bit in flip_count calls, after skip_count others, in process_name or in any process.

    Yield the list that receives the name of the process of each flip.
    """
    owner, attribute, corrupt = SITES[site_name]
    call, names = getattr(owner, attribute), []

    def flip(value: Any) -> Any:
        nonlocal skip_count
        name = system.scheduler.running_name
        if len(names) >= flip_count or process_name not in ("", name):
            return value
        if (skip_count := skip_count - 1) >= 0:
            return value
        # Two flips of bit 63 in one vector cancel in any checksum that is linear modulo 2**64.
        if system.flipped_sites.setdefault((name, system.scheduler.now_ms), site_name) != site_name:
            return value
        names.append(name)
        system.promises.record_flip(name, site_name)
        return flip_bit(value, random)

    with mock.patch.object(owner, attribute, lambda *each: corrupt(flip, call, *each)):
        yield names
