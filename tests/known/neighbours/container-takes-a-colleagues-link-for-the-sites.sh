#!/bin/bash
# In a container that maps only the user, a link in a stranger's own folder that leads to the site's disk looks just like the site's.
# So a result is written into the user's private folder behind it, if the user spells out its place on that disk. CONTROL=1: there is no container.
. "$(dirname "$0")/lib.sh"
mkdir disk && mv s disk && chown -R 61001:61000 disk/s && chmod 700 disk/s && install -d -o 61003 -g 61003 theirs || exit 2
setpriv --reuid 61003 --regid 61003 --clear-groups ln -s ../disk theirs/data || exit 2
[ "${CONTROL:-}" = 1 ] && container=() || container=(unshare -Uc)
log=$(owner "${container[@]}" ./thresh count -t 1 -m 1G -o theirs/data/s/out disk/s/L1_R1.fq 2>&1) && { echo "the link is followed"; exit 1; }
[[ $log = *"is a link that another user"* ]] || exit 2
echo "the link is refused"
