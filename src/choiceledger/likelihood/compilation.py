"""Numba compilation with a disk cache that is verified before its machine code runs.

Numba's own cache files have no checksum and are not synced, so a power loss or a flipped bit makes
every later start fail, or run damaged code. See journal/verified-caches.md.
"""

import contextlib
import hashlib
import logging
import pickle
import secrets
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numba
from numba.core import caching, serialize
from numba.core.runtime import rtsys

logger = logging.getLogger(__name__)

_DIGEST_SIZE = hashlib.sha256().digest_size
# Compiled code of other directories takes functions, options or constants from these.
_SHARED_SOURCE_PATHS = [
    Path(__file__).parent / name for name in ("compilation.py", "kernel/simd.py", "sobol.py")
]


def compile_cached(function: Callable[..., Any], **options: Any) -> Any:
    """Return `numba.njit(**options)(function)`, cached if a cache directory is writable.

    The cache is valid until a source file in the directory of function, or a shared one, changes.
    """
    dispatcher = numba.njit(**options)(function)
    with contextlib.suppress(RuntimeError):  # Numba found no writable directory.
        dispatcher._cache = _VerifiedCache(function)
    return dispatcher


class _VerifiedCache(caching.FunctionCache):  # type: ignore[misc]
    """One file per signature and processor: a checksum, the sources' digest and the code."""

    def __init__(self, function: Callable[..., Any]) -> None:
        super().__init__(function)
        paths = sorted(Path(function.__code__.co_filename).parent.glob("*.py"))
        paths += _SHARED_SOURCE_PATHS
        sources = [numba.__version__.encode(), *(path.read_bytes() for path in paths)]
        self._source_digest = _compute_digest(b"".join(sources))

    def load_overload(self, signature: Any, target_context: Any) -> Any:
        """Return None unless the file is intact and current. Numba then compiles, and saves."""
        path = self._get_path(signature, target_context.codegen())
        try:
            content = path.read_bytes()
        except OSError:
            return None
        checksum, payload = content[:_DIGEST_SIZE], content[_DIGEST_SIZE:]
        if checksum != _compute_digest(payload):
            logger.warning("%s does not match its checksum; it will be compiled again", path)
            return None
        if not payload.startswith(self._source_digest):
            return None
        # Compiled code needs only the runtime. Numba would also load the whole compiler.
        rtsys.initialize(target_context)
        return self._impl.rebuild(target_context, pickle.loads(payload[_DIGEST_SIZE:]))

    def save_overload(self, signature: Any, result: Any) -> None:
        if not self._impl.check_cachable(result):
            return
        payload = self._source_digest + serialize.dumps(self._impl.reduce(result))
        path = self._get_path(signature, result.codegen)
        temporary_path = path.with_suffix(f".{secrets.token_hex(4)}.tmp")
        try:
            self._impl.locator.ensure_cache_path()
            temporary_path.write_bytes(_compute_digest(payload) + payload)
            temporary_path.replace(path)
        except OSError as error:
            logger.warning("Cannot write %s: %s; every start will compile", path, error.strerror)
            with contextlib.suppress(OSError):
                temporary_path.unlink()

    def _get_path(self, signature: Any, codegen: Any) -> Path:
        key = _compute_digest(repr(self._index_key(signature, codegen)).encode())
        return Path(self.cache_path) / f"{self._impl.filename_base}.{key[:16].hex()}.nbc"


def _compute_digest(content: bytes) -> bytes:
    return hashlib.sha256(content).digest()
