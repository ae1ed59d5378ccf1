#!/bin/bash
# Promise (P2): no acknowledged batch is lost with any one host and its disk.
# Should: some disk still has the batches once the host that serves OUT is lost.
# Does: that ends the allocation, and a site that then wipes the scratch space takes the backups too.
# With CONTROL=1 the scratch space lasts.
source "$(dirname "$0")/lib.sh"
reads sample 1 30k

for number in 0 1 2; do task 0 $number --stream s; done
await 100 "$THRESH" submit -o out --stream s --no-close sample.fq >/dev/null || finish 2 "nothing was acknowledged"
crash 0 1 2
rm -r out n0
[ -n "${CONTROL:-}" ] || rm -r n1 n2
left=$(find . -name 'batches-*' | wc -l)
finish $((left == 0)) "$left files of saved reads are left"
