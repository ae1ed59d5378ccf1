# A returning node's bindings, which had never been acknowledged, refused a client that had had acknowledgements

**Found by.** A tester of the core.

**How it showed.** A client died with node 0 when only that node had synced its bindings. Another, whose reads began alike, had five batches
acknowledged by the other two. Node 0 returned, and that client was refused at batch 8, as was every later try. Nothing was lost.

**Cause.** A binding was dropped only where a later one had another digest. Those beyond all that the later team had bound were taken on. That a team
has not heard of a binding proves nothing by itself, since its disks may be old.

**Fix.** A process that has been a member in an epoch has every binding that was acknowledged in it. So has one that has since got all bindings of such a process. Only memory
holds which epochs those are. With each new binding, a member saves for each of them how many batches it knew. That limit stays true on any disk, old or damaged. A binding beyond
it is dropped if clients have asked for it in that epoch alone.

If every process that knew an epoch has ended before the next binding, no limit is saved, and a returning node's bindings are kept. They must be, since
they are then the very bytes of acknowledged ones that old disks have made the others forget. That takes a restart of all of those processes, and a job that then goes on without the node, as with `--gone`.

**Test.** `bindings_that_reached_only_a_lost_node_do_not_refuse_a_later_client`. Without the fix all 8 seeds fail. `a_limit_drops_only_what_no_other_epoch_can_have_acknowledged` and
`acknowledged_bindings_outlast_a_team_that_old_disks_have_made_forget_them` guard against dropping too much.

**Cost.** Bindings have another form on disk and between members, with a few bytes more for each earlier epoch. A job without faults sends nothing more. A team with a new process always exchanges its bindings.

**Independent check.** The first case now passes. After each of 22 random kills of one, two or all nodes under a running client, other reads
for the last acknowledged batch were refused. They were refused too after old disks had made two teams forget the batches and the only node
that knew them returned.

**What is left.** The refusal after `--gone` cannot be avoided without giving up acknowledged reads, as said above, and is among [what is not promised](../../tests/promises.md#what-is-not-promised).
