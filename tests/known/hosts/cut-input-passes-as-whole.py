#!/usr/bin/env python3
"""Input that is cut short is assembled with exit 0 if nothing shows the cut.

Promise: input that is cut short is refused (P24).
What happens: half of the reads pass for all, from a file that ends between records, from FASTA of unequal lengths that ends within
a sequence, and from a pipeline whose first program is killed.
Cause: each is also what a whole, shorter input looks like.
With CONTROL=1 all are whole.
"""
import subprocess
from pathlib import Path

from lib import CONTROL, SMALL, figures, reads, thresh, verdict

lines = Path(reads("whole.fq", 20_000)).read_text().splitlines()[:80_000 if CONTROL else 40_000]
Path("reads.fq").write_text("\n".join(lines) + "\n")
fasta = "".join(f">r\n{letters[n % 7:]}\n" for n, letters in enumerate(lines[1::4]))
Path("reads.fa").write_text(fasta if CONTROL else fasta[:-80])
pipeline = subprocess.Popen(f"sh -c 'cat reads.fq; {'true' if CONTROL else 'kill $$'}' | cat", shell=True, stdout=subprocess.PIPE)
counts = {}
for out, given in {"file": "reads.fq", "fasta": "reads.fa", "pipeline": "-"}.items():
    thresh("assemble", *SMALL, "-k", 31, "-o", out, given, stdin=pipeline.stdout)
    counts[out] = figures(out).get("reads")
verdict(int(10_000 in counts.values()), f"of 20000 reads, these were assembled: {counts}")
