#!/bin/bash
# Promise (P19): if one host's disk is full, the others finish. It needs root, for a mount namespace.
# Should: a host whose state disk is full at its start supplies the reads of its pipe, as it does those of a file.
# Does: it exits with 75, and so do the others at their pause limit.
source "$(dirname "$0")/lib.sh"
reads sample 1 30k; peers 3
mkdir full; mount -t tmpfs -o size=4k,mode=700 none full || finish 2 "cannot mount"
head -c 4096 /dev/zero >full/filler

node 0 out --pause-limit 5; node 1 out --pause-limit 5
node 2 out --pause-limit 5 --state-dir full/state --interleaved <(cat sample.fq)
wait "${PIDS[2]}"; wait "${PIDS[0]}"; code=$?
umount full
[ $code = 0 ] || grep -q "repair that disk" h2/out.log || finish 2 "the job has failed for another reason"
finish $((code != 0)) "the sound hosts exit with $code"
