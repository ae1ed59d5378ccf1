#!/bin/bash
# Promise (P20, P27): a failure says what is missing, and 101 is only for a bug. It needs root, to become another user.
# Should: a job that may start no more threads names that limit, and exits with 1 or 75.
# Does: it panics.
source "$(dirname "$0")/lib.sh"
reads sample 1 100k; cp "$THRESH" thresh; chmod 1777 .
user=$((50000 + RANDOM % 10000))
for limit in 4 8 12; do
    HOME=$WORK TMPDIR=$WORK timeout 20 setpriv --reuid $user --regid $user --clear-groups prlimit --nproc=$limit \
        ./thresh assemble --nodes 2 -t 2 -m 1G --pause-limit 5 -o out-$limit sample.fq >log 2>&1
    code=$?
    grep -q panicked log && finish 1 "with at most $limit threads it panics, and exits with $code"
done
finish 0 "it does not panic"
