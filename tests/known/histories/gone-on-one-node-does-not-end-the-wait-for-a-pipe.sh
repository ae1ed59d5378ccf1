#!/bin/bash
# Promise (the guide): --gone on at least one node, which is started again, lets a job go on without an absent node.
# Should: so it does if that node was lost while it compared its pipe with the saved reads.
# Does: the job waits on, and fails at its pause limit.
source "$(dirname "$0")/lib.sh"
reads sample 1 30k; peers 3

start() { node "$1" out --state-dir "h$1/state" --keep-state --unitigs -k 31 --pause-limit 10 "${@:2}"; }
mkfifo pipe; cat sample.fq >pipe &
start 0 pipe; start 1; start 2
for rank in 0 1 2; do wait "${PIDS[rank]}" || finish 2 "the first job has failed"; done
rm -r h?/out h0/state
sleep 60 >pipe &
start 0 pipe; start 1; start 2
is_comparing() { "$THRESH" status "${JOB[@]}" --timeout 1 | grep -q ingest; }
await 20 is_comparing || finish 2 "the job has not been resumed"
crash 0; sleep 1; crash 2; start 2 --gone 0
wait "${PIDS[1]}"; code=$?
finish $((code != 0)) "the job exits with $code"
