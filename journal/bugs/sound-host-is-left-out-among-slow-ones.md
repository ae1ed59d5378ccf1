# A sound host was left out for its links to slow ones

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Seed 939140 of the evaluations (known defect 19), in which seven of twelve hosts had a slow network.
Fresh seeds showed two more ways. In 10200839 with pairs, the sound end of a link to a lossy host was left out, though three
nodes had complained of the lossy one. And where all disks were slow, a host ran up a debt by waiting for its partners' disks.

**Cause.** A link counts against the end whose links are the slower in all, and the head of a row has the most links. The
choice between the ends of a broken link counted only earlier complaints. A partner's disk excused a link fully only if it was always busy.

**Fix.** A host whose heartbeats are on time is not blamed for its links while its slowest leads to a host whose heartbeats are
late. The present complaints count too. A disk that is busy for half of the time is a full excuse. And a host's links together
cost at most three times what the busiest does, since 15 pings that wait behind one batch had been added up.

**Test.** `no_sound_host_is_left_out_while_most_have_a_slow_network`. Without the fix it left out a sound host in 2 of 60
seeds, one of which is among its own. The other rules have `the_end_of_a_broken_link_that_others_complain_of_too_is_left_out` and
`links_that_wait_for_slow_disks_or_behind_one_batch_cost_no_host`.

**Cost.** None.

If a single link is broken and nothing else has failed, its ends look alike, and either may be left out.

**Independent check.** Nine jobs ran on 6 to 12 hosts in network namespaces, of which one to seven had links of 1 to 4 Mbit/s or lost 15% to
20% of their packets. No sound host was left out, a single sick one was left out within 7 s, and all jobs gave the reference's contigs.
