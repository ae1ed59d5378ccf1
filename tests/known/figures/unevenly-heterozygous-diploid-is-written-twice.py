#!/usr/bin/env python3
# Promise (guide): by default a heterozygous sample gives "one allele of each site".
# Should: a diploid whose haplotypes differ at 2% of their bases, unevenly along the genome, is written once, as it was at 9a3407d.
# Does: it is taken for a tetraploid and written twice, with a warning. An inbred tetraploid has the same reads and must be
# written whole, so no default can serve both. The script shows what that choice costs.
from lib import *

start()
windows = [bases(2000) for _ in range(150)]
weights = [rng.gammavariate(0.5, 1) for _ in windows]
rates = [min(0.25, max(1e-6, 0.021 * it * len(weights) / sum(weights))) for it in weights]
haplotypes = ["".join(changed(window, rate / 2) for window, rate in zip(windows, rates)) for _ in range(2)]
must("assemble", *SMALL, "-o", "out", *write_pairs("reads", [(it, 20) for it in haplotypes]))
run = figures("out")
seen = f"a diploid of 300,000 bases gives {run['contig_bases']:,}, with {len(run['warnings'])} warnings"
end(1, "BUG: " + seen) if run["contig_bases"] > 450_000 else end(0, "ok: " + seen)
