#!/usr/bin/env python3
"""The contigs of an evenly read PCR library have about two wrong bases in a megabase.

Promise: errors are filtered (P37).
Cause: an error of PCR is in both overlapping mates and in their duplicates, and cleaning spares a branch of a quarter of the depth.
With CONTROL=1 the PCR makes no errors.
"""
import os

from lib import SMALL, changed, end, must, read_fasta, reverse, rng, start, thresh

start()
must("simulate", "--ploidy", 1, "--transposons", .4, "--genome-size", "3M", "--coverage", 1, "--seed", 1, "-o", "truth")
genome = "".join(read_fasta("truth/genome.fa"))
with open("reads_R1.fa", "w") as first, open("reads_R2.fa", "w") as second:
    for number in range(int(len(genome) * 30 / 300 / 1.15)):
        at = rng.randrange(len(genome) - 700)
        fragment = genome[at:at + max(150, int(rng.gauss(260, 70)))]
        fragment = fragment if os.environ.get("CONTROL") == "1" else changed(fragment, .0003)
        strands = rng.sample([fragment, reverse(fragment)], 2)
        for copy in range(1 + (rng.random() < .15)):
            for file, strand in zip((first, second), strands):
                file.write(f">r{number}.{copy}\n{changed(strand[:150], .003)}\n")
must("assemble", *SMALL, "-o", "out", "reads_R1.fa", "reads_R2.fa")
score = dict(word.split("=") for word in thresh("score", "truth/genome.fa", "out/contigs.fa").stdout.split())
end(int(float(score["cuts_per_mb"]) > 1), f"the contigs have {score['cuts_per_mb']} cuts a Mb")
