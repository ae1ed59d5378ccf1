#!/bin/bash
# In a container that maps only the user, their own private reads are refused if the path has a link of root's, such as
# /cluster/scratch. CONTROL=1: there is no container.
. "$(dirname "$0")/lib.sh"
chown -R 61001:61000 s && chmod 750 s && ln -s s scratch || exit 2
[ "${CONTROL:-}" = 1 ] && container=() || container=(unshare -Uc)
log=$(owner "${container[@]}" ./thresh assemble -t 1 -m 1G -o project/out scratch/L1_R1.fq 2>&1) && { echo "the job has run"; exit 0; }
echo "$log"
[[ $log = *"is a link that another user"* ]] || exit 2
exit 1
