#!/usr/bin/env python3
"""The second of two hosts of a stream job hangs, gets a spare, and wakes. Later the spare crashes, and gets a spare too.

Promise: a lost host can be replaced (P19, P46).
What happens: the new spare is never heard, and no reads can be submitted.
What should happen: the job goes on with it.
Cause, by reading: the woken process takes the free rank, though it may form no team, and keeps every other out.
With CONTROL=1 the old host stays hung.
"""
# Race: the woken process must be heard before the new spare is.
import signal
import time

from lib import CONTROL, Job, reads, until, verdict

job = Job(2, "-k", 31, "--stream", "s", "--pause-limit", 300, out="local/out")
is_saved = lambda *options: job.client("submit", *options, "--stream", "s", "first.fq", timeout=30).returncode == 0
reads("first.fq", 2000)
job.start_all()
assert until(lambda: len(job.members()) == 2, 120), "no team"
old = job.nodes[1]
old.send_signal(signal.SIGSTOP)
time.sleep(12)
job.hosts = [0, 2]
job.start(1)
assert until(lambda: is_saved("--no-close"), 120), "the spare did not join"
if not CONTROL:
    old.send_signal(signal.SIGCONT)
time.sleep(8)
job.kill([1])
time.sleep(4)
job.hosts = [0, 3]
job.start(1)
goes_on = is_saved("--no-close")
verdict(int(not goes_on), f"the job goes on: {goes_on}")
