#!/usr/bin/env python3
"""The second of two serving hosts crashes, and gets a spare at a new address. Later the first is down for a while, and runs its same command again.

Promise: the same command brings a serving job's dead nodes back (P13, P46).
What happens: the two never meet.
What should happen: they serve on.
Cause: each founds a Raft group, and a node that has a leader ignores where its callers are.
With CONTROL=1 the first host is given the spare's address.
"""
# Race: they meet if a call of the spare comes before the first host has founded its group.
import time

from lib import CONTROL, Job, reads, until, verdict

job = Job(2, "-k", 31, "--serve", "--pause-limit", 300, reads("first.fq", 2000), out="local/out")
is_answered = lambda: job.client("query", "A" * 31, timeout=40).returncode == 0
job.start_all()
assert until(lambda: job.status().get("published") and len(job.members()) == 2, 120), "nothing is published"
job.kill([1])
job.hosts = [0, 2]
job.start(1)
is_spare_at_work = lambda: any(it["host"] == "host2" and it["role"] == "member" for it in job.status().get("nodes", []))
assert until(lambda: is_spare_at_work() and is_answered(), 120), "the spare did not join"
time.sleep(8)
job.kill([0])
time.sleep(12)
job.hosts = [0, 2] if CONTROL else [0, 1]
job.start(0)
job.hosts = [0, 2]
is_serving = is_answered()
verdict(int(not is_serving), f"the job serves again: {is_serving}")
