#!/bin/bash
# Promise (P26): exit 0 means that the result is of this command's reads.
# Should: an evaluation whose file is gone does not use the reads that the last sample has kept under that path.
# Does: it does so if the assembly was made of a further file, which the evaluation does not name.
source "$(dirname "$0")/lib.sh"
reads a 1 40k; reads b 2 40k; reads more 3 10k
run() { "$THRESH" "$@" -t 2 -m 1G reads.fq 2>>log; }
assemble() { cp "$1.fq" reads.fq; run assemble -o "out-$1" more.fq; }

assemble a && run evaluate --keep-state --assembly out-a/contigs.fa -o judged && assemble b || finish 2 "$(tail -1 log)"
rm reads.fq
run evaluate --force --assembly out-b/contigs.fa -o judged || finish 0 "ok: refused: $(tail -1 log)"
finish 1 "BUG: the second sample's contigs were judged by the first's reads: QV $(jq '.assemblies[0].qv | round' judged/run.json)"
