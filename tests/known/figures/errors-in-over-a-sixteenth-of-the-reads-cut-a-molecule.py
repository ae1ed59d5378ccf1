#!/usr/bin/env python3
# Promise: organelles and plasmids are contigs (guide, "The table of contigs"), and wrong contigs are never emitted.
# A circle of 2 kb is read at 1,500x beside a genome at 40x that has a piece of it. Its reads have 0.2% errors, as the others do, but the rate of
# each substitution depends on the five bases that end with it, log-normally with a sigma of 2.5.
# Should: it is whole, and no contig is made of its errors.
# Does: the most frequent errors are too deep to be cleaned away, so it is in pieces.
import collections, itertools
from lib import *

start()
rng.seed(4)
families, circle = [bases(3000) for _ in range(5)], bases(2000)
nucleus = "".join(bases(3000) + rng.choice(families) for _ in range(60)) + changed(circle[:600], 0.05) + bases(3000)
weights, strands = collections.defaultdict(lambda: rng.lognormvariate(-3.125, 2.5)), [circle * 3, reverse(circle) * 3]


def errors_at(strand, start):
    """The substitutions that a read from here can have, and their summed rates."""
    places = [(at, base) for at in range(start, start + 150) for base in "ACGT" if base != strand[at]]
    return places, list(itertools.accumulate(0.002 / 3 * weights[strand[at - 4 : at + 1], base] for at, base in places))


def reads_at(strand, start):
    places, rates = errors_at(strand, start)
    for _ in range(5):
        letters, drawn = list(strand[start : start + 150]), rng.expovariate(1)
        while drawn < rates[-1]:
            at, base = rng.choices(places, cum_weights=rates)[0]
            letters[at - start] = base
            drawn += rng.expovariate(1)
        yield "".join(letters)


reads = write_pairs("reads", [(nucleus, 40)])
with open(reads[0], "a") as first, open(reads[1], "a") as second:
    for at in range(2000):
        mates = reads_at(strands[0], 2000 + at), reads_at(strands[1], 2000 + (-at - int(rng.gauss(400, 40))) % 2000)
        for number, pair in enumerate(zip(*mates)):
            for file, mate in zip((first, second), rng.sample(pair, 2)):
                file.write(f"@c{at}-{number}\n{mate}\n+\n{'I' * 150}\n")
must("assemble", *SMALL, "-o", "out", *reads)
words = kmers([circle * 2], 16)
own = [it for it in read_fasta("out/contigs.fa") if len(kmers([it], 16) & words) > len(it) / 2]
right = [len(it) for it in own if it in strands[0] or it in strands[1]]
longest, wrong = max(right, default=0) / len(circle), len(own) - len(right)
seen = f"the longest true contig has {longest:.0%} of the circle, with {wrong} wrong contigs and {len(figures('out')['warnings'])} warnings"
end(1, "BUG: " + seen) if longest < 0.95 or wrong else end(0, "ok: " + seen)
