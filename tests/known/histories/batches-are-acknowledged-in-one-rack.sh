#!/bin/bash
# Promise (P1): an acknowledged batch is in two racks if the job has two. Three hosts are in one rack, and both of the other's are lost.
# Exits with 1 if the bug shows, 0 if the promise holds, and 2 if it cannot tell.
source "$(dirname "$0")/lib.sh"
reads sample 1 100k
peers 5
racks=(x x x y y)
for rank in 0 1 2 3 4; do node $rank out --stream s --rack "${racks[rank]}"; done
await 20 has_team 5 || finish 2 "the job has not begun"
crash 3 4
await 20 has_team 3 || finish 0 "ok: the job waits for its second rack"
"$THRESH" submit "${JOB[@]}" --stream s --no-close --timeout 10 --interleaved sample.fq >acks 2>/dev/null
grep -q '^saved' acks && finish 1 "BUG: $(grep -c '^saved' acks) batches were acknowledged while one rack was left"
finish 0 "ok: nothing was acknowledged"
