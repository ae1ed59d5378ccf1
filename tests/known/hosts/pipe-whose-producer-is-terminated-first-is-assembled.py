#!/usr/bin/env python3
# Race: the node must reach the end of the pipe between the two signals.
"""Part of a pipe is published as the sample if its producer gets SIGTERM half a second before thresh does.

Promise: partial contigs are never emitted, and part of a stream is never assembled (P21).
What happens: a host of three is preempted, and its processes are signalled in turn. The producer of its pipe, which writes whole
records, dies first. The node closes the source, hands its batches over, and the two others publish 40% of the reads with exit 0.
What should happen: a pipe that ended shortly before its node was terminated is not taken as complete.
Cause: the wait after the end of a pipe (`WatchedPipe::fill_buf` in crates/thresh/src/termination.rs) is 0.1 s.
With CONTROL=1 both get the signal at once.
"""
import signal
import subprocess
import sys
import time
from pathlib import Path

from lib import CONTROL, Job, figures, reads, until, verdict

reads("reads.fq", 200_000, genome=1_000_000)
PRODUCER = """
import os, time
lines = open("reads.fq", "rb").readlines()
for at in range(0, 320_000, 40):
    os.write(1, b"".join(lines[at:at + 40]))
open("midway", "w")
time.sleep(100)
"""
producer = subprocess.Popen([sys.executable, "-c", PRODUCER], stdout=subprocess.PIPE)
job = Job(3, "-k", 31, "--batch-size", "1M", "--pause-limit", 20, out="out")
job.start(0), job.start(1), job.start(2, "-", stdin=producer.stdout)
assert until(Path("midway").exists, 40), "the pipe was not read"
producer.terminate()
time.sleep(0 if CONTROL else .5)
job.send([2], signal.SIGTERM)
codes = job.wait(range(3), 60)
job.show_logs()
verdict(int(Path("out/contigs.fa").exists()), f"exit codes {codes}, and contigs of {figures('out').get('reads', 'none')} of 200000 reads")
