#!/bin/bash
# Two hosts of a job with --serve share OUT. The second is paused and cut off while they count. The first publishes, is stopped and
# succeeds. Then the second wakes up. `control`: it never does. Exits with 1 if the bug shows, 0 if not, and 2 if it cannot tell.
# It needs root, and a network and pid namespace of its own.
source "$(dirname "$0")/lib.sh"
reads a 1 500k
peers 2
ASKED=(-k 31 --single --serve -o out a.fq)
for rank in 0 1; do
    "$THRESH" assemble "${JOB[@]}" --rank $rank --host h$rank -t 1 -m 400M --state-dir s$rank --pause-limit 8 "${ASKED[@]}" 2>$rank.log &
    PIDS[rank]=$!
done
await 10 has_team 2 || finish 2 "no team"
kill -STOP "${PIDS[1]}"
[ -e out/contigs.fa ] && finish 2 "the pause came too late"
nft -f - <<<"table ip f { chain o { type filter hook output priority 0; tcp dport $((PORT + 1)) reject with tcp reset; }; }" || finish 2 "no firewall"
"$THRESH" stop "${JOB[@]}" --timeout 30 && wait "${PIDS[0]}" || finish 2 "the first host has not succeeded"
passes() { "$THRESH" check --job-name job "${ASKED[@]}"; }
passes || finish 2 "the result does not pass at first"
before=$(stat -c %i out/contigs.fa)
nft delete table ip f
[ "${1:-}" = control ] || { kill -CONT "${PIDS[1]}"; wait "${PIDS[1]}"; echo "the second host has exited with $?"; }
[ "$(stat -c %i out/contigs.fa)" = "$before" ] || echo "contigs.fa has been replaced"
[ -z "${VERBOSE:-}" ] || { cut -c1-200 ?.log; ls -A out; }
passes && ! compgen -G 'out/.serving-*' && finish 0 "ok: the result is still finished"
finish 1 "BUG: the result of a job that had been stopped and had succeeded is marked as being served again"
