#!/usr/bin/env python3
# Race: whether a team finishes a stretch between two losses depends on the machine's load.
"""A job that loses one host every three seconds stops advancing, and exits with 75.

Promise: a job advances though a host is lost every few seconds (P44).
What happens: eight hosts on thin links assemble shared files. Once the reads are saved, one of the last five is killed every 3 s,
and replaced by a blank one. Some stretch of work takes longer than that, so each team begins it again until the pause limit.
What should happen: the job goes on saving its work, and does not give up.
Cause: a team must restore the lost shards and finish a whole stretch in one go (journal/bugs/steady-churn-keeps-a-job-in-the-scatter.md).
With CONTROL=1 only two hosts are lost.
"""
import os
import shutil
import time
from pathlib import Path

from lib import CONTROL, Job, last_line, limit_uplink, thresh, until, verdict

assert thresh("simulate", "--genome-size", "1M", "--no-genome", "-t", 2, "-o", "reads").returncode == 0, "no reads"
job = Job(8, "--batch-size", "512K", "--pause-limit", 30, "--state-dir", "local/state", *sorted(Path("reads").glob("*.fq")), out="out")
for rank in range(8):
    limit_uplink(rank, os.environ.get("RATE", "8mbit"))  # So that each phase takes seconds, as that of a real job does.
job.start_all()
assert until(lambda: job.status().get("saved"), 60), "the reads were not saved"
began, losses = time.monotonic(), 0
while job.wait([0], 3) == [None] and losses < (2 if CONTROL else 35):
    victim = 3 + losses % 5
    job.kill([victim]), shutil.rmtree(f"host{victim}"), job.start(victim)
    losses += 1
[code] = job.wait([0], 120)
job.show_logs()
assert code is not None, "the job has neither ended nor failed"
verdict(int(code != 0), f"exit {code} after {losses} losses in {time.monotonic() - began:.0f} s: {last_line(job.log(0))[:150]}")
