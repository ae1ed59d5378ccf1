# A small first host failed a job of HiFi reads, and the failure asked for a retry

**Found by.** An independent tester of sizes, a model.

**How it showed.** Two hosts had 600M, and one had 64M. The job succeeded unless the small one was first in `--peers`. It then exited with 75 after its overlaps, and again at each retry.

**Cause.** The reduced graph went to rank 0. A stage had only one way to end a job, which meant that the same command might succeed.

**Fix.** What one node must hold goes to `Team::roomiest`. `Context::refuse` ends a job with 1, and the message says that the nodes of a command share its memory. The limit on the number of reads takes that way too.
A tester of this fix, a model, crashed the one large host, and the rest exited with 1 though a retry worked. So a team that lacks any node still gives 75.

**Test.** `the_graph_of_hifi_reads_goes_to_the_host_with_most_room_and_is_refused_if_none_has_enough`.

**Cost.** None: the pools' sizes are gathered when a team forms.

**Still open.** If no node has room, the job learns that only after its overlaps. Those are saved, so it resumes from there with more memory. [The plan's estimate](plan-names-too-little-memory.md) could refuse it once the seeds are counted,
but it is up to a third too high, and needs the depth of one haplotype.
