#!/usr/bin/env python3
"""`evaluate --assembly asm.fa ont/*.fa` refuses 25x of long reads of uneven lengths, if they are in many files.

Promise: a sound input is read, as `4d8eec97` read this one.
Cause: the guard against a second assembly weighs only the first of those files.
With CONTROL=1 they are one file.
"""
import os
import random
from pathlib import Path

from lib import SMALL, bases, end, start, thresh

start()
genome, draw = bases(200_000), random.Random(1)
Path("asm.fa").write_text(f">a\n{genome}\n")
reads = [genome[draw.randrange(180_000):][:1000 + int(draw.expovariate(1 / 7000))] for _ in range(650)]
names = [f"ont{number}.fa" for number in range(1 if os.environ.get("CONTROL") == "1" else 20)]
for number, name in enumerate(names):
    Path(name).write_text("".join(f">r{at}\n{reads[at]}\n" for at in range(number, len(reads), len(names))))
done = thresh("evaluate", *SMALL, "-o", "out", "--assembly", "asm.fa", *names)
end(1 if "another assembly" in done.stderr else 2 * bool(done.returncode), done.stderr.splitlines()[-1])
