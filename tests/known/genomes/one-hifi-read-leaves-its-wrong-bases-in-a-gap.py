#!/usr/bin/env python3
"""A gap that one accurate long read fills keeps the wrong bases of that read, in lower case.

Promise: the short reads polish what the long ones fill in.
Cause: where the short reads have a hole, a true variant of one copy looks the same.
With CONTROL=1 three reads span each gap.
"""
import os
from pathlib import Path

from lib import SMALL, bases, changed, end, kmers, must, read_fasta, start, write_pairs

start()
repeat = bases(3000)
genome = repeat.join(bases(6000) for _ in range(13))
reads = [genome[9000 * gap + 500:][:14_000] for gap in range(12)] * (3 if os.environ.get("CONTROL") == "1" else 1)
Path("long.fa").write_text("".join(f">l{number}\n{changed(it, .0015)}\n" for number, it in enumerate(reads)))
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(genome, 30)]), "--long-reads", "long.fa")
wrong = len(kmers(it.upper() for it in read_fasta("out/contigs.fa")) - kmers([genome]))
end(int(wrong > 100), f"the contigs have {wrong} wrong 31-mers")
