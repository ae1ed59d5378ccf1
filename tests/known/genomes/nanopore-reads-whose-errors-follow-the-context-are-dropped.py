#!/usr/bin/env python3
"""The sample's own long reads are left out as another variety's, if they have 13% of errors that depend on the bases around each.

Promise: long reads of the same sample join the contigs (docs/long-reads.md).
Cause: such reads miss the same anchors, as those of a relative do.
With CONTROL=1 as many errors fall anywhere.
"""
import os
from collections import defaultdict
from pathlib import Path

from lib import SMALL, bases, end, figures, must, rng, start, write_pairs

start()
genome = bases(3000).join(bases(36_000) for _ in range(7))
of_context = defaultdict(lambda: min(0.8, rng.lognormvariate(-3, 1.5)))
rates = [of_context[genome[max(0, at - 2) : at + 3]] for at in range(len(genome))]
if os.environ.get("CONTROL") == "1":
    rates = [sum(rates) / len(rates)] * len(rates)


def letters(at: int) -> str:
    base = genome[at]
    return base if rng.random() >= rates[at] else rng.choice([rng.choice("ACGT".replace(base, "")), "", base + bases(1)])


starts = range(0, len(genome) - 12_000, 1000)
Path("long.fa").write_text("".join(f">l{it}\n{''.join(map(letters, range(it, it + 12_000)))}\n" for it in starts))
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(genome, 30)]), "--long-reads", "long.fa")
found = figures("out")["long_reads"]
end(int(not found["used"]), f"the long reads have made {found['joins']} joins")
