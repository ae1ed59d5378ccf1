#!/usr/bin/env python3
# Promise (brief): real sequence is not dropped.
# Should: a molecule in two variants, at 700x each, is written beside a genome at 15x that has 200 copies of a repeat.
# Does: the flanks of the repeat make the molecule look like one, so its short pieces are not written.
from lib import *

start()
molecule, repeat = bases(8000), bases(300)
variants = [molecule, changed(molecule, 0.01)]
genome = "".join(bases(1000) + changed(repeat, 0.003) for _ in range(200))
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(genome, 15)] + [(it, 700) for it in variants]))
share = len(kmers(variants) & written("out")) / len(kmers(variants))
seen = f"{share:.1%} of the molecule's 31-mers are written"
end(1, "BUG: " + seen) if share < 0.99 else end(0, "ok: " + seen)
