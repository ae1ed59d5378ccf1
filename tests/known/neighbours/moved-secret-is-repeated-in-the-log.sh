#!/bin/bash
# A colleague renames the secret in a state folder without the sticky bit to the name of a list. The next job repeats it in its log.
# CONTROL=1: the list stays as it is.
. "$(dirname "$0")/lib.sh"
owner ./thresh count -t 1 -m 1G --state-dir project --keep-state -o project/a s/L1_R1.fq || exit 2
secret=$(cat project/secret)
echo s/L1_R2.fq > project/lanes.txt
[ "${CONTROL:-}" = 1 ] || colleague mv -f project/secret project/lanes.txt || exit 2
log=$(owner ./thresh count -t 1 -m 1G -o project/b --list project/lanes.txt 2>&1)
[[ $log = *"$secret"* ]] || { echo "the log does not hold the secret"; exit 0; }
echo "the log holds the secret"
exit 1
