#!/bin/bash
# Promise (P23): an interrupted job is resumed by the same command.
# Should: nodes of --peers that were all killed just after publishing succeed when they are started again.
# Does: the publisher exits with 1, since its OUT holds a finished assembly, and the others with 75. The contigs are right.
source "$(dirname "$0")/lib.sh"
reads sample 1 100k; peers 3

start() { for rank in 0 1 2; do node $rank out --stream s --pause-limit 10; done; }
start
await 20 has_team 3 || finish 2 "the job has not begun"
"$THRESH" submit "${JOB[@]}" --stream s --interleaved sample.fq >/dev/null 2>&1 &
until [ -e h0/out/contigs.fa ] || ((SECONDS > 60)); do :; done
kill -STOP "${PIDS[@]}"; crash 0 1 2
[ -e h0/out/contigs.fa ] && [ -d h0/out/state/node-0 ] || finish 2 "the kill has missed its moment"
start
for rank in 0 1 2; do wait "${PIDS[rank]}"; codes+=" $?"; done
[ "$codes" = " 0 0 0" ] && finish 0 "the same commands succeed"
finish 1 "the same commands exit with$codes: $(tail -1 h0/out.log)"
