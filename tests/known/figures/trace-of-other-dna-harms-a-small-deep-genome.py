#!/usr/bin/env python3
# Promise (brief): real sequence is not dropped.
# Should: a genome of 15 kb in two variants, each at 700x, is written whole beside 4% of reads from other DNA.
# Does: the other DNA is taken for the genome, and a part of the deep one is in no file.
from lib import *

start()
genome = bases(15_000)
variant = changed(genome, 0.01)
with open("reads.fq", "w") as reads:
    for sequence, coverage in (genome, 700), (variant, 700), (bases(60_000), 15):
        for number in range(len(sequence) * coverage // 150):
            read = changed(sequence[rng.randrange(len(sequence) - 149):][:150], 0.005)
            reads.write(f"@r\n{read if number % 2 else reverse(read)}\n+\n{'I' * 150}\n")
must("assemble", *SMALL, "--single", "-o", "out", "reads.fq")
kmers_of = lambda text: {text[at:at + 31] for at in range(len(text) - 30)}
written = open("out/contigs.fa").read() + open("out/alternates.fa").read()
shared = kmers_of(genome) & kmers_of(variant)
share = len(shared & (kmers_of(written) | kmers_of(reverse(written)))) / len(shared)
seen = f"{share:.0%} of the 31-mers that both variants have are written"
end(1, "BUG: " + seen) if share < 0.95 else end(0, "ok: " + seen)
