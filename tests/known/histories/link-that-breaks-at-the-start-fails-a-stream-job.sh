#!/bin/bash
# Promise (P19): if a link breaks, the others finish with nothing asked of the user. It needs root, for a network namespace.
# Should: a job of three nodes with a stream leaves one end of the link out, and finishes.
# Does: if the link breaks before the first team has met, the job can pause, and all exit with 75. That is a race.
[ "$1" = inside ] || exec unshare --net "$0" inside
source "$(dirname "$0")/lib.sh"
ip link set lo up || finish 2 "no network"
reads sample 1 100k; peers 3

# Each node has a group of its own, by which the firewall knows its packets.
mkdir bin; for rank in 0 1 2; do printf '#!/bin/sh\nexec setpriv --regid %s --clear-groups %s "$@"\n' $((100 + rank)) "$THRESH" >bin/$rank; done
chmod +x bin/*
nft "add table ip cut; add chain ip cut out { type filter hook output priority 0; }" || finish 2 "no firewall"
for packets in 10 14 18 22 26 30 34 38 44 50 60; do
    rm -rf h?
    # The link carries so many packets in each direction, and then refuses all others.
    nft "flush chain ip cut out
         add rule ip cut out meta skgid 100 tcp dport $((PORT + 1)) numgen inc mod 1000000 > $packets reject with tcp reset
         add rule ip cut out meta skgid 101 tcp dport $PORT numgen inc mod 1000000 > $packets reject with tcp reset" || finish 2 "no firewall"
    for rank in 0 1 2; do THRESH=$WORK/bin/$rank node $rank out --stream s --pause-limit 8; done
    "$THRESH" submit "${JOB[@]}" --stream s --interleaved sample.fq --timeout 15 >/dev/null 2>&1
    if ! await 5 compgen -G 'h?/out/contigs.fa' >/dev/null && grep -q '^error.*going on elsewhere' h?/out.log; then
        finish 1 "with the link broken after $packets packets: $(grep -h '^error.*going on elsewhere' h?/out.log | head -1)"
    fi
    crash 0 1 2
done
finish 0 "the job never paused for want of a majority"
