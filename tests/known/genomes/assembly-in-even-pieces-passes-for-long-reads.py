#!/usr/bin/env python3
"""`evaluate --assembly asm.*.fa reads` takes a larger second assembly for reads if that was cut into even pieces.

Promise: `evaluate` gives Merqury's QV (P38), and refuses a second assembly that a pattern has put among the reads.
Cause: such a file is just what 1x of HiFi reads in FASTA can be. It vouches for the wrong bases of the first assembly.
With CONTROL=1 the second assembly is whole.
"""
import os
from pathlib import Path

from lib import SMALL, bases, changed, end, figures, start, thresh, write_pairs

start()
genome = bases(300_000)
primary, length = changed(genome, .001), 300_000 if os.environ.get("CONTROL") == "1" else 15_000
Path("asm.a.fa").write_text(f">a\n{primary[10_000:130_000]}\n")
Path("asm.p.fa").write_text("".join(f">p{at}\n{primary[at:at + length]}\n" for at in range(0, len(primary), length)))
done = thresh("evaluate", *SMALL, "-o", "out", "--assembly", "asm.a.fa", "asm.p.fa", *write_pairs("reads", [(genome, 30)]))
if done.returncode:
    end(0 if "another assembly" in done.stderr else 2, done.stderr.splitlines()[-1])
end(int(figures("out")["qv"] > 35), f"QV {figures('out')['qv']:.1f} for a true 30")
