#!/bin/bash
# Promise: a file that has been deleted does not count as a copy.
# Should: once a node says that deleted batches "are saved again", the job can be resumed from them.
# Does: only the batches are written again. Without its mark and its manifest, the folder is of no use to a later process.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
OPTIONS=(-k 31 --unitigs --min-count 2 --batch-size 256K --stream s)
reads a 1 100k
reads b 2 100k
peers 2
for rank in 0 1; do node $rank out "${OPTIONS[@]}"; done
"$THRESH" submit "${JOB[@]}" --stream s --no-close a.fq >/dev/null 2>&1 || finish 2 "cannot submit"
# A node may write its manifest once more just after the last batch.
sleep 2

find h0/out/state/node-0 -type f -delete
await 30 grep -q 'are saved again' h0/out.log || finish 0 "ok: the node does not claim a copy: $(tail -1 h0/out.log)"
sleep 2
crash 0 1
rm -r h1/out/state
for rank in 0 1; do node $rank out "${OPTIONS[@]}"; done
await 5 has_team 2 || finish 1 "BUG: the batches were saved again, but no job resumes: $(tail -1 h0/out.log)"
"$THRESH" submit "${JOB[@]}" --stream s --no-close --timeout 10 b.fq 2>&1 | grep -q 'with other reads' ||
    finish 1 "BUG: the batches were saved again, but the job has forgotten them"
finish 0 "ok: the job has its acknowledged batches"
