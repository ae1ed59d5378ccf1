#!/usr/bin/env python3
"""Long reads of another variety pass for the sample's, and the contigs take on its order.

Promise: long reads of another sample are refused (P55).
What happens: the variety differs in 0.1% of its bases, and has two stretches between repeats in the other order. Its order is written.
Cause: so few differences could be alleles that the short reads do not show, and no pair spans the repeats.
With CONTROL=1 the long reads are the sample's.
"""
import os
from pathlib import Path

from lib import SMALL, bases, changed, end, figures, read_fasta, reverse, start, thresh, write_pairs

start()
repeat, parts = bases(3000), [bases(40_000) for _ in range(4)]
sample, variety = repeat.join(parts), changed(repeat.join(parts[it] for it in (0, 2, 1, 3)), .001)
source = sample if os.environ.get("CONTROL") == "1" else variety
Path("long.fa").write_text("".join(f">l{at}\n{changed(source[at:at + 15_000], .002)}\n" for at in range(0, len(source) - 15_000, 1500)))
done = thresh("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(sample, 30)]), "--long-reads", "long.fa")
if done.returncode:
    end(0, f"exit {done.returncode}: {done.stderr.splitlines()[-1]}")
contigs = read_fasta("out/contigs.fa")
false_join = parts[0][-3000:-2950], parts[2][3000:3050]
is_joined = any(0 <= it.find(false_join[0]) < it.find(false_join[1]) < it.find(false_join[0]) + 10_000 for it in contigs + [*map(reverse, contigs)])
end(int(is_joined), f"the contigs {'have' if is_joined else 'lack'} the other variety's order, with the warnings {figures('out')['warning_codes']}")
