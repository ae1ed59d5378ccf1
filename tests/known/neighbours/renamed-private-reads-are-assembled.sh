#!/bin/bash
# In a folder without the sticky bit, a colleague gives the user's private reads the name of a short file that a script pipes in after another, and can then read their contigs.
# CONTROL=1: the folder has the sticky bit.
. "$(dirname "$0")/lib.sh"
install -m 600 -o 61001 s/L1_R1.fq project/private.fq || exit 2
[ "${CONTROL:-}" = 1 ] && chmod +t project
colleague mv project/private.fq project/delivered.fq
owner sh -c '(cat s/L1_R2.fq; cat project/delivered.fq) | ./thresh assemble -t 1 -m 1G -o project/out -'
colleague grep -q '>' project/out/contigs.fa || { echo "the colleague has no contigs"; exit 0; }
echo "the colleague has the contigs of reads that they cannot read"
exit 1
