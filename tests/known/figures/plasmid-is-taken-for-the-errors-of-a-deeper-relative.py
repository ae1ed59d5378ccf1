#!/usr/bin/env python3
# Promise (guide): a plasmid is in the contigs.
# Should: a plasmid in two copies is in the contigs beside a relative, 2% apart, in a hundred copies.
# Does: from single reads, what sets it apart is taken for the relative's errors, and becomes alternates.
from lib import *

start()
plasmid = bases(5000)
files = write_pairs("reads", [(bases(120_000), 40), (plasmid, 80), (changed(plasmid, 0.02), 4000)])
must("assemble", *SMALL, "--single", "-o", "out", *files)
share = len(kmers([plasmid]) & kmers(read_fasta("out/contigs.fa"))) / len(kmers([plasmid]))
seen = f"{share:.0%} of the plasmid's 31-mers are in the contigs"
end(1, "BUG: " + seen) if share < 0.95 else end(0, "ok: " + seen)
