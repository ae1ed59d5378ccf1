#!/bin/bash
# Should: an assembly that is counted with --min-count 1 has all its k-mers present, or is refused.
# Does: in pieces of 250 bases, one with 90% repeats passes for deep reads with a contaminant, and loses its genes.
# CONTROL=1: it is whole.
. "$(dirname "$0")/lib.sh"
is_control && length=400000 || length=250
python3 - $length > contigs.fa <<'END' || exit 2
import random, sys
rng, length = random.Random(1), int(sys.argv[1])
repeat = "".join(rng.choices("ACGT", k=9001))
genome = "".join("".join(rng.choices("ACGT", k=1000)) + repeat for _ in range(40))
for at in range(0, len(genome), length):
    print(f">c{at}\n{genome[at:at + length]}")
END
"$THRESH" count -t 1 -m 300M --min-count 1 -o a contigs.fa || finish 2 "cannot count"
merge matrix a,a || finish 0 "the table is refused"
finish $(($(rows matrix) < $(rows a))) "$(rows matrix) of $(rows a) k-mers are present"
