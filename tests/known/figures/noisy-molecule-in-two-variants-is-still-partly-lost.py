#!/usr/bin/env python3
# Promise (brief): real sequence is not dropped.
# Should: a molecule in two variants, at 4,000x and 2,000x with 0.5% errors, is written beside a genome at 12x.
# Does: errors that cleaning leaves cut it into tiny pieces, and make it look like a repeat, whose pieces are not written.
from lib import *

start()
molecule = bases(8000)
variant = changed(molecule, 0.01)
files = write_pairs("reads", [(molecule, 4000), (variant, 2000), (bases(150_000), 12)], 0.005)
must("assemble", *SMALL, "-o", "out", *files)
shared = kmers([molecule]) & kmers([variant])
share = len(shared & written("out")) / len(shared)
seen = f"{share:.0%} of the 31-mers that both variants have are written"
end(1, "BUG: " + seen) if share < 0.95 else end(0, "ok: " + seen)
