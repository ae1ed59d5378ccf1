#!/usr/bin/env python3
"""A job of two hosts fails if one has a full scratch disk, and a file that the other lacks.

Promise: a host whose state disk is full supplies the reads that only it has, and the others do the rest.
What happens: one sound disk cannot hold two copies of those reads, so the job fails.
With CONTROL=1 there is a third host.
"""
from lib import CONTROL, Job, reads, shell, verdict

shell("mkdir full && mount -t tmpfs -o size=4k none full && head -c 4096 /dev/zero > full/filler")
job = Job(3 if CONTROL else 2, "-k", 31, "--pause-limit", 10)
shared, own = reads("shared.fq", 5_000), reads("own.fq", 5_000, seed=2)
job.start(0, own, "--state-dir", "full")
for rank in range(1, job.size):
    job.start(rank, shared)
codes = job.wait(range(job.size), 60)
assert "only supplies its reads" in job.log(0), "the disk was not full"
job.show_logs()
verdict(int(job.reads_assembled() != 10_000), f"exit codes {codes}, and {job.reads_assembled()} reads are assembled")
