#!/usr/bin/env python3
# Race: the patrol may come by between the two faults.
"""An acknowledged batch is lost if one copy rots, and the other's host is lost before the next patrol.

Promise: no acknowledged batch is lost when any single host crashes (P2), and damaged copies are restored (P6).
What happens: two sectors of one batch go bad on one disk, and 3 s later another host is lost with its disk. The job pauses, and exits with 75.
What should happen: the job finishes. Only a third copy can give that.
Cause: two copies by default, and the rest between passes in crates/cluster/src/store/patrol.rs.
With CONTROL=1 the patrol is given 25 s.
"""
import os
import shutil
import struct
import time
from pathlib import Path

from lib import CONTROL, Job, batches_on, last_line, reads, verdict

reads("reads.fq", 10_000)
job = Job(3, "-k", 31, "--stream", "s", "--stream", "last", "--batch-size", "256K", "--pause-limit", 35)
job.start_all()
assert job.client("submit", "--stream", "s", "reads.fq").returncode == 0, "the stream was not saved"
victim = min(batches_on(1) & batches_on(2))
for file in Path().glob("host1/out/state/*/*/batches-*"):
    data, at = file.read_bytes(), 0
    while at + 72 <= len(data):
        _, ordinal, _, flags, _, length, _ = struct.unpack_from("<7Q", data, at + 8)
        at += 72 + length
        if ordinal == victim and not flags & 10 and length:
            os.pwrite(os.open(file, os.O_WRONLY | os.O_SYNC), bytes(8192), at - length // 2)
time.sleep(25 if CONTROL else 3)
job.kill([2]), shutil.rmtree("host2")
job.client("submit", "--stream", "last", "/dev/null")
codes = job.wait([0, 1], 60)
job.show_logs()
verdict(int(job.reads_assembled() != 10_000), f"exit codes {codes}: {last_line(job.log(0))[:200]}")
