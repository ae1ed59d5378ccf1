#!/usr/bin/env python3
"""`evaluate` refuses the kept reads of an assembly that had Hi-C, since it cannot name that.

Promise: kept reads serve an evaluation (P114).
Cause: a command must name every saved input, also one whose role it cannot have.
With CONTROL=1 the assembly has no Hi-C.
"""
import os

from lib import SMALL, end, must, start, thresh

start()
must("simulate", "--profile", "haploid", "--genome-size", "100k", "--hic", "5", "-t", "1", "-o", ".")
reads, hic = ["L1_R1.fq", "L1_R2.fq"], [] if os.environ.get("CONTROL") == "1" else ["--hic", "hic_R1.fq,hic_R2.fq"]
must("assemble", *SMALL, "--keep-state", "-o", "out", *reads, *hic)
done = thresh("evaluate", *SMALL, "--assembly", "out/contigs.fa", "--state-dir", "out/state", "-o", "judged", *reads)
end(int("no longer named" in done.stderr), f"exit {done.returncode}: {done.stderr.splitlines()[-1]}")
