#!/usr/bin/env python3
"""A PCR library gets more errors in its contigs than it did from 4f0f696, which stays under this script's limit.

Promise: errors are filtered (P37).
Cause, probably: the threshold of the last round is 2, and was 3.
With CONTROL=1 there is no PCR.
"""
import os

from lib import SMALL, changed, end, must, read_fasta, reverse, rng, start, thresh

SIZE, DEPTH, READ, MOST_CUTS = 3_000_000, 30, 150, 2.5
DUPLICATES, PCR_ERRORS = (0, 1e-9) if os.environ.get("CONTROL") == "1" else (0.15, 0.0003)

start()
must("simulate", "--ploidy", 1, "--transposons", 0.4, "--genome-size", SIZE, "--coverage", 1, "--seed", 1, "-t", 1, "-o", "sample")
windows = [(it, at) for it in read_fasta("sample/genome.fa") for at in range(0, len(it) - 2000, 1000)]
with open("pcr_1.fq", "w") as first, open("pcr_2.fq", "w") as second:
    for number, (chromosome, window) in enumerate(rng.choices(windows, k=int(SIZE * DEPTH / 2 / READ / (1 + DUPLICATES)))):
        at = window + rng.randrange(1000)
        insert = changed(chromosome[at:at + max(READ, int(rng.gauss(260, 70)))], PCR_ERRORS)
        strands = rng.sample([insert, reverse(insert)], 2)
        for copy in range(1 + (rng.random() < DUPLICATES)):
            for file, strand in zip((first, second), strands):
                file.write(f"@r{number}.{copy}\n{changed(strand[:READ], 0.003)}\n+\n{'F' * READ}\n")
must("assemble", *SMALL, "-o", "out", "pcr_1.fq", "pcr_2.fq")
score = dict(it.split("=") for it in thresh("score", "sample/genome.fa", "out/contigs.fa").stdout.split())
end(int(float(score["cuts_per_mb"]) > MOST_CUTS), f"{score['cuts_per_mb']} cuts a Mb, where {MOST_CUTS} are allowed")
