#!/usr/bin/env python3
# Promise: errors are "filtered without dropping real low-coverage k-mers".
# Should: DNA at 12x loses no more beside a plasmid at 300x that some of its stretches resemble than beside an unrelated one.
# Does: hundreds of its 31-mers are in no file.
from lib import *

start()
chromosome, plasmid = bases(120_000), bases(15_000)
thin = "".join(bases(500) + changed(plasmid[at : at + 700], 0.04) for at in range(0, 15_000, 750))
lost = []
for out, deep in ("related", plasmid), ("unrelated", bases(15_000)):
    must("assemble", *SMALL, "-o", out, *write_pairs("reads", [(chromosome, 40), (thin, 12), (deep, 300)], 0.003))
    lost.append(len(kmers([thin]) - written(out) - kmers(read_fasta(f"{out}/alternates.fa"))))
story = f"{lost[0]} 31-mers are in no file beside the related plasmid, and {lost[1]} beside an unrelated one"
end(1, f"BUG: {story}") if lost[0] > lost[1] + 150 else end(0, f"ok: {story}")
