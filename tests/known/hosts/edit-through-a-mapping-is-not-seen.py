#!/usr/bin/env python3
"""An edit in mid-file that leaves the file's size and both of its times is not seen.

Promise: `check` passes only the result of these reads (P30).
What happens: a program has the file mapped, and writes to a page a second time, which the system does not note.
What should happen: `check` fails.
Cause: a file with an equal stamp is not read again.
With CONTROL=1 the edit is an ordinary write.
"""
import mmap
import os

from lib import CONTROL, SMALL, reads, shell, thresh, verdict

shell("mkdir memory && mount -t tmpfs -o size=20m,mode=755 memory memory")
words = [*SMALL, "-k", 31, "--unitigs", "-o", "out", reads("memory/reads.fq", 10_000)]
file = os.open("memory/reads.fq", os.O_RDWR)
text = mmap.mmap(file, 0)
at = text.find(b"\n+\n", len(text) // 2) - 100
text[at:at + 50] = b"A" * 50
assert thresh("assemble", *words).returncode == 0, "the job has failed"
text[at:at + 50] = b"C" * 50
if CONTROL:
    os.pwrite(file, b"C", at)
code = thresh("check", *words).returncode
verdict(int(code == 0), f"after the edit, `check` exits with {code}")
