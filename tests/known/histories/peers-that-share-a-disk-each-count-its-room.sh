#!/bin/bash
# Promise (the guide): a new job whose copies cannot fit is refused at once. It needs root, for a mount namespace.
# Should: three peers are refused if the disk that they share has room for one copy of the reads, and not for two.
# Does: they begin, fill the disk, and exit with 75.
source "$(dirname "$0")/lib.sh"
reads sample 1 300k; peers 3
bases=$(awk 'NR % 4 == 2 { bases += length } END { print bases }' sample.fq)
mkdir disk; mount -t tmpfs -o size=$((bases * 4 / 10)),mode=700 none disk || finish 2 "cannot mount"

for rank in 0 1 2; do node $rank out --state-dir "disk/$rank" --pause-limit 15 --unitigs -k 31 sample.fq; done
wait "${PIDS[1]}"; wait "${PIDS[2]}"; wait "${PIDS[0]}"; code=$?
umount disk
grep -q "saved reads need" h0/out.log && finish 0 "the job was refused"
grep -qi "no space\|full" h?/out.log || finish 2 "the disk has not filled up"
finish 1 "the job has begun, filled the disk, and exited with $code"
