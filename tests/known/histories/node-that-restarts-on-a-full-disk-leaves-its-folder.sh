#!/bin/bash
# Promise (P31): a success clears the state away. It needs root, to mount a small disk.
# Should: a node that is restarted on a full disk deletes its folder when the job succeeds, which takes no room.
# Does: it exits with 0, and leaves the folder with its batches.
[ "$1" = inside ] || exec unshare --mount "$0" inside
source "$(dirname "$0")/lib.sh"
reads sample 1 100k; peers 3
mkdir disk && mount -t tmpfs -o size=16M,mode=700 none disk || finish 2 "no small disk"

start() { node "$1" out --stream s --pause-limit 30 "${@:2}"; }
start 0; start 1; start 2 --state-dir disk/state
await 20 has_team 3 || finish 2 "the job has not begun"
"$THRESH" submit "${JOB[@]}" --stream s --no-close --interleaved sample.fq >/dev/null 2>&1
crash 2
cat /dev/zero >disk/filler 2>/dev/null
start 2 --state-dir disk/state
await 20 grep -q "only supplies its reads" h2/out.log || finish 2 "the disk is not full"
sleep 3
"$THRESH" submit "${JOB[@]}" --stream s --interleaved sample.fq >/dev/null 2>&1
wait "${PIDS[0]}" && wait "${PIDS[1]}" && wait "${PIDS[2]}" || finish 2 "the job has failed"
left=$(find disk/state/node-2 -type f 2>/dev/null | wc -l)
umount disk
finish $((left > 0)) "all have exited with 0, and the node has left $left files"
