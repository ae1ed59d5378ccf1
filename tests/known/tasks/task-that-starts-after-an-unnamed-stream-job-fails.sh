#!/bin/bash
# Promise (P45): a task that starts late succeeds with its job.
# Should: it exits with 0.
# Does: it exits with 1 if the job has ended by then, had a stream, and has neither a name nor a run id.
# With CONTROL=1 the job has a run id.
source "$(dirname "$0")/lib.sh"
reads sample 1 30k

start() { task 0 "$1" --stream s --pause-limit 30 ${CONTROL:+--run-id 1}; }
start 0; start 1
await 100 "$THRESH" submit -o out --stream s sample.fq >/dev/null
wait "${PIDS[0]}" && wait "${PIDS[1]}" || finish 2 "the job has failed"
start 2; wait "${PIDS[2]}"; code=$?
finish $((code != 0)) "the job has succeeded, and its late task exits with $code"
