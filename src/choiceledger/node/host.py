"""What a node asks of its operating system. Outside Linux, each function has a neutral result."""

import contextlib
import ctypes
import mmap
import os
import platform
import re
from pathlib import Path

# Parameters of mallopt(3).
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_RETAINED_BYTES = 2**25
_GLIBC = ctypes.CDLL(None) if platform.libc_ver()[0] == "glibc" else None


def count_cores() -> int:
    """Return the number of cores that this process may use; 1 outside Linux."""
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else 1


def release_freed_memory() -> None:
    """Return the heap's free pages to the operating system."""
    if _GLIBC:
        _GLIBC.malloc_trim(0)


def release_compiler_pages() -> None:
    """Unmap the code and constants of LLVM, which only loaded the kernels. An access reloads them.

    Its other segments hold relocated or written data, and stay.
    """
    if not _GLIBC:
        return
    pattern = r"^(\w+)-(\w+) r-[-x]p .*libllvmlite.*\n(?:[A-Z].*\n)*?Anonymous: +0 kB"
    with contextlib.suppress(OSError):
        for match in re.finditer(pattern, Path("/proc/self/smaps").read_text("latin-1"), re.M):
            start, stop = (int(address, 16) for address in match.groups())
            _GLIBC.madvise(
                ctypes.c_void_p(start), ctypes.c_size_t(stop - start), mmap.MADV_DONTNEED
            )


def retain_freed_memory() -> None:
    """Otherwise each query unmaps its arrays, and the next takes a page fault for every page.

    Threads that start later share one heap, so that only one retains its peak.
    """
    if _GLIBC:
        _GLIBC.mallopt(_M_ARENA_MAX, 1)
        for parameter in (_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD):
            _GLIBC.mallopt(parameter, _RETAINED_BYTES)
