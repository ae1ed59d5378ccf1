#!/bin/bash
# Should: one table is never two samples.
# Does: it is, by way of two groups of 4d8eec97 that were copied without their receipts.
# CONTROL=1: their run.json has the digests that this version writes.
. "$(dirname "$0")/lib.sh"
table a 1
merge first a,a && merge second again,a && rm {first,second}/thresh-*.json || finish 2 "there are no groups"
is_control || sed -i 's/"tables"/"unknown"/' {first,second}/run.json
merge all x,first y,second || finish 0 "the groups are refused"
finish 1 "the matrix has the samples $(xargs < all/kmers.names)"
