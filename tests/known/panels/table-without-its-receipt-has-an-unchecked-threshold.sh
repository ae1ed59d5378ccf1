#!/bin/bash
# Promise (P62): a damaged table is refused.
# Does: if a table was copied without its receipt, a damaged threshold in its run.json takes most of its k-mers out of the matrix.
# CONTROL=1: the receipt stays.
. "$(dirname "$0")/lib.sh"
table a 1
merge sound a,a || finish 2 "there is no matrix"
is_control || rm a/thresh-*.json || finish 2 "there is no receipt"
sed -i -E 's/("auto_min_count": *)/\14/' a/run.json
merge damaged a,a || finish 0 "the table is refused"
finish $(($(rows damaged) != $(rows sound))) "the matrix has $(rows damaged) of $(rows sound) rows"
