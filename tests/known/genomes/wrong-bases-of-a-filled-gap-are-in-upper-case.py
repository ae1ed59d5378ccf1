#!/usr/bin/env python3
"""In the gaps that long reads fill, some wrong bases are in upper case.

Promise: bases that no short read supports are in lower case (P55).
Cause: in a repeat, the k-mer that supports them is that of another copy.
With CONTROL=1 the genome has no repeats.
"""
import os
import re

from lib import SMALL, end, must, read_fasta, reverse, start

start()
profile = "clean" if os.environ.get("CONTROL") == "1" else "wheat"
must("simulate", "--profile", profile, "--genome-size", "2M", "--long-reads", "nanopore", "--long-coverage", 3, "--seed", 1, "-t", 1, "-o", "reads")
must("assemble", *SMALL, "-o", "out", "reads/L1_R1.fq", "reads/L1_R2.fq", "--long-reads", "reads/long.fq")
must("assemble", *SMALL, "-o", "short", "reads/L1_R1.fq", "reads/L1_R2.fq")
known = " ".join(read_fasta("reads/genome.fa") + read_fasta("short/contigs.fa")).upper()
known += " " + reverse(known)
words = {hash(known[at:at + 200]) for at in range(len(known))}
wrong = sum(hash(it) not in words for contig in read_fasta("out/contigs.fa") for it in re.findall("[ACGT]{200}", contig))
end(int(wrong > 0), f"long reads have added {wrong} wrong stretches of 200 bases in upper case")
