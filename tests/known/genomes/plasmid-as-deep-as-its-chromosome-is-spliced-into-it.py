#!/usr/bin/env python3
"""A plasmid that has just the depth of its chromosome, and shares a repeat with it, is written into the chromosome's contig.

Promise: wrong contigs are never written.
Cause: a path passes a loop that is as deep as its neighbours. A chromosome with two copies of the repeat gives the same pairs.
With CONTROL=1 the plasmid has a repeat of its own.
"""
import os

from lib import SMALL, bases, end, kmers, must, read_fasta, start, write_pairs

start()
left, right, own, element = bases(60_000), bases(60_000), bases(30_000), bases(1300)
plasmid = own + (bases(1300) if os.environ.get("CONTROL") == "1" else element)
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(left + element + right, 30), (plasmid + plasmid[:400], 30)]))
marks = kmers([left[30_000:30_031], own[15_000:15_031]])
is_spliced = any(marks <= kmers([it]) for it in read_fasta("out/contigs.fa"))
end(int(is_spliced), f"the plasmid lies {'within' if is_spliced else 'apart from'} the chromosome")
