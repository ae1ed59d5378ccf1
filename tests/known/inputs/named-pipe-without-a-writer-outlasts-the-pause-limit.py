#!/usr/bin/env python3
"""Promise: "Nothing hangs: a job fails after `--pause-limit` without progress" (P22).

What happens: the writer of a named pipe never comes, and the job waits for ever.

Cause: a writer may work for hours before it opens its output, and is waited for.

With CONTROL=1 it comes.
"""
import os
import subprocess

from lib import CONTROL, dna, end, reads_of, start, write_fastq

os.mkfifo("reads.fq")
job = start("assemble reads.fq -t 2 -m 1G -o out --pause-limit 3", "log")
if CONTROL:
    write_fastq("reads.fq", reads_of(dna(10_000), 30))
try:
    code = job.wait(20)
except subprocess.TimeoutExpired:
    code = None
end(code is None, "still running after 20 s with --pause-limit 3" if code is None else f"exit {code}")
