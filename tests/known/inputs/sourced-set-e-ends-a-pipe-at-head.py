#!/usr/bin/env python3
"""Promise: a pipe whose writer has failed is refused.

What happens: a script takes `set -e` from another file, and pipes the first reads of two lanes. Its shell ends after the first, and those are counted with exit 0.

Cause: the shell's exit code is that of one which had no more to do, and only its own script is searched.

With CONTROL=1 the script has that line itself.
"""
import subprocess
from pathlib import Path

from lib import CONTROL, THRESH, dna, end, figures, last_line, reads_of, write_fastq

for lane in "ab":
    write_fastq(f"{lane}.fq", reads_of(dna(30_000), 40), lane)
options = "set -euo pipefail"
Path("options").write_text(options)
job = '"$0" count -k 21 -t 1 -o out <(cat a.fq | head -n 8000; cat b.fq | head -n 8000) 2> log'
code = subprocess.run(["bash", "-c", f"{options if CONTROL else '. ./options'}\n{job}", THRESH], timeout=200).returncode
assert code == 0 or "has failed" in Path("log").read_text(), last_line()
end(code == 0 and figures()["reads"] < 4000, last_line() if code else f"exit 0 with {figures()['reads']} reads of 4000")
