# A job with `--serve` on two hosts could fail when the second was lost

**Found by.** A tester of [the fix for a host that had missed `stop`](host-that-missed-the-stop-serves-on-alone.md), which had caused it.

**How it showed.** The second host had two nodes of three, and was lost. The first gave up for want of a leader. It did so too if
the second had most voters and fell silent. And if the first was lost, the second did not even assemble, though only its lookups would be unsafe.

**Cause.** A tie of two hosts went to the one with more members. And no group was founded while most voters were silent.

**Fix.** In a job that serves lookups, a tie goes to the first host. Groups are founded as in any other job, since it is the
rule of succession that keeps a second team from serving. The second host goes on alone too, in a team that is marked as in doubt.
That publishes, and then pauses. It takes no client for lookups until every node is heard or said to be gone.

**Test.** `a_job_that_serves_outlives_the_second_of_two_hosts`, with five layouts. Without the fix some of them find no leader.
`the_second_of_two_hosts_publishes_alone_but_serves_only_with_the_first` has the other loss.

**Changed tests.** The simulator's judge is stricter. It no longer lets the half of a serving team wait that wins the tie, nor either
of two hosts go without a leader. After a success, each node has its own time to exit, and a bound on its start.

**Cost.** A view has one more byte. Once the second host has gone on alone, its lookups wait for all nodes of the first, and not only for a majority.

**Independent check.** The second host published alone and took no new client, also after its nodes were restarted, and it answered once the
network was mended or `--gone` was given. If it shares OUT and wakes after the job has been stopped, it now publishes again, leaves a
`.serving-*` file and exits with 75. By reading, the simulator's judge only excuses less than before.
