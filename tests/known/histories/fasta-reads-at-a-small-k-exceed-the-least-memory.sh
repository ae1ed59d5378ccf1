#!/bin/bash
# Promise (P25): --memory is kept, or refused at the start.
# Should: peers keep to the least memory that they accept.
# Does: with reads in FASTA and k=15, they now and then take a little more.
source "$(dirname "$0")/lib.sh"
reads sample 1 1M; peers 3
awk 'NR % 4 == 1 { print ">" } NR % 4 == 2' sample.fq >sample.fa

peer() { "$THRESH" assemble "${JOB[@]}" --rank "$1" --host "h$1" -t 1 -m "$2" -o "out$1" --unitigs -k 15 sample.fa 2>&1; }
least=$(peer 0 1M | sed -n 's/.*needs at least \([0-9]*M\).*/\1/p')
[ -n "$least" ] || finish 2 "no least memory was named"
for _ in 1 2 3; do
    for rank in 0 1 2; do peer $rank "$least" >log$rank & done; wait
    [ -e out0/contigs.fa ] || finish 2 "the job has failed"
    grep -ho "node . took .*" log? && exit 1
    rm -r out?
done
finish 0 "all have kept to $least"
