#!/bin/bash
# Promise (P60): a sample's threshold is chosen by its depth, and is 1 for an assembly.
# Does: 30x of reads of 3 kb with 1% errors, a tenth of them of thin contaminants, get the threshold 1, so their errors are present.
# CONTROL=1: there is no contaminant.
. "$(dirname "$0")/lib.sh"
python3 - > reads.fq <<'END' || exit 2
import os, random
rng = random.Random(1)
genome = rng.choices("ACGT", k=100000)
for number in range(1100):
    at = rng.randrange(97000)
    is_foreign = number % 10 == 0 and os.environ.get("CONTROL") != "1"
    read = rng.choices("ACGT", k=3000) if is_foreign else genome[at:at + 3000]
    for place in rng.sample(range(3000), 30):
        read[place] = rng.choice("ACGT".replace(read[place], ""))
    print(f"@r{number}\n{''.join(read)}\n+\n{'5' * 3000}")
END
"$THRESH" count -t 1 -m 300M --min-count 1 -o a reads.fq && merge matrix a,a || finish 2 "there is no matrix"
rows=$(rows matrix)
finish $((rows > 120000)) "$rows k-mers are present in a genome of 100000 bases"
