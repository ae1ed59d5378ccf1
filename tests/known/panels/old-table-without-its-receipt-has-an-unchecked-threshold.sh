#!/bin/bash
# Should: a damaged table is refused.
# Does: if a table of 4d8eec97 was copied without its receipt, a damaged threshold takes most of its k-mers out of the matrix.
# CONTROL=1: its run.json has the checksum that this version writes.
. "$(dirname "$0")/lib.sh"
table a 1
merge sound a,a && rm a/thresh-*.json || finish 2 "there is no matrix"
is_control || sed -i /thresholds_checksum/d a/run.json
sed -i -E 's/("auto_min_count": *)/\14/' a/run.json
merge damaged a,a || finish 0 "the table is refused"
finish $(($(rows damaged) != $(rows sound))) "the matrix has $(rows damaged) of $(rows sound) rows"
