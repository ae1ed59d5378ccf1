#!/bin/bash
# Should: only an assembly has the threshold 1.
# Does: 3x of long reads with 5% errors, in FASTA, look like the assembly of a polyploid, so their errors are present.
# CONTROL=1: they are counted without --min-count 1.
. "$(dirname "$0")/lib.sh"
python3 - > reads.fa <<'END' || exit 2
import random
rng = random.Random(1)
genome = rng.choices("ACGT", k=100000)
for number in range(150):
    at = rng.randrange(98000)
    read = genome[at:at + 2000]
    for place in rng.sample(range(2000), 100):
        read[place] = rng.choice("ACGT".replace(read[place], ""))
    print(f">r{number}\n{''.join(read)}")
END
is_control && least=2 || least=1
"$THRESH" count -t 1 -m 300M --min-count $least -o a reads.fa || finish 2 "cannot count"
merge matrix a,a || finish 0 "the table is refused"
rows=$(rows matrix)
finish $((rows > 150000)) "$rows k-mers are present in a genome of 100000 bases"
