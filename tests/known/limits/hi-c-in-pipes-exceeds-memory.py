#!/usr/bin/env python3
"""Hi-C that comes through pipes takes a node to twice its memory, without a refusal. The same Hi-C in files raises the least memory.

Promise: P25, "`--memory` is kept by spilling, or is refused at the start". The known issue of pipes allows 8M for each gigabase.
Cause: thresh/src/sizing/resources.rs, `Resources::assign`, sizes the ordering by the files of Hi-C that this command names.
chromosomes/src/hic/regions.rs then takes up to 100M for a region and 400M for the backbone, whatever the pool has. The cause was read.
"""

from lib import *

begin()
genome = bases(10_000_000)
write_fasta("contigs.fa", (genome[at : at + 5_000] for at in range(0, len(genome), 5_000)))
files, pipes = ["hic_1.fa", "hic_2.fa"], ["pipe_1", "pipe_2"]
write_hic(files, genome, 2_000_000, 4_000_000, length=150)
for pipe in pipes:
    os.mkfifo(pipe)


def feed():
    for file, pipe in zip(files, pipes) if not CONTROL else ():
        atexit.register(subprocess.Popen(["sh", "-c", f"exec cat {file} > {pipe}"]).kill)


judge_in_least_memory("scaffold", "--assembly", "contigs.fa", "--hic", ",".join(files if CONTROL else pipes), before=feed)
