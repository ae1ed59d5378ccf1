#!/usr/bin/env python3
"""A stream job of two hosts splits if they are cut apart, and each side gives the silent rank a spare. Nobody gives --gone.

Promise: a job with a stream cannot split (P15), and other reads than those that were acknowledged are refused (P3).
What happens: each side acknowledges its own reads.
What should happen: only one does.
Cause: one host may be replaced without --gone, and no side can see what the other does.
With CONTROL=1 the first host gets no spare beside it.
"""
from lib import CONTROL, Job, acknowledged, reads, shell, until, verdict

job = Job(2, "-k", 31, "--stream", "s", "--batch-size", "64K", out="local/out")
job.start_all()
assert until(lambda: len(job.members()) == 2, 60), "no team"
shell("ip link set port0 nomaster")
job.hosts = [2, 1]
job.start(0)
assert job.client("submit", "--no-close", "--stream", "s", reads("first.fq", 2000), timeout=90).returncode == 0, "not saved"
shell("ip link set port1 nomaster && ip link set port2 nomaster && ip link set port0 master net")
job.hosts = [0, 3]
if not CONTROL:
    job.start(1)
other = job.client("submit", "--stream", "s", reads("other.fq", 2000, seed=2), timeout=60)
verdict(int(acknowledged(other) > 0), f"{acknowledged(other)} batches of other reads were acknowledged")
