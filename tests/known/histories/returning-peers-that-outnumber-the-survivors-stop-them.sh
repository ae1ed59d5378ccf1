#!/bin/bash
# Promise (P43): any survivors that can read all reads finish the job, however few.
# Should: the last of four peers finishes from the shared file, whoever else comes back. `control` brings back one.
# Does: if two come back, they take that for a resume. All three wait for the fourth, and exit with 75.
source "$(dirname "$0")/lib.sh"
reads sample 1 2M; peers 4

start() { for rank; do node "$rank" out --log debug --pause-limit 30 --interleaved sample.fq; done; }
start 0 1 2 3
await 30 grep -q ' enters ' h3/out.log || finish 2 "the job has not begun"
kill -STOP "${PIDS[@]}"
! grep -q 'enters publish' h*/out.log || finish 2 "the job was too quick"
crash 0 1 2
if [ "$1" = control ]; then start 0; else start 0 1; fi
sleep 1
kill -CONT "${PIDS[3]}"
wait "${PIDS[3]}"; code=$?
finish $((code != 0)) "the survivor exits with $code: $(tail -n 1 h3/out.log)"
