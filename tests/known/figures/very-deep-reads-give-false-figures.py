#!/usr/bin/env python3
# Promises: `thresh evaluate` "gives Merqury's QV and completeness"; the summary of `assemble` gives the genome's size and the
# share of its 31-mers that the contigs hold.
# Should: (1) a true molecule is complete by its reads at 20,000x; (2) `assemble` says so too, of contigs that hold all of it.
# Does: errors that recur make a peak of their own, which is taken for the genome's.
from lib import *

start()
wrong, circle = [], bases(1500)
turns = [(circle * 3)[at : at + 1900] for at in range(0, 1500, 150)]
write_fasta("circle.fa", [circle + circle[:100]])
deep = write_pairs("deep", [(it, 20_000 * 1500 / 1900 / 10) for it in turns])
must("evaluate", *SMALL, "--assembly", "circle.fa", "-o", "judged", *deep)
run = figures("judged")
if run["kmer_completeness"] < 0.9:
    wrong.append(f"evaluate calls the true circle {run['kmer_completeness']:.1%} complete, with {len(run['warnings'])} warnings")

must("assemble", *SMALL, "-o", "out", *deep)
run, truth = figures("out"), kmers([circle])
complete = len(truth & written("out")) / len(truth)
if abs(run["kmer_completeness"] - complete) > 0.05:
    wrong.append(f"assemble gives a completeness of {run['kmer_completeness']:.1%} for {complete:.1%}, with {len(run['warnings'])} warnings")
end(1, "BUG: at 20,000x, " + "; ".join(wrong)) if wrong else end(0, "ok: the figures are true")
