#!/usr/bin/env python3
"""`evaluate --assembly asm.*.fa reads` still takes the second assembly for reads if it is over twice as long as the first.

Promise: `evaluate` gives Merqury's QV (P38), and refuses a second assembly that a pattern has put among the reads.
What happens: alternate contigs sort before the primary ones, as with hifiasm (a_ctg, p_ctg) and purge_dups (hap, purged). Here they
cover 40% of the genome and share the primary's wrong bases. The primary contigs vouch for those: exit 0 and QV 99.
Cause: `ensure_no_pattern` passes a next file with over twice the letters, unless its name is `contigs.fa`.
With CONTROL=1 each file has its own --assembly.
"""
import os
from pathlib import Path

from lib import SMALL, bases, changed, end, figures, start, thresh, write_pairs

start()
genome = bases(300_000)
primary = changed(genome, .001)
Path("asm.a_ctg.fa").write_text(f">a\n{primary[10_000:130_000]}\n")
Path("asm.p_ctg.fa").write_text(f">p\n{primary}\n")
between = ["--assembly"] * (os.environ.get("CONTROL") == "1")
done = thresh("evaluate", *SMALL, "-o", "out", "--assembly", "asm.a_ctg.fa", *between, "asm.p_ctg.fa", *write_pairs("reads", [(genome, 30)]))
if done.returncode:
    end(0 if "assembly" in done.stderr else 2, done.stderr.splitlines()[-1])
rows = [it.split("\t") for it in Path("out/sequences.tsv").read_text().splitlines()]
qv = float(rows[1][rows[0].index("qv")])
end(int(qv > 35), f"QV {qv} for a true 30, with the warnings {figures('out')['warning_codes']}")
