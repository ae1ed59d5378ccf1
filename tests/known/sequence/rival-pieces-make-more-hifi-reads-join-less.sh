#!/bin/bash
# Promise: P54, P122 and docs/long-reads.md: long reads join the contigs.
# What happens: the inbred `wheat` of three chromosomes, from single reads with 25x HiFi, comes out in 235 contigs with an NG50 of
#   19 kb, and 4% of it is missing. 4d8eec97 gives 30 and 100 kb, and a build from just before 798f8b6a gives 7 and 100 kb.
#   With 5x there are 58 contigs for 4, so more reads do more harm. Pairs of 2x100 at 10x give 20 contigs for 3.
# What should happen: about the chromosomes, as before.
# Cause (the commit by comparing builds, the rest by reading): `Exit::has_rival_in` in crates/rules/src/long_reads/joins.rs. One
#   pair of reads that each have a piece which the other lacks, anywhere among 16 neighbours, sets the end's own piece aside. One
#   stray read thus sets aside all short pieces before that place, and no end sees past 16 of them.
# Control: the reads are paired, so that few pieces are short enough to be set aside.
. "$(dirname "$0")/lib.sh"
thresh simulate --profile wheat --genome-size 300k --seed 4 --long-reads hifi --long-coverage 25 -t 1 -o a 2> /dev/null || cannot "simulate failed"
single=--single
is_control && single=
thresh assemble -o out -t 3 -m 2G a/L1_R?.fq --long-reads a/long.fq $single 2> log || cannot "$(tail -1 log)"
score=$(thresh score a/genome.fa out/contigs.fa 2> /dev/null | xargs)
[[ $score =~ exact_ng50=([0-9]+) ]] || cannot "score failed"
[ "${BASH_REMATCH[1]}" -ge 50000 ] && fine "$score"
bug "$score"
