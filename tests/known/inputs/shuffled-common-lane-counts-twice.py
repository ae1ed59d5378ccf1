#!/usr/bin/env python3
"""Promise: each read is counted exactly once.

What happens: two files each have a lane of their own, and both have a third. One was shuffled, and no lane has duplicates. The third counts twice, with exit 0.

Cause: neither file is a part of the other, they have no reads in the same order, and no duplicates show how many equal reads chance would give.

With CONTROL=1 it is not shuffled, and the job is refused.
"""
from lib import CONTROL, dna, end, figures, last_line, rng, start, write_fastq

genome = dna(100_000)
reads = [genome[at:at + 150] for at in rng.sample(range(len(genome) - 150), 9999)]
first, second, common = reads[::3], reads[1::3], reads[2::3]
second += common
if not CONTROL:
    rng.shuffle(second)
write_fastq("a.fq", first + common, "a")
write_fastq("b.fq", second, "b")
if start("count a.fq b.fq -t 1 -m 1G -o out", "log").wait(100):
    assert "would count twice" in last_line(), last_line()
    end(False, last_line())
end(figures()["reads"] > 3 * len(common), f"exit 0 with {figures()['reads']} reads for {3 * len(common)}")
