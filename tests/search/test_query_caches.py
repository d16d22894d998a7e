"""A search's query prepares each member's candidates once, however many calls compute its rows."""

from choiceledger.base.query_caches import cache_per_query, use_query_cache


def test_own_cache_holds_more_results_than_the_shared_one():
    calls, cache = [], {}
    prepare_candidates = cache_per_query(lambda index: calls.append(index) or -index)
    for _ in range(3):
        with use_query_cache(cache):
            assert [prepare_candidates(index) for index in range(70)] == [*range(0, -70, -1)]
    assert calls == [*range(70)]
    assert [prepare_candidates(index) for index in (1, 1, 2)] == [-1, -1, -2]
    assert calls[70:] == [1, 2]
