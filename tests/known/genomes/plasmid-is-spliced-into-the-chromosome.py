#!/usr/bin/env python3
"""A small plasmid that has the depth of its chromosome, and shares an insertion sequence with it, is written inside it.

Promise: no contig is wrong (P21).
Cause: its reads are those of a chromosome that has it between two copies of the insertion sequence.
With CONTROL=1 the plasmid is 1.3 times as deep.
"""
import os

from lib import SMALL, bases, end, kmers, must, read_fasta, start, write_pairs

start()
element, own, left, right = bases(1300), bases(20_000), bases(40_000), bases(40_000)
plasmid = (own + element + own[:400], 39 if os.environ.get("CONTROL") == "1" else 30)
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(left + element + right, 30), plasmid]))
is_spliced = any(kmers([own[9000:9100], left[-2100:-2000]]) <= kmers([it]) for it in read_fasta("out/contigs.fa"))
end(int(is_spliced), f"{'a' if is_spliced else 'no'} contig has both the plasmid and the chromosome")
