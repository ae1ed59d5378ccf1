#!/bin/bash
# A guest who is not in the lab's group has a folder with that group and the setgid bit. A link there leads to reads that only the
# group can read. thresh follows it, and the guest can read the contigs. CONTROL=1: the folder has no setgid bit.
. "$(dirname "$0")/lib.sh"
guest() { setpriv --reuid 61003 --regid 61003 --clear-groups "$@"; }
chown -R 61001:61000 s && chmod -R o= s || exit 2
install -d -m "$([ "${CONTROL:-}" = 1 ] && echo 750 || echo 2750)" -o 61003 -g 61000 incoming
guest ln -s "$work/s/L1_R1.fq" incoming && ! guest test -r incoming/L1_R1.fq || exit 2
log=$(owner ./thresh assemble -t 1 -m 1G -o project/out incoming/L1_R1.fq 2>&1)
[[ $log = *"is a link that another user"* ]] && { echo "the link is refused"; exit 0; }
guest grep -q '>' project/out/contigs.fa || exit 2
echo "the guest has the contigs of reads that they cannot read"
exit 1
