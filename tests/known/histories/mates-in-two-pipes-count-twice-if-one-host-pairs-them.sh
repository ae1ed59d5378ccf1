#!/bin/bash
# Two hosts of --peers each bring the same two pipes of mates, one with -1 and -2 and the other without. `control`: both with them.
# Exits with 1 if the bug shows, 0 if the promise holds, and 2 if it cannot tell.
source "$(dirname "$0")/lib.sh"
reads a 1 20k
sed -n '1~8{N;N;N;p}' a.fq >1.fq
sed -n '5~8{N;N;N;p}' a.fq >2.fq
peers 2
node 0 out -k 31 --pause-limit 8 -1 <(cat 1.fq) -2 <(cat 2.fq)
if [ "${1:-}" = control ]; then
    node 1 out -k 31 --pause-limit 8 -1 <(cat 1.fq) -2 <(cat 2.fq)
else
    node 1 out -k 31 --pause-limit 8 <(cat 1.fq) <(cat 2.fq)
fi
if ! wait "${PIDS[0]}"; then
    grep -q 'count twice' h0/out.log && finish 0 "ok: it was refused"
    finish 2 "$(tail -1 h0/out.log)"
fi
grep WARN h0/out.log | cut -c1-200
counted=$(grep -om1 '"reads": [0-9]*' h0/out/run.json | tr -dc 0-9) given=$(($(wc -l <a.fq) / 4))
((counted == given)) && finish 0 "ok: each read has counted once"
finish 1 "BUG: exit 0, with $counted reads counted for $given"
