#!/usr/bin/env python3
# Promise: wrong contigs are never emitted. A circle of 12 kb is read at 2,500x beside a genome at 30x, with 0.6% errors.
# Should: no contig is made of its errors.
# Does: a few short ones are.
from lib import *

start()
rng.seed(3)
families, circle = [bases(4000) for _ in range(4)], bases(12_000)
nucleus = "".join(bases(1500) + changed(it, 0.02) for it in families * 6)
with open("reads_1.fa", "w") as first, open("reads_2.fa", "w") as second:
    for sequence, starts, coverage in (nucleus, len(nucleus) - 480, 30), (circle * 2, len(circle), 2500):
        for number in range(starts * coverage // 300):
            at = rng.randrange(starts)
            fragment = sequence[at : at + rng.randint(320, 480)]
            for file, mate in zip((first, second), rng.sample([fragment[:150], reverse(fragment[-150:])], 2)):
                file.write(f">{coverage}-{number}\n{changed(mate, 0.006)}\n")
must("assemble", *SMALL, "-o", "out", "reads_1.fa", "reads_2.fa")
own = kmers([circle * 2])
wrong = [len(it) for it in read_fasta("out/contigs.fa") if kmers([it]) & own and kmers([it]) - own]
end(1, f"BUG: errors of the circle make contigs of {wrong} bases") if wrong else end(0, "ok: its errors make no contig")
