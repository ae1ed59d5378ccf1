#!/usr/bin/env python3
"""`evaluate` calls the assembly of a deep molecule complete, though the thin nucleus is missing.

Promise: the completeness is the share of the genome's k-mers that the assembly has (docs/evaluating.md).
Cause: a whole virus beside a trace of its host gives the same bytes.
With CONTROL=1 it is given --genome-size.
"""
import os
import re
from pathlib import Path

from lib import SMALL, bases, end, start, thresh, write_pairs

start()
molecule, nucleus = bases(3000), bases(28_000)
Path("molecule.fa").write_text(f">molecule\n{molecule}\n")
size = ["--genome-size", 31_000] * (os.environ.get("CONTROL") == "1")
log = thresh("evaluate", *SMALL, *size, "--assembly", "molecule.fa", "-o", "out", *write_pairs("reads", [(molecule, 6000), (nucleus, 15)])).stderr
completeness = float(re.findall(r"k-mer completeness ([\d.]+)%", log)[0])
end(int(completeness > 50), f"an assembly of a tenth of the sample is {completeness}% complete")
