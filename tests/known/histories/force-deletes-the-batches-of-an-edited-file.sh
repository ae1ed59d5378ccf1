#!/bin/bash
# Promise: --force sets aside the saved reads "of a file that is gone or has changed".
# Should: the folders of the first job are kept, as they are if the file's size or one of its ends has changed.
# Does: they are deleted, although the file's times show the edit.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
OPTIONS=(-k 31 --unitigs --nodes 2 -t 2 -m 1G --state-dir state)
reads a 1 100k
reads b 2 100k
setsid "$THRESH" assemble "${OPTIONS[@]}" -o first --serve a.fq 2>first.log &
await 20 test -e first/contigs.fa || finish 2 "the first job has not published"
{ kill -9 -- -$!; wait; } 2>/dev/null
compgen -G 'state/node-0/batches-*' >/dev/null || finish 2 "nothing has been saved"

# This changes the bases of the middle records, and keeps the size.
awk 'NR % 4 == 2 && NR > 20000 && NR < 80000 { gsub(/A/, "N") } 1' a.fq >edited.fq && mv edited.fq a.fq
"$THRESH" assemble "${OPTIONS[@]}" -o second --force b.fq 2>second.log || finish 2 "$(tail -1 second.log)"
compgen -G 'state/node-*/batches-*' >/dev/null || finish 1 "BUG: the only copy of the file's former reads has been deleted"
finish 0 "ok: the saved reads have been set aside"
