#!/usr/bin/env python3
"""Reads count twice if a command names a file and a shuffled part of it.

Promise: each read is counted exactly once.
Cause: files that are named on one host all count, since that is the way to count copies on purpose. Only those of different hosts are compared so.
With CONTROL=1 another host names that part.
"""
import random
from pathlib import Path

from lib import CONTROL, Job, reads, verdict

records = ["@" + it for it in Path(reads("all.fq", 10_000)).read_text().split("@")[1:]]
Path("part.fq").write_text("".join(random.Random(1).sample(records, 5000)))
job = Job(2, "-k", 31, "--unitigs")
job.start(0, "all.fq", *["part.fq"] * (not CONTROL))
job.start(1, *["part.fq"] * CONTROL)
codes = job.wait(range(2), 200)
verdict(int(job.reads_assembled() == 15_000), f"exit codes {codes}, with {job.reads_assembled()} reads for 10000")
