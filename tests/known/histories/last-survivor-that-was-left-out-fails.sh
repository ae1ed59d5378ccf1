#!/bin/bash
# Promise (P43): any survivors that can read all reads finish the job, however few.
# Should: the last of five peers finishes from the shared file, though it has missed a team. Under `control` it misses none.
# Does: it pauses, since too few nodes are left to keep two copies, and exits with 75.
source "$(dirname "$0")/lib.sh"
reads sample 1 12M; peers 5

for rank in 0 1 2 3 4; do node $rank out --log debug --pause-limit 24 --interleaved sample.fq; done
await 60 grep -q 'enters sample' h2/out.log || finish 2 "the job has not begun"
if [ "$1" != control ]; then
    kill -STOP "${PIDS[2]}"
    await 30 grep -q 'enters .* epoch 2' h0/out.log || finish 2 "the node was not left out"
    kill -CONT "${PIDS[2]}"
fi
sleep 0.7
crash 0 1 3 4
[ ! -e h0/out/contigs.fa ] || finish 2 "the job was too quick"
wait "${PIDS[2]}"; code=$?
finish $((code != 0)) "the survivor exits with $code: $(tail -n 1 h2/out.log)"
