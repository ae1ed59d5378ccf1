#!/usr/bin/env python3
"""Promise: if one host fails, the others finish with nothing asked of the user (P19); 75 means that a host or a disk failed (P27).

What happens: three peers name the same file. One host's mount of it is stale when its node starts, and gives not even its attributes.
That node exits before it has joined, so the two sound ones wait for it, and exit with 75.

Cause: nothing shows that this host means the same file as the others, and not a lane of its own at that path.

CONTROL=1 lets only the reading fail.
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
where = {} if CONTROL else {"LOOKS": 1}
codes = peers(["assemble reads.fq"] * 3, {2: faulty("reads.fq", ERRNO=errno.ESTALE, **where)})
is_done = codes[:2] == [0, 0] and figures("out0")["reads"] == len(reads)
end(not is_done, f"exits {codes}: {last_line('log0')}")
