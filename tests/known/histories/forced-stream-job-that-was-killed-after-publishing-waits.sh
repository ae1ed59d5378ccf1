#!/bin/bash
# Race: the kill must come after the publishing, and before the state is cleared.
# Promise (P23): the same commands resume a job that was killed just after it had published.
# Should: they succeed, and clear the state away.
# Does: with --force and --stream if its nodes had recorded the success, they wait for a new client, and exit with 75.
source "$(dirname "$0")/lib.sh"
reads sample 1 30k; peers 3

start() { for rank in $1; do node "$rank" out --state-dir state --force --stream s --unitigs -k 31 "${@:2}"; done; }
start "0 1 2"
"$THRESH" submit "${JOB[@]}" --stream s --interleaved sample.fq >/dev/null 2>&1 &
until [ -e h0/out/contigs.fa ] || ((SECONDS > 60)); do :; done
kill -9 "${PIDS[@]}"; wait 2>/dev/null
# The record of a success stays if a node has missed it. With the old folders beside it, that is what a later kill leaves.
cp -a state copy
start "0 1" --gone 2
wait "${PIDS[0]}" && wait "${PIDS[1]}" || finish 2 "the job has failed"
cp -aTu copy state
start "0 1 2" --pause-limit 5; wait "${PIDS[0]}"; code=$?
finish $((code != 0)) "the same commands exit with $code"
