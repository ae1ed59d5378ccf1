#!/bin/bash
# Promise (P25): --memory is kept by spilling, or refused at the start.
# Should: a job whose --memory was accepted finishes.
# Does: it ends with 1 once its pipe has more batches than that memory can list.
source "$(dirname "$0")/lib.sh"
reads sample 1 100k

job() { for _ in 1 2 3; do cat sample.fq; done | "$THRESH" assemble --unitigs -k 31 --nodes 1 -t 1 --batch-size 4K "$@" - 2>&1; }
least=$(job --memory 1M -o least | sed -n 's/.*needs at least \([0-9]*M\).*/\1/p')
[ -n "$least" ] || finish 2 "no least memory was named"
said=$(job --memory "$least" -o out) && finish 0 "the job has finished in $least"
grep "cannot list" <<<"$said" && exit 1
finish 2 "the job has failed for another reason"
