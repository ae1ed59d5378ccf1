#!/usr/bin/env python3
"""A new job with a stream fails if one of its five hosts is lost before the last has come.

Promise: if one host dies, the others finish and clients go on, with nothing asked of the user (P19).
What happens: four hosts start and wait for the fifth. One of them, which names no reads, dies. The fifth comes. All exit with 75.
What should happen: the four go on, since they have heard from the lost one that it has neither reads nor state.
Cause: a process is a witness only once its team has met (crates/cluster/src/control/coordinator/succession.rs).
With CONTROL=1 the host dies once the team has met.
"""
import time

from lib import CONTROL, Job, last_line, reads, until, verdict

reads("reads.fq", 10_000)
job = Job(5, "-k", 31, "--stream", "s", "--pause-limit", 45)
for rank in range(4):
    job.start(rank)
assert until(job.status, 30), "no leader"
time.sleep(3)
if not CONTROL:
    job.kill([3])
    time.sleep(2)
job.start(4)
if CONTROL:
    assert until(lambda: len(job.members()) == 5, 30), "no team"
    time.sleep(2), job.kill([3])
done = job.client("submit", "--stream", "s", "reads.fq", timeout=50)
codes = job.wait([0, 1, 2, 4], 40)
job.show_logs()
verdict(int(job.reads_assembled() != 10_000), f"`submit` exited with {done.returncode}, and the job with {codes}: {last_line(job.log(0))[:200]}")
