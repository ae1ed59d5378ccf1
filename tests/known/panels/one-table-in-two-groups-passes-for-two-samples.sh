#!/bin/bash
# Should: one table under two names is refused, as it is within one sheet.
# Does: it becomes two samples if each name is in another group.
# CONTROL=1: both names are in one sheet.
. "$(dirname "$0")/lib.sh"
table a 1; table b 2; table c 3
merge first a,a b,b && merge second again,a c,c || finish 2 "the groups were not merged"
if is_control; then merge all a,a b,b again,a c,c; else merge all first,first second,second; fi || finish 0 "the sheet is refused"
finish 1 "three tables have become $(wc -l < all/kmers.names) samples"
