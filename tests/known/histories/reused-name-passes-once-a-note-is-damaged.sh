#!/bin/bash
# Promise: a name vouches for a closed stream only with the same OUT.
# Should: the next sample's command, with another OUT, is refused, as it is when node 0 has its whole folder or none of it.
# Does: with node 0's `inputs.json` damaged, it exits with 0 and the last sample's contigs.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
OPTIONS=(-k 31 --unitigs --min-count 2)
reads a 1 100k
reference a "${OPTIONS[@]}" a.fq
peers 3
start() {
    node 0 "$@" "${OPTIONS[@]}" --state-dir h0/state --stream s
    for rank in 1 2; do node $rank "$@" "${OPTIONS[@]}" --state-dir h$rank/state; done
}

start first --serve
"$THRESH" submit "${JOB[@]}" --stream s a.fq >/dev/null 2>&1 || finish 2 "cannot submit"
await 20 compgen -G 'h?/first/contigs.fa' >/dev/null || finish 2 "the first job has not published"
crash 0 1 2
[ -s h0/state/node-0/inputs.json ] || finish 2 "there is no note to damage"
truncate -s 10 h0/state/node-0/inputs.json

start second --pause-limit 5
wait "${PIDS[0]}" && for rank in 0 1 2; do
    is_of h$rank/second a && finish 1 "BUG: exit 0 with the last sample's contigs in another OUT"
done
finish 0 "ok: $(tail -1 h0/second.log)"
