# Peers that were killed as they ended asked for a retry that could not work

**Found by.** A tester of faults on the first release.

**How it showed.** Eight peers were killed once the first had exited with 0, and all were run again. Those that had ended were refused, since OUT held a result and they had no state. The rest waited for just those,
said "start them", and exited with 75, at every retry. The contigs were right.

**Cause.** A node that finds its job's result and no leader already exited with 1. But enough nodes were left here to elect one, and a leader took any wait for absent nodes for a passing fault.

**Fix.** If a node has found its job's result in OUT and the job cannot be taken up, the wait ends with 1, and the message says to ask `thresh check`. The nodes do not succeed by themselves, since the absent ones may name the next sample's reads by now.

A node whose OUT then passes `thresh check` for its command gives up its folder, if its reads can be read again. The next try is refused at once, as on the hosts that had ended.

**What remains.** They first wait for `--pause-limit`, and exit with 1. That cannot be mended. In one history the absent hosts have seen the job end. In the other they are late with the next sample's reads under the same name,
and a success would pass the last sample's result off as that one's. The nodes that answer see the same in both. A stream's reads stay, and so does the folder of a host whose own OUT lacks the result.

**Test.** `peers_that_were_killed_as_they_ended_ask_for_no_retry`, and `nor_do_they_keep_reads_that_can_be_read_again`.

Tasks of `srun` have the like. If they are killed as they clear their state away, those that had finished with that are refused with 1 when they are run again, and the others succeed. With the state in memory, that took three runs of four, in `714e4fe5` too.
