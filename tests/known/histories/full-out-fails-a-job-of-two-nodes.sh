#!/bin/bash
# Promise (P19): if one host's disk is full, the others finish. It needs root, for a mount namespace.
# Should: the second of two hosts publishes if the OUT of the first is full, as it does if the first is lost.
# Does: both exit with 75.
source "$(dirname "$0")/lib.sh"
reads sample 1 30k; peers 2
mkdir -p h0/out; mount -t tmpfs -o size=4k,mode=755 none h0/out || finish 2 "cannot mount"
head -c 4096 /dev/zero >h0/out/filler

for rank in 0 1; do node $rank out --state-dir "h$rank/state" --pause-limit 15 --unitigs -k 31 sample.fq; done
wait "${PIDS[0]}"; wait "${PIDS[1]}"; code=$?
umount h0/out
[ $code = 0 ] || grep -q "cannot write in" h1/out.log || finish 2 "the job has failed for another reason"
finish $((code != 0)) "the host with room exits with $code"
