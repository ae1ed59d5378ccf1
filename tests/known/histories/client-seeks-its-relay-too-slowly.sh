#!/bin/bash
# A firewall lets a client reach only node 5 of a sound job of seven. `status` should go through that node, but says that
# the job has no leader. It needs nft, and the network namespace that tests/known/run gives it.
source "$(dirname "$0")/lib.sh"
peers 7
for rank in {0..6}; do node "$rank" out -k 31 --unitigs --stream s; done
await 30 has_team 7 || finish 2 "no team"
nft "add table ip cut; add chain ip cut out { type filter hook output priority 0; }
     add rule ip cut out meta skgid 777 tcp dport != $((PORT + 5)) drop" || finish 2 "no firewall"
python3 -c 'import os, sys; os.setgid(777); os.execv(sys.argv[1], sys.argv[1:])' \
    "$THRESH" status "${JOB[@]}" > /dev/null 2> client.log && finish 0 "status has succeeded"
has_team 7 || finish 2 "the job is not sound"
finish 1 "status has failed, with all nodes at work: $(tail -1 client.log)"
