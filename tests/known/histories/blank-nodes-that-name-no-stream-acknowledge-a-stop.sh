#!/bin/bash
# Only node 0 of five names a stream. The others but one are lost in turn, and come back blank while those two are paused.
# `stop` should fail there, since the two go on. `control`: all nodes name the stream.
source "$(dirname "$0")/lib.sh"
reads a 1 10k; reads b 2 10k; peers 5
[ "$1" = control ] && OTHERS=(--stream s) || OTHERS=()
node 0 out -k 31 --stream s a.fq
for rank in 1 2 3 4; do node $rank out -k 31 "${OTHERS[@]}" a.fq; done
await 10 has_team 5 || finish 2 "no team"
for rank in 4 3 2; do sleep 0.3; crash $rank; await 10 has_team $rank || finish 2 "no team of $rank"; done
sleep 0.3; kill -STOP "${PIDS[@]:0:2}"
for rank in 2 3 4; do rm -r h$rank; node $rank out -k 31 "${OTHERS[@]}" a.fq; done
"$THRESH" stop "${JOB[@]}" --timeout 30 2>stop.log || finish 0 "ok: $(tail -1 stop.log)"
for rank in 2 3 4; do wait "${PIDS[rank]}"; done
kill -CONT "${PIDS[@]:0:2}"
"$THRESH" submit "${JOB[@]}" --stream s --timeout 10 b.fq &>/dev/null || finish 0 "ok: the job takes no more reads"
finish 1 "BUG: stop has succeeded, and the job has then acknowledged reads"
