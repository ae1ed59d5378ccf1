#!/usr/bin/env python3
"""A stream job begins with a spare for its last host. The other hosts get SIGTERM and spares. Then all the first hosts start their commands.

Promise: a job with a stream cannot split (P15), and other reads than those that were acknowledged are refused (P3).
What happens: the first hosts acknowledge other reads while the spares run on.
What should happen: they wait.
Cause: the job has never seen the last host, so that passes for a spare of its own spare, and one host may be replaced without --gone.
With CONTROL=1 the last host was a member before it got its spare.
"""
import signal

from lib import CONTROL, Job, acknowledged, reads, until, verdict


def await_work(what):
    at_work = lambda: [it for it in job.status().get("nodes", []) if it["phase"] == "ingest"]
    assert until(lambda: [it["host"] for it in at_work()] == [f"host{it}" for it in job.hosts], 90), what


def replace(ranks):
    running = [it for it in ranks if it in job.nodes]
    job.send(running, signal.SIGTERM)
    job.wait(running, 60)
    for rank in ranks:
        job.hosts[rank] = 3 + rank
        job.start(rank)
    await_work("a spare did not join")


job = Job(3, "-k", 31, "--stream", "s", "--batch-size", "64K", "--pause-limit", 200, out="local/out")
for rank in range(2 + CONTROL):
    job.start(rank)
if CONTROL:
    await_work("no team")
replace([2])
replace([0, 1])
assert job.client("submit", "--no-close", "--stream", "s", reads("first.fq", 2000), timeout=90).returncode == 0, "not saved"
job.hosts = [0, 1, 2]
job.start_all()
other = job.client("submit", "--stream", "s", reads("other.fq", 2000, seed=2), timeout=90)
verdict(int(acknowledged(other) > 0), f"{acknowledged(other)} batches of other reads were acknowledged")
