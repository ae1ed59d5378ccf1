#!/bin/bash
# Promise: a closed stream refuses other reads, and lost batches can be supplied again.
# Should: after a command with the wrong reads has failed, the one with the right reads succeeds.
# Does: with every batch and the pipe's note lost, the wrong reads are saved and bound, and the right ones are refused.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
OPTIONS=(-k 31 --unitigs --nodes 2 -t 2 -m 1G --batch-size 256K --pause-limit 3 --state-dir state -o out)
reads a 1 100k
reads b 2 100k
"$THRESH" assemble "${OPTIONS[@]}" --keep-state - <a.fq 2>log || finish 2 "$(tail -1 log)"
rm -r out state/node-*/{batches,pipe}-* || finish 2 "nothing has been saved"

"$THRESH" assemble "${OPTIONS[@]}" --use-saved-pipes - <b.fq 2>log && finish 1 "BUG: exit 0 with other reads"
"$THRESH" assemble "${OPTIONS[@]}" --use-saved-pipes - <a.fq 2>log || finish 1 "BUG: the right reads fail: $(tail -1 log)"
finish 0 "ok: the right reads have restored the stream"
