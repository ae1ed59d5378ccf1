#!/bin/bash
# Promise (P19): if a link of one host breaks, the others finish.
# Should: the job outlives a host with two of its five nodes that loses its large packets just after a stream was closed.
# Does: in about one run of six, all nodes exit with 75. With the argument `control`, that host loses all of its packets.
# It changes the network and /run, so start it only through ../run, which gives it namespaces of its own.
source "$(dirname "$0")/lib.sh"
reads sample 1 100k
mount -t tmpfs none /run && mkdir /run/netns && echo 1 >/proc/sys/net/ipv4/ip_forward || finish 2 "cannot make namespaces"
for host in 0 1 2; do
    ip netns add h$host
    ip link add v$host type veth peer name own netns h$host
    ip address add 10.9.$host.1/24 dev v$host; ip link set v$host up
    ip netns exec h$host sh -c "ip link set lo up; ip address add 10.9.$host.2/24 dev own; ip link set own up; ip route add default via 10.9.$host.1"
done
HOSTS=(0 0 1 2 2)
JOB=(--job-name job --secret-file secret --peers 10.9.0.2:22000,10.9.0.2:22001,10.9.1.2:22000,10.9.2.2:22000,10.9.2.2:22001)
for rank in 0 1 2 3 4; do
    ip netns exec h${HOSTS[rank]} "$THRESH" assemble "${JOB[@]}" --rank $rank --host h${HOSTS[rank]} --state-dir state$rank -o out$rank \
        -t 1 -m 400M --pause-limit 20 --batch-size 128K --stream s 2>$rank.log &
    PIDS[rank]=$!
done
"$THRESH" submit "${JOB[@]}" --timeout 40 --stream s sample.fq &>/dev/null || finish 2 "the stream was not closed"

kill -STOP "${PIDS[@]}"
[ "$1" = control ] && LARGE= || LARGE="meta length > 1000"
nft -f - <<<"table ip t { chain c { type filter hook forward priority 0; ip saddr 10.9.0.2 $LARGE drop; ip daddr 10.9.0.2 $LARGE drop; }; }" ||
    finish 2 "cannot drop packets"
kill -CONT "${PIDS[@]}"
for rank in 2 3 4; do wait "${PIDS[rank]}" || finish 1 "BUG: $(tail -1 $rank.log)"; done
finish 0 "ok: the sound hosts have finished after $SECONDS s"
