"""What a node asks of its operating system. Outside Linux, each function has a neutral result."""

import contextlib
import ctypes
import math
import mmap
import os
import platform
import re
import resource
from pathlib import Path
from typing import NamedTuple

import psutil

# Parameters of mallopt(3).
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_RETAINED_BYTES = 2**25
_GLIBC = ctypes.CDLL(None) if platform.libc_ver()[0] == "glibc" else None
# The rest is left to the operating system and other programs.
_USABLE_MEMORY_FRACTION = 3 / 4
_CGROUP_ROOT = Path("/sys/fs/cgroup")


class MemorySizes(NamedTuple):
    virtual_bytes: float
    physical_bytes: float


def read_memory_limits() -> MemorySizes:
    """Return the limits of this process's address space, and of its cgroup or machine."""
    limits = (resource.getrlimit(kind)[0] for kind in (resource.RLIMIT_AS, resource.RLIMIT_DATA))
    return MemorySizes(
        min(math.inf if limit == resource.RLIM_INFINITY else limit for limit in limits),
        min([_USABLE_MEMORY_FRACTION * psutil.virtual_memory().total, *_read_cgroup_limits()]),
    )


def _read_cgroup_limits() -> list[int]:
    """Return the memory limits of this process's cgroup and its ancestors, in version 1 or 2."""
    paths, limits = [], []
    with contextlib.suppress(OSError):
        for line in Path("/proc/self/cgroup").read_text().splitlines():
            _, controller, group = line.split(":", 2)
            if name := {"": "memory.max", "memory": "memory.limit_in_bytes"}.get(controller):
                leaf = Path(group.lstrip("/"))
                paths += [_CGROUP_ROOT / controller / each / name for each in (leaf, *leaf.parents)]
    for path in paths:
        with contextlib.suppress(OSError, ValueError):  # Without a limit, the content is "max".
            limits.append(int(path.read_text()))
    return limits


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
