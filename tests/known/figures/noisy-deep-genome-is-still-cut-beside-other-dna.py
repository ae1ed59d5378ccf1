#!/usr/bin/env python3
# Promise (brief): no contig is wrong.
# Should: a genome of 15 kb at 2,000x with 0.8% errors is one contig beside 2% of reads from other DNA.
# Does: the other DNA is taken for the genome, and errors of the deep one cut it or make contigs.
from lib import *

start()
rng.seed(3)
genome = bases(15_000)
with open("reads.fq", "w") as reads:
    for sequence, coverage in (genome, 2000), (bases(60_000), 12):
        for number in range(len(sequence) * coverage // 150):
            read = changed(sequence[rng.randrange(len(sequence) - 149):][:150], 0.008)
            reads.write(f"@r\n{read if number % 2 else reverse(read)}\n+\n{'I' * 150}\n")
must("assemble", *SMALL, "--single", "-o", "out", "reads.fq")
own = kmers([genome])
lengths = [len(it) for it in read_fasta("out/contigs.fa") if kmers([it]) & own]
seen = f"the genome has contigs of {lengths} bases"
end(1, "BUG: " + seen) if len(lengths) != 1 else end(0, "ok: " + seen)
