#!/usr/bin/env python3
"""Promise: if one host fails, the others finish with nothing asked of the user (P19); 75 means that a host or a disk failed (P27).

What happens: three peers name the same --list. One host's mount of it is stale when its node starts.
That node exits before it has joined, so the two sound ones wait for it, and exit with 75.

Cause: nothing shows that this host means the same reads as the others, and not a lane of its own.

CONTROL=1 lets the file of reads fail in its place.
"""
import errno
from pathlib import Path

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
Path("files.txt").write_text("reads.fq\n")
codes = peers(["assemble --list files.txt"] * 3, {2: faulty("reads.fq" if CONTROL else "files.txt", ERRNO=errno.ESTALE, LOOKS=1)})
is_done = codes[:2] == [0, 0] and figures("out0")["reads"] == len(reads)
end(not is_done, f"exits {codes}: {last_line('log0')}")
