#!/bin/bash
# Should: the k-mers of a thinly read nucleus are present, or a warning says that they are not.
# Does: with a 50th of the reads, and hardly more k-mers than its plastid, it passes for a contaminant.
# CONTROL=1: there is no plastid.
. "$(dirname "$0")/lib.sh"
"$THRESH" simulate --profile clean --genome-size 200k --coverage 1.5 -t 1 -o nucleus &&
    "$THRESH" simulate --profile haploid --genome-size 135k --coverage 100 --seed 2 -t 1 -o plastid || finish 2 "cannot simulate"
is_control && rm -r plastid
"$THRESH" count -t 1 -m 300M -o a ./*/*.fq && merge matrix a,a || finish 2 "there is no matrix"
present=$("$THRESH" dump matrix --seqs nucleus/genome.fa | grep -c '1$')
finish $((present < 30000)) "$present k-mers of the nucleus are present"
