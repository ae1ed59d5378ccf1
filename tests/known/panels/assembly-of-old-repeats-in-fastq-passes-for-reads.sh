#!/bin/bash
# Should: an assembly that is counted with --min-count 1 has all its k-mers present, or is refused.
# Does: in FASTQ, one whose repeats have a few diverged copies each passes for thin noisy reads, and loses its genes.
# CONTROL=1: it is FASTA.
. "$(dirname "$0")/lib.sh"
is_control && name=contigs.fa || name=contigs.fq
python3 - $name > $name <<'END' || exit 2
import random, sys
rng = random.Random(1)
families = [rng.choices("ACGT", k=5000) for _ in range(40)]
for number in range(120):
    copy = [rng.choice("ACGT") if rng.random() < .06 else it for it in rng.choice(families)]
    contig = "".join(rng.choices("ACGT", k=1000) + copy)
    print(f">c{number}\n{contig}" if sys.argv[1].endswith(".fa") else f"@c{number}\n{contig}\n+\n{'I' * len(contig)}")
END
"$THRESH" count -t 1 -m 300M --min-count 1 -o a $name || finish 2 "cannot count"
merge matrix a,a || finish 0 "the table is refused"
finish $(($(rows matrix) < $(rows a))) "$(rows matrix) of $(rows a) k-mers are present"
