"""Keeps what depends only on a query, because a node computes its rows in many calls.

Most queries prepare one set of candidates, for which a small cache suffices. A search's query has
one for each member, so it owns a cache that ends with it.
"""

import contextlib
import functools
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any, TypeVar, TypeVarTuple

QueryCache = dict[object, Any]

_Arguments = TypeVarTuple("_Arguments")
_Result = TypeVar("_Result")
_own_cache: ContextVar[QueryCache] = ContextVar("own_cache")


def cache_per_query(function: Callable[[*_Arguments], _Result]) -> Callable[[*_Arguments], _Result]:
    """Cache results by their hashable arguments: in the block's cache, or else the last four."""
    call_shared: Callable[..., _Result] = functools.lru_cache(maxsize=4)(function)

    @functools.wraps(function)
    def call_cached(*arguments: *_Arguments) -> _Result:
        if (cache := _own_cache.get(None)) is None:
            return call_shared(*arguments)
        if (key := (function, arguments)) not in cache:
            cache[key] = function(*arguments)
        result: _Result = cache[key]
        return result

    return call_cached


@contextlib.contextmanager
def use_query_cache(cache: QueryCache) -> Iterator[None]:
    token = _own_cache.set(cache)
    try:
        yield
    finally:
        _own_cache.reset(token)
