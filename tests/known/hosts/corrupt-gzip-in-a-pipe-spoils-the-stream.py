#!/usr/bin/env python3
"""Corrupt gzip that is piped into `submit` binds wrong reads, so that the sound file is refused and the job can never finish.

Promise: `submit` checks a compressed file before it sends any of it (P82), and a refusal does not block the stream (P4).
What happens: one bit of a gzip file is wrong, which only its checksum shows. Its batches are acknowledged, and then `submit` fails.
The sound copy is refused as other reads. The pipe stalls until a batch is acknowledged.
What should happen: nothing is acknowledged before the checksum of its member has passed.
Cause: `submit` checks only a path that `is_regular_file` (crates/reads/src/lane.rs) accepts.
With CONTROL=1 the corrupt file is given by its name.
"""
import gzip
import subprocess
from pathlib import Path

from lib import CONTROL, THRESH, Job, last_line, reads, verdict

data = bytearray(gzip.compress(Path(reads("reads.fq", 100_000)).read_bytes(), 0))
Path("sound.fq.gz").write_bytes(data)
data[data.index(b"ACGT", 1000)] ^= 2
Path("corrupt.fq.gz").write_bytes(data)
job = Job(3, "-k", 31, "--stream", "s", "--batch-size", "128K", "--pause-limit", 30)
job.start_all()
Path("acks").touch()
producer = subprocess.Popen("head -c 20000000 corrupt.fq.gz; until grep -q saved acks; do sleep .1; done; tail -c +20000001 corrupt.fq.gz", shell=True, stdout=subprocess.PIPE)
with open("acks", "w") as acks:
    first = subprocess.run([THRESH, "submit", *job.contact(), "--stream", "s", "corrupt.fq.gz" if CONTROL else "-"], stdin=producer.stdout, stdout=acks, check=False)
assert first.returncode, "the corrupt file passed"
second = job.client("submit", "--stream", "s", "sound.fq.gz")
verdict(int(second.returncode != 0), f"{Path('acks').read_text().count('saved')} batches of the corrupt file were acknowledged; the sound one gave {second.returncode}: {last_line(second.stderr)[:160]}")
