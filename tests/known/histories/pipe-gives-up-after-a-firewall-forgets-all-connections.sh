#!/bin/bash
# Promise (P19): when links break and others can be made, the job and its clients go on. It needs root, for a network namespace.
# Should: a node with a pipe goes on after every open connection has fallen silent once.
# Does: now and then it waits out one dead connection after another, and gives up at the pause limit. This is a race.
[ "$1" = inside ] || exec unshare --net "$0" inside
source "$(dirname "$0")/lib.sh"
ip link set lo up || finish 2 "no network"
reads sample 1 100k; peers 7

mkfifo pipe
{ for _ in $(seq 100); do head -c 50000; sleep 0.05; done; cat; } <sample.fq >pipe 2>/dev/null &
for rank in 0 1 2 3 4 5; do node $rank out --pause-limit 20 --batch-size 8K; done
node 6 out --pause-limit 20 --batch-size 8K --interleaved pipe
await 30 has_team 7 || finish 2 "the job has not begun"
sleep 0.5
ports=$(ss -Htn state established | awk -v low="$PORT" '{ sub(/.*:/, "", $3) } $3 < low || $3 > low + 6 { print $3 }' | sort -u | paste -sd,)
nft "add table ip cut; add chain ip cut in { type filter hook input priority 0; }
     add rule ip cut in tcp sport { $ports } drop; add rule ip cut in tcp dport { $ports } drop" || finish 2 "no firewall"
wait "${PIDS[6]}"; code=$?
finish $((code != 0)) "the node with the pipe exits with $code: $(tail -1 h6/out.log | cut -c1-150)"
