#!/usr/bin/env python3
"""A new job with a stream fails if the host that leads is lost before the last of five has come.

Promise: if one host dies, the others finish and clients go on, with nothing asked of the user (P19).
What happens: four hosts start and wait for the fifth. Their leader dies. The fifth comes. All exit with 75.
What should happen: the four go on, as they do without any other of them.
Cause: only the leader knew that its own folder was empty, and which reads it had named.
With CONTROL=1 another host dies.
"""
import time

from lib import CONTROL, Job, last_line, reads, until, verdict

reads("reads.fq", 10_000)
job = Job(5, "-k", 31, "--stream", "s", "--pause-limit", 30)
for rank in range(4):
    job.start(rank)
assert until(lambda: job.status().get("pause"), 30), "they do not wait"
victim = (job.status()["leader"] + CONTROL) % 4
job.kill([victim])
time.sleep(4)
job.start(4)
done = job.client("submit", "--stream", "s", "reads.fq", timeout=40)
codes = job.wait([it for it in range(5) if it != victim], 40)
job.show_logs()
verdict(int(job.reads_assembled() != 10_000), f"`submit` exited with {done.returncode}, and the job with {codes}: {last_line(job.log(4))[:200]}")
