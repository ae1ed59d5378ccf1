#!/usr/bin/env python3
"""Very long reads with 1% of errors spoil the contigs of HiFi reads, if both are in one file.

Promise: `contigs.fa` has one haplotype, and noisy reads are not assembled (P132).
Cause: noise is judged by lanes, and correction drops a single read only from 1.5% of errors.
With CONTROL=1 they are in two files.
"""
import os
from pathlib import Path

from lib import SMALL, bases, changed, end, figures, kmers, must, read_fasta, start

start()
first = bases(600_000)
haplotypes = [first, changed(first, 0.001)]


def reads(length: int, coverage: int, errors: float) -> str:
    starts = range(2000 - length, len(first) - 2000, length // coverage)
    return "".join(f">r\n{changed(it[max(at, 0) : at + length], errors)}\n" for it in haplotypes for at in starts)


texts = [reads(15_000, 18, 0.0005), reads(80_000, 8, 0.01)]
files = dict(zip(["hifi.fa", "noisy.fa"], texts if os.environ.get("CONTROL") == "1" else ["".join(texts)], strict=False))
for name, text in files.items():
    Path(name).write_text(text)
must("assemble", *SMALL, "-o", "out", *files)
written = kmers([it.upper() for it in read_fasta("out/contigs.fa")])
times, false = figures("out")["contig_bases"] / len(first), len(written - kmers(haplotypes)) / len(written)
end(int(times > 1.1 or false > 0.001), f"the contigs are {times:.2f} times the genome, with {false:.2%} of false k-mers")
