#!/usr/bin/env python3
"""Promise: --memory is kept by spilling, or is refused at the start (P25).

What happens: the memory that thresh asks for is given, and the job ends when it reaches a record of 30 Mb that follows many short ones.

Cause: a record is never split, and a thread holds its batch whole. A file is searched for such only if it begins with a chromosome.

With CONTROL=1 the long record comes first.
"""
import re
from pathlib import Path

from lib import CONTROL, dna, end, last_line, start

piece = dna(100_000)
records = [f">piece\n{piece}\n" * 30, f">chromosome\n{piece * 300}\n"]
Path("long.fa").write_text("".join(records[::-1] if CONTROL else records))
job = "assemble --unitigs -k 31 --nodes 1 -t 1 long.fa -o out -m"
start(f"{job} 1M", "log").wait(100)
least = re.findall(r"at least (\d+M)", Path("log").read_text())[-1]
code = start(f"{job} {least}", "log").wait(200)
assert code == 0 or "Raise --memory" in Path("log").read_text(), last_line()
end(code != 0, f"exit {code} in {least}: {last_line()}")
