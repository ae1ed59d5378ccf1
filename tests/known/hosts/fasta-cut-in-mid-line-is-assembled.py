#!/usr/bin/env python3
"""FASTA that is cut within a sequence is assembled with exit 0.

Promise: input that is cut short is refused (P24).
What happens: reads of 150 bases end with one of 70 and no line end. They pass without a warning of that.
Cause: those are also the bytes of a whole file whose last read is shorter.
With CONTROL=1 the file is whole.
"""
from pathlib import Path

from lib import CONTROL, SMALL, figures, reads, thresh, verdict

lines = Path(reads("reads.fq", 20_000)).read_text().splitlines()
records = [f">{name[1:]}\n{letters}\n" for name, letters in zip(lines[::4], lines[1::4])]
Path("reads.fa").write_text("".join(records) if CONTROL else "".join(records[:10_000]) + records[10_000][:80])
code = thresh("assemble", *SMALL, "-o", "out", "reads.fa").returncode
count = figures("out").get("reads")
verdict(int(code == 0 and count != 20_000), f"exit {code} with {count} of 20000 reads")
