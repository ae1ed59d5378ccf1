#!/usr/bin/env python3
"""With `--haplotypes keep`, the contigs lack a few alleles.

Promise: both alleles of each site are in the contigs (P87).
Cause: chance gives an allele so few reads, or so few on one strand, that it is taken for an error of the other.
With CONTROL=1 the sample is read at 120x instead of 40x.
"""
import os

from lib import SMALL, bases, changed, end, kmers, must, read_fasta, start, write_pairs

start()
one = bases(300_000)
haplotypes, depth = [one, changed(one, .002)], 60 if os.environ.get("CONTROL") == "1" else 20
must("assemble", *SMALL, "--haplotypes", "keep", "-o", "out", *write_pairs("reads", [(it, depth) for it in haplotypes]))
alleles = kmers(it[at - 15:at + 16] for at in range(1000, len(one) - 1000) if one[at] != haplotypes[1][at] for it in haplotypes)
lacking = len(alleles - kmers(read_fasta("out/contigs.fa")))
end(int(lacking > 0), f"the contigs lack {lacking} of {len(alleles)} alleles")
