#!/bin/bash
# Should: each row of a sheet that may be a sample is read, or refused by its line.
# Does: two ditto marks make one cell of two lines. If the table in the second line is missing, its sample is left out with exit 0.
# CONTROL=1: the notes are spelled out.
. "$(dirname "$0")/lib.sh"
table a 1; table b 2
is_control && note=winter || note='"'
merge matrix sample,table,note one,a,winter "two,b,$note" "three,c,$note" || finish 0 "the sheet is refused"
finish 1 "exit 0 with $(wc -l < matrix/kmers.names) of 3 samples"
