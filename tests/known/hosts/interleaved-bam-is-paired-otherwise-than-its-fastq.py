#!/usr/bin/env python3
"""`--interleaved` follows other rules for BAM without mates' flags than for the same reads as FASTQ. This is small.

Promises: P53, P24.

What happens: with the SRA's names, the pairs SRR7.1 to SRR7.4 become single reads. A BAM that has no pair at all is accepted, with
a warning that 2 reads have no mate, where its FASTQ is refused. 4d8eec97 ignores the option for BAM altogether.

Cause: `Records::pair_neighbours` (reads/src/alignments/records.rs) pairs only runs of exactly two alike names, and marks no other
read as an orphan, except at a span's ends.

With CONTROL=1 the numbers begin at 5, and there is no file without pairs.
"""
import json
import subprocess
from pathlib import Path

from lib import CONTROL, THRESH, reads, shell, verdict


def pairs(file):
    done = subprocess.run([THRESH, *f"assemble -t 2 -m 1G -k 31 -o {file}.out --interleaved {file}".split()], capture_output=True, check=False)
    return "refused" if done.returncode else json.loads(Path(f"{file}.out/run.json").read_text())["pairs"]


lines = Path(reads("single.fq", 4000, genome=20_000)).read_text().splitlines()
lines[::4] = [f"@SRR7.{n // 2 + (5 if CONTROL else 1)}" for n in range(4000)]
Path("sra.fq").write_text("\n".join(lines) + "\n")
found = {}
for name in ["sra"] if CONTROL else ["sra", "single"]:
    shell(f"samtools import -0 {name}.fq -o {name}.bam")
    found[name] = [pairs(f"{name}.{it}") for it in ("fq", "bam")]
assert found["sra"][0] == 2000, found
verdict(int(any(a != b for a, b in found.values())), f"pairs as FASTQ and as BAM: {found}")
