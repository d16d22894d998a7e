"""Known ways in which a node's behaviour still follows its diaries, or outlasts a cancellation."""

import contextlib
from types import SimpleNamespace

import numpy as np
import pytest

from choiceledger.node.capacity import MINIMUM_TRIP_CAPACITY, compute_trip_capacity
from choiceledger.node.padding import PaddedSource
from tests.node.test_padding import SECONDS_PER_TRIP, create_diaries
from tests.node.test_padding import clock as clock

SHORT_DIARIES, LONG_DIARIES = [100] * 100 + [1], [100] * 100 + [7000]


def mark_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_open("memory follows the stored trips, and not the capacity")
def test_running_out_of_memory_does_not_depend_on_one_diary():
    def create_source(diaries):
        if diaries.trip_count > 15_000:
            raise MemoryError
        return SimpleNamespace()

    def is_accepted(trip_counts):
        with contextlib.suppress(MemoryError):
            return bool(PaddedSource(create_source, create_diaries(trip_counts), 2**16))
        return False

    assert is_accepted(SHORT_DIARIES) == is_accepted(LONG_DIARIES)


def time_design(clock, trip_counts, trip_capacity, slowdown=1):
    def create_source(diaries):
        clock.compute(seconds := diaries.trip_count * SECONDS_PER_TRIP)
        clock.sleep((slowdown - 1) * seconds)

    start_seconds = clock.monotonic()
    PaddedSource(create_source, create_diaries(trip_counts), trip_capacity)
    return clock.monotonic() - start_seconds


@mark_open("the budget is CPU time, so work on a crowded core can outlast it")
def test_time_on_a_crowded_core_does_not_depend_on_one_diary(clock):
    short, long = (time_design(clock, each, 2**16, 10) for each in (SHORT_DIARIES, LONG_DIARIES))
    assert short == pytest.approx(long)


@mark_open("without --trip-capacity, one diary can move the capacity across a boundary")
def test_default_capacity_does_not_depend_on_one_diary():
    short, long = (np.cumsum([0, *[150] * 2000, 8000, count]) for count in (1, 8000))
    for dither in np.arange(100) / 100:
        assert compute_trip_capacity(short, dither) == compute_trip_capacity(long, dither)


@mark_open("a node builds a job's design arrays in one piece, which nothing interrupts")
def test_longest_wait_after_a_cancellation_does_not_grow_with_the_node(clock):
    small, large = (time_design(clock, [100] * 100, k * MINIMUM_TRIP_CAPACITY) for k in (1, 16))
    assert large < 2 * small
