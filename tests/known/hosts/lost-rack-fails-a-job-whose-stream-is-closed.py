#!/usr/bin/env python3
# Race: it shows only now and then, probably if the rack dies before the other has heard that most of the team have the closing.
"""The loss of a rack fails a job whose stream is closed and safe, if it is still reading a shared file.

Promise: a job outlives any rack (P41). Any survivors that have or can read all reads go on within about 30 s, unless the job
has an open stream or --serve (P43).

What happens: four hosts in two racks have saved and closed their one stream, and are reading a file that all of them see.
One rack dies. The other has a copy of every streamed batch and can read the file, but it waits, and exits with 75.

What should happen: it finishes, as it does a few seconds later, or if the job has only the file.

With CONTROL=1 the rack dies once the file has been read too.
"""
from lib import CONTROL, Job, last_line, limit_uplink, reads, until, verdict

reads("file.fq", 400_000, genome=2_000_000), reads("stream.fq", 1000, seed=2, genome=2_000_000)
job = Job(4, "-k", 31, "--stream", "s", "--batch-size", "256K", "--pause-limit", 45, "file.fq")
for rank in range(4):
    limit_uplink(rank, "4mbit")  # So that reading the file takes a while, as that of a real one does.
    job.start(rank, "--rack", f"rack{rank // 2}")
assert job.client("submit", "--stream", "s", "stream.fq").returncode == 0, "the stream was not saved"
if CONTROL:
    assert until(lambda: job.status().get("saved"), 60), "the file was not saved"
else:
    status = job.status()
    assert status["phase"] == "ingest" and not status["open_streams"], "the file has been read already"
job.kill([0, 1])
for rank in (2, 3):
    limit_uplink(rank, "1gbit")
codes = job.wait([2, 3], 80)
job.show_logs()
verdict(int(job.reads_assembled() != 401_000), f"the other rack exited with {codes}: {last_line(job.log(2))[:150]}")
