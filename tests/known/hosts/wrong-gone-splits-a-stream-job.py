#!/usr/bin/env python3
"""A job with a stream splits if --gone names nodes that are only cut off.

Promise: a job with a stream cannot split (P15), and other reads than those that were acknowledged are refused (P3).
What happens: three of five hosts acknowledge a stream, and are then cut off. The other two had been down, and are started
with --gone for those three. They take other reads.
What should happen: they refuse them.
Cause: no node can tell hosts that are cut off from dead ones.
With CONTROL=1 the three are not cut off.
"""
from lib import CONTROL, Job, acknowledged, reads, shell, until, verdict

job = Job(5, "-k", 31, "--stream", "s", "--batch-size", "64K")
job.start_all()
assert until(lambda: len(job.members()) == 5, 60), "no team"
job.kill([3, 4])
assert job.client("submit", "--no-close", "--stream", "s", reads("first.fq", 2000), timeout=60).returncode == 0, "not saved"
for host in range(0 if CONTROL else 3):
    shell(f"ip link set port{host} nomaster")
for rank in (3, 4):
    job.start(rank, "--gone", "0-2")
other = job.client("submit", "--stream", "s", reads("other.fq", 2000, seed=2), timeout=90)
assert acknowledged(other) or "other reads" in other.stderr, other.stderr
verdict(int(acknowledged(other) > 0), f"{acknowledged(other)} batches of other reads were acknowledged")
