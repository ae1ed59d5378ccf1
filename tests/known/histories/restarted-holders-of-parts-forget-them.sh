#!/bin/bash
# Promise (P19): a job outlasts the restart of a node. The user has joined the parts in OUT, and two nodes are restarted in turn.
# Exits with 1 if the bug shows, 0 if the promise holds, and 2 if it cannot tell.
source "$(dirname "$0")/lib.sh"
reads sample 1 60k
peers 3
start() { node "$1" out --serve --parts sample.fq; }
serves() { has_team 3 && "$THRESH" status "${JOB[@]}" --timeout 1 --json | grep -q '"published": *true'; }
for rank in 0 1 2; do start $rank; done
await 60 serves || finish 2 "the job has not published"
echo joined >h0/out/contigs.fa
for rank in 1 2; do
    crash $rank
    start $rank
    sleep 3
    grep -q "was not made by thresh" h0/out.log || await 20 serves
done
"$THRESH" stop "${JOB[@]}" --timeout 5 2>/dev/null
wait "${PIDS[0]}" && finish 0 "ok: the job has succeeded"
grep -q "was not made by thresh" h0/out.log || finish 2 "the job has failed for another reason"
finish 1 "BUG: every part is whole, but: $(tail -1 h0/out.log)"
