#!/usr/bin/env python3
"""A job that was interrupted, stopped or has succeeded does not run again if its hosts have new names, as new containers do.

Promise: after Ctrl-C the same command resumes the job (P23), also on other hosts (P47). Exit 75 means that it will resume (P27).
What happens: all three nodes of a job with an open stream end at Ctrl-C. They are started again with the same addresses and folders,
under other host names. All wait for --gone 0-2, and exit with 75. With END=stop they were ended by `thresh stop`, which exited with 0.
With END=success it is a job of files with --serve --keep-state, whose nodes have all exited with 0.
What should happen: a process that knows of its end notes that, as it does at SIGTERM and at exit 75.
Cause: `Node::end` in crates/cluster/src/node.rs calls `note_leaving` only for `Outcome::Failed`, and SIGINT never gets there.
With CONTROL=1 the hosts keep their names.
"""
from lib import *

END = os.environ.get("END", "interrupt")
reads("a.fq", 4000)
options = {"success": ["a.fq", "--serve", "--keep-state", "--force"]}.get(END, ["--stream", "s"])
job, peers = Site("-k", 31, "--batch-size", "128K", "--pause-limit", 25, *options), addresses(0, 1, 2)
for host in range(3):
    job.start(host, host, peers)
if END == "success":
    assert until(lambda: job.status(0, peers).get("published"), 60), "nothing was published"
else:
    assert job.client(0, "submit", peers, "--stream", "s", "--no-close", "a.fq").returncode == 0, "submit failed"
if END == "interrupt":
    job.send(range(3), signal.SIGINT)
else:
    assert job.client(0, "stop", peers).returncode == 0, "stop failed"
first = job.wait(range(3), 40)
assert None not in first, "the first run did not end"
for host in range(3):
    job.start(host, host, peers, name=None if CONTROL else f"container{host}")
if END == "success":
    if job.client(0, "query", peers, "A" * 31, timeout=40).returncode == 0:
        job.client(0, "stop", peers)
else:
    job.client(0, "submit", peers, "--stream", "s", "a.fq", timeout=40)
codes = job.wait(range(3), 60)
job.show_logs()
verdict(int(codes != [0] * 3), f"the first run ended with {first}, and the second with {codes}: {' '.join(job.log(0).split())[-330:]}")
