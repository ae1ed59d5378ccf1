#!/bin/bash
# Promise: docs/genome.md: `--genome-size` settles whether a sample is an autopolyploid or has close subgenomes. P85, P98.
# What happens: four haplotypes of 75 kb, 1% apart and rich in transposons, with the exact --genome-size 75k. The size "fits no
#   peak", nothing is collapsed, and the contigs are 406% of the genome. 4d8eec97 gives 160%. The wrong size 90k is accepted.
# What should happen: the exact size collapses the haplotypes, at least as far as before.
# Cause (by reading): `depth_for_size` in crates/rules/src/check.rs now allows three or four haplotypes only
#   GREATEST_GUESSED_HETEROZYGOSITY, so a given size settles no more than a guess. Repeats and their private copies use that up.
# Control: the same divergence without repeats.
. "$(dirname "$0")/lib.sh"
profile=wheat
is_control && profile=clean
thresh simulate --profile $profile --genome-size 300k --ploidy 4 --divergence 0.01 -t 1 -o a 2> /dev/null || cannot "simulate failed"
thresh assemble -o out -t 3 -m 2G a/L1_R?.fq --genome-size 75k 2> log || cannot "$(tail -1 log)"
bases=$(grep -v '>' out/contigs.fa | tr -d '\n' | wc -c)
[ "$bases" -lt 200000 ] && fine "$bases bases of contigs for a genome of 75,000"
bug "$bases bases of contigs for a genome of 75,000, whose exact size was given"
