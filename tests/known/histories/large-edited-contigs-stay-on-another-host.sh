#!/bin/bash
# Promise: an older assembly does not stay in another host's OUT, to be taken for this one.
# Should: --force is refused, as it is if the edited contigs.fa has at most 16 MiB, or with --parts.
# Does: both nodes exit with 0 and no warning, and the OUT of node 1 holds only the last sample's contigs.fa.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
OPTIONS=(-k 31 --unitigs --min-count 1)
reads b 2 100k
python3 -c "
import random
random.seed(1)
for i in range(18000): print('>r', ''.join(random.choices('ACGT', k=1000)), sep='\n')" >a.fa || finish 2 "python3 is needed"
mkdir h1
"$THRESH" assemble "${OPTIONS[@]}" --nodes 1 -t 2 -m 3G -o h1/out a.fa 2>log || finish 2 "$(tail -1 log)"

# Masking keeps the length. A later change of permissions or owner makes the receipt the newer file.
printf N | dd of=h1/out/contigs.fa bs=1 seek=5000 conv=notrunc status=none
cp h1/out/contigs.fa old.fa
sleep 0.1
chmod go-w h1/out/*
peers 2
node 0 out "${OPTIONS[@]}" --force --pause-limit 8 b.fq
node 1 out "${OPTIONS[@]}" --force --pause-limit 8
wait "${PIDS[1]}" || finish 0 "ok: $(tail -1 h1/out.log)"
cmp -s old.fa h1/out/contigs.fa && finish 1 "BUG: exit 0 with the last sample's contigs.fa in the OUT of node 1"
finish 0 "ok: no old contigs are left"
