#!/usr/bin/env python3
"""Other reads take the place of acknowledged ones if every disk is rolled back to before those.

Promise: other reads are refused at the first batch that differs from an acknowledged one (P3).
What happens: all three hosts are restored from a backup that was made before the first `submit`. The job takes other reads.
What should happen: they are refused.
Cause: the job has the very bytes of one that has never acknowledged anything.
With CONTROL=1 one host keeps its disk.
"""
import os
import signal

from lib import CONTROL, Job, acknowledged, reads, shell, until, verdict

job = Job(3, "-k", 31, "--stream", "s", "--batch-size", "64K")
job.start_all()
assert until(lambda: len(job.members()) == 3, 60), "no team"
# A running node may rename a file that `cp` has listed.
job.send(range(3), signal.SIGSTOP)
for node in job.nodes.values():
    os.waitpid(node.pid, os.WUNTRACED)
shell("mkdir backup && cp -a host[012] backup")
job.send(range(3), signal.SIGCONT)
assert job.client("submit", "--no-close", "--stream", "s", reads("first.fq", 2000)).returncode == 0, "not saved"
job.kill(range(3))
for host in range(CONTROL, 3):
    shell(f"rm -r host{host} && mv backup/host{host} .")
job.start_all()
other = job.client("submit", "--stream", "s", reads("other.fq", 2000, seed=2), timeout=60)
assert acknowledged(other) or "other reads" in other.stderr, other.stderr
verdict(int(acknowledged(other) > 0), f"{acknowledged(other)} batches of other reads were acknowledged")
