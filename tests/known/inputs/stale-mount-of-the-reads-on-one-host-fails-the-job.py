#!/usr/bin/env python3
"""Promise: if one host fails, the others finish with nothing asked of the user (P19); 75 means that a host or a disk failed (P27).

What happens: three peers name the same file. One host's mount of it is stale (ESTALE; EIO does the same) when its node starts.
That node exits before it has joined, so the two sound ones wait for it, and exit with 75. Every retry ends alike. If
the same mount fails a moment later, all three succeed. It is a new trigger of the stated limit that a host which has yet to
name its reads stops a job, but this host lives, and could name them.

What should happen: the node joins, and leaves the reading to the others.

Cause: `declare_all` and `check_assemblies` (crates/thresh/src/inputs.rs) and `start_of` (lanes.rs) end the process at any error
but NotFound, though `may_be_absent` is set. `Declared::look_again` tolerates the same errors.

CONTROL=1 lets the mount fail only beyond the bytes that a starting node looks at.
"""
import errno

from lib import (
    CONTROL,
    dna,
    end,
    faulty,
    figures,
    last_line,
    peers,
    reads_of,
    write_fastq,
)

reads = reads_of(dna(100_000), 30)
write_fastq("reads.fq", reads)
where = {"FROM": 1_000_000, "TO": 6_000_000} if CONTROL else {}
codes = peers(["assemble reads.fq"] * 3, {2: faulty("reads.fq", ERRNO=errno.ESTALE, **where)})
is_done = codes[:2] == [0, 0] and figures("out0")["reads"] == len(reads)
end(not is_done, f"exits {codes}: {last_line('log0')}")
