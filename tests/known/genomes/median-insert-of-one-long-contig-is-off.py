#!/usr/bin/env python3
"""If a genome is assembled into very few contigs, the median insert of a broad library is a few percent off.

Promise: the median insert is right to 1% (P103).
Cause: only the few hundred reads near the ends of the anchors are measured.
With CONTROL=1 the genome has 60 chromosomes.
"""
import os

from lib import SMALL, bases, end, figures, must, reverse, rng, start

start()
count, medians = 60 if os.environ.get("CONTROL") == "1" else 1, []
for sample in range(3):
    chromosomes = [bases(300_000 // count) for _ in range(count)]
    with open("reads_R1.fa", "w") as first, open("reads_R2.fa", "w") as second:
        for number in range(40_000):
            size, at = max(150, round(rng.gauss(550, 130))), rng.randrange(300_000 // count)
            fragment = rng.choice(chromosomes)[at:at + size]
            if len(fragment) == size:
                for file, strand in zip((first, second), rng.sample([fragment, reverse(fragment)], 2)):
                    file.write(f">r{number}\n{strand[:150]}\n")
    must("assemble", *SMALL, "-o", sample, "reads_R1.fa", "reads_R2.fa")
    medians.append(figures(str(sample))["libraries"][0]["inserts"]["median"])
end(int(any(abs(it / 550 - 1) > .01 for it in medians)), f"inserts of 550 bases are reported as {medians}")
