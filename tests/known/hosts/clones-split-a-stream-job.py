#!/usr/bin/env python3
"""A job with a stream splits if two cut-off hosts get clones with both their host names and their IP addresses. Nobody gives --gone.

Promise: a job with a stream cannot split (P15), and an acknowledged batch is in the result (P3).
What happens: hosts 1 and 2 are cut off, and go on acknowledging a client. They are made anew beside host 0, and that side acknowledges other reads.
What should happen: the clones wait for --gone.
Cause: nothing that a node can read tells a clone from a host that has rebooted with an empty disk.
With CONTROL=1 the clones have other names and addresses.
"""
from lib import CONTROL, Job, acknowledged, holders, reads, shell, until, verdict

job = Job(3, "-k", 31, "--stream", "s", "--batch-size", "64K", out="local/out")
job.start_all()
assert until(lambda: len(job.members()) == 3, 60), "no team"
shell("ip link set port0 nomaster")
assert job.client("submit", "--no-close", "--stream", "s", reads("first.fq", 2000), timeout=60).returncode == 0, "not saved"
for host in (1, 2):
    shell(f"ip link set port{host} down nomaster && ip link set port{host} name old{host} && mv host{host} old{host}")
    del holders[host]
shell("ip link set port0 master net")
job.hosts = [0, 3, 4] if CONTROL else job.hosts
job.start(1), job.start(2)
other = job.client("submit", "--stream", "s", reads("other.fq", 2000, seed=2), timeout=60)
verdict(int(acknowledged(other) > 0), f"{acknowledged(other)} batches of other reads were acknowledged")
