"""Times the default assembly in one byte of memory for five bases of reads, against the same without a limit.

Spills are written through the page cache, which on a large machine would hold them all. So a thread for each node
drops its spill files from the cache whenever more than a twentieth of the node's memory is cached. That takes Linux 6.5.
The saved reads are left in the cache in both runs.
"""

import contextlib
import ctypes
import os
import statistics
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .losses import pid_of
from .runs import MIB, digest_of

BYTES_PER_MEGABASE = 8 * MIB
THREADS_PER_NODE = 4
SYS_CACHESTAT = 451
LIBC = ctypes.CDLL(None, use_errno=True)


def spill(bench):
    """time in 8M of memory for each megabase against no limit; give --scratch on a disk, and 100 megabases or more"""
    args = bench.args
    nodes, memory = (args.nodes or [min(8, max(2, args.megabases // 50))])[0], args.megabases * BYTES_PER_MEGABASE
    for profile in args.profiles or ["wheat"]:
        files, digests, cached = bench.inputs.plain(profile).files, set(), [0]

        def evict_all(job):
            with ThreadPoolExecutor(nodes) as pool:
                cached.append(sum(pool.map(lambda node: evict(job, node, memory // nodes // 20), range(nodes))))

        def run(*options, **how):
            with bench.job() as job:
                done = job.assemble(files, "--nodes", nodes, "--threads", nodes * THREADS_PER_NODE, *options, **how)
                digests.add(digest_of(job.out))
            return done

        runs = bench.in_turns({"free": run, "limited": lambda: run("--memory", memory, meanwhile=evict_all)})
        if len(digests) > 1:
            sys.exit(f"WRONG ANSWER for {profile}: the limit changed the contigs")
        free, limited = (statistics.median(it.wall for it in runs[name]) for name in ("free", "limited"))
        yield {
            "input": profile,
            "free_s": free,
            "limited_s": limited,
            "ratio": limited / free,
            "limit_MiB": memory / MIB,
            "peaks_MiB": max(it.memory for it in runs["limited"]) / MIB,
            "cached_MiB": max(cached) / MIB,
            "spilled_GB": sum(runs["limited"][0].each("spilled_bytes")) / 1e9,
        }


def evict(job, node, most_bytes):
    """Keeps a node's spill files out of the page cache until the job ends. Gives the mean number of bytes that were cached."""
    samples = []
    while not job.ended.wait(0.02):
        with contextlib.ExitStack() as stack:
            spills = [stack.enter_context(file).fileno() for file in open_spill_files(job, node)]
            samples += [sum(map(cached_bytes, spills))] if spills else []
            for spill in spills if spills and samples[-1] > most_bytes else []:
                os.posix_fadvise(spill, 0, 0, os.POSIX_FADV_DONTNEED)
    return statistics.mean(samples or [0])


def open_spill_files(job, node):
    """Spill files have no names, but they can be opened through the node's descriptors."""
    with contextlib.suppress(OSError):
        for descriptor in Path(f"/proc/{pid_of(job, node)}/fd").iterdir():
            with contextlib.suppress(OSError):
                if os.readlink(descriptor).endswith("(deleted)"):
                    yield open(descriptor, "rb")


def cached_bytes(descriptor):
    whole_file, pages = (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
    if LIBC.syscall(SYS_CACHESTAT, descriptor, whole_file, pages, 0):
        raise OSError(ctypes.get_errno(), "cachestat")
    return pages[0] * os.sysconf("SC_PAGE_SIZE")


SUITES = [spill]
