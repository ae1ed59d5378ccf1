#!/usr/bin/env python3
"""Reads count twice if one file holds a shuffled part of another.

Promise: each read is counted exactly once.
Cause: repeats are found by the sums of whole sources, and by their first reads in a row. This looks like another lane.
With CONTROL=1 that part is the start of the file, in its order.
"""
import random
from pathlib import Path

from lib import CONTROL, Job, reads, verdict

records = ["@" + it for it in Path(reads("all.fq", 10_000)).read_text().split("@")[1:]]
Path("part.fq").write_text("".join(records[:5000] if CONTROL else random.Random(1).sample(records, 5000)))
job = Job(2, "-k", 31, "--unitigs")
job.start(0, "all.fq")
job.start(1, "part.fq")
codes = job.wait(range(2), 200)
verdict(int(job.reads_assembled() == 15_000), f"exit codes {codes}, with {job.reads_assembled()} reads for 10000")
