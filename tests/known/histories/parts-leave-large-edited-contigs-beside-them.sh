#!/bin/bash
# Promise: OUT never holds the files of two assemblies as if they were one.
# Should: --force --parts is refused, as it is if the edited contigs.fa has at most 16 MiB.
# Does: it exits with 0 and no warning, the old contigs.fa stays, and `check` passes.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
OPTIONS=(-k 31 --unitigs --min-count 1 --nodes 1 -t 2 -m 3G -o out)
reads b 2 100k
python3 -c "
import random
random.seed(1)
for i in range(18000): print('>r', ''.join(random.choices('ACGT', k=1000)), sep='\n')" >a.fa || finish 2 "python3 is needed"
"$THRESH" assemble "${OPTIONS[@]}" a.fa 2>log || finish 2 "$(tail -1 log)"

# Masking keeps the length. A later change of permissions or owner makes the receipt the newer file.
printf N | dd of=out/contigs.fa bs=1 seek=5000 conv=notrunc status=none
sleep 0.1
chmod go-w out/*
"$THRESH" assemble "${OPTIONS[@]}" --force --parts b.fq 2>log || finish 0 "ok: $(tail -1 log)"
[ -e out/contigs.fa ] && finish 1 "BUG: exit 0 with the last sample's contigs.fa beside the new parts"
finish 0 "ok: no old contigs are left"
