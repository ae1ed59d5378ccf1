#!/usr/bin/env python3
"""Measures rescue at k=31 and min-count 2, by the k-mers seen once that end up in the contigs.

usage: rescue.py GENOME.fa READS...
Environment: THRESH (the command up to its options). Keep the genome to a few megabases.
"""
import os
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path

K = 31
COMPLEMENT = str.maketrans("ACGT", "TGCA")
THRESH = shlex.split(os.environ.get("THRESH", f"{Path(__file__).resolve().parents[2]}/target/release/thresh assemble"))


def kmers(fasta):
    found = set()
    for record in Path(fasta).read_text().split(">")[1:]:
        forward = "".join(record.split("\n")[1:]).upper()
        reverse, end = forward.translate(COMPLEMENT)[::-1], len(forward)
        found.update(min(forward[at : at + K], reverse[end - at - K : end - at]) for at in range(end - K + 1))
    return found


def assembled(reads, options):
    with tempfile.TemporaryDirectory() as out:
        subprocess.run([*THRESH, "-k", str(K), *options.split(), "-o", out, *reads], check=True)
        return kmers(f"{out}/contigs.fa")


def main(genome, *reads):
    once = assembled(reads, "--unitigs --min-count 1") - assembled(reads, "--unitigs --min-count 2")
    added = assembled(reads, "--min-count 2 --min-contig-len 0") & once
    true_once = once & kmers(genome)
    recovered = len(added & true_once)
    print(
        f"true_seen_once={len(true_once)} added={len(added)}",
        f"recovered={100 * recovered / len(true_once):.1f}% true={100 * recovered / len(added):.1f}%",
    )


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
