#!/bin/bash
# Promise (P27): after exit 75 the same command resumes. It needs root, for a network namespace.
# Should: a node that is cut off while its job succeeds exits with 0, or with a code that does not ask for a retry.
# Does: if its packets are dropped until its pause limit, it exits with 75, and its retry with 1 once the network is back.
[ "$1" = inside ] || exec unshare --net "$0" inside
source "$(dirname "$0")/lib.sh"
ip link set lo up || finish 2 "no network"
reads sample 1 100k; peers 3

start() { node "$1" out --stream s --pause-limit 15; }
start 0; start 1; start 2
await 20 has_team 3 || finish 2 "the job has not begun"
kill -STOP "${PIDS[2]}"
"$THRESH" submit "${JOB[@]}" --stream s --interleaved sample.fq >/dev/null 2>&1
wait "${PIDS[0]}" && wait "${PIDS[1]}" || finish 2 "the job has failed"
# The new process has met nobody, and nothing that it sends is answered or refused.
crash 2
nft "add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add rule ip cut in drop" || finish 2 "no firewall"
start 2; wait "${PIDS[2]}"; code=$?
[ $code = 75 ] || finish 0 "the node that missed the end exits with $code"
nft "delete table ip cut"
start 2; wait "${PIDS[2]}"; again=$?
finish $((again != 0)) "the job has succeeded; the node that missed the end exits with 75, and its retry with $again"
