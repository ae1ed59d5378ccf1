#!/bin/bash
# Promise: bad input costs no saved reads, and the remedy for a file that is cut short is to mend it.
# Should: once the file is whole, the same command goes on with the reads that a stream has had acknowledged.
# Does: refuses, because the file "has changed". Restored, it fails again; --force starts without the stream's reads.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
simulate a 1 200k
simulate b 2 20k
gzip -1 < a/L1_R1.fq > member.gz
# The file is long, so that the stream is closed before the cut is reached.
for _ in $(seq 60); do cat member.gz; done > whole.gz
head -c -1000 whole.gz > reads.fq.gz
JOB="assemble --threads 2 --nodes 2 --memory 2G $EXACT --pause-limit 10 --stream s -o out reads.fq.gz"
"$THRESH" $JOB 2>log1 &
await out/state/peers
"$THRESH" submit -o out --stream s --timeout 10 b/L1_R1.fq >acks 2>log2 || setup_failed 'the stream was not closed in time'
wait $! && setup_failed 'the cut file was accepted'
grep -q 'cut off' log1 || setup_failed "$(tail -1 log1)"
cp whole.gz reads.fq.gz
if "$THRESH" $JOB --use-saved-pipes 2>log3; then
  [ "$(field out reads)" = $((60 * $(records a/L1_R1.fq) + $(records b/L1_R1.fq))) ] || saw "it counted $(field out reads) reads"
else
  saw "after \`$(tail -1 acks)\` and the mending: $(tail -1 log3)"
fi
verdict 'the job went on with the mended file and the acknowledged reads'
