# Large, edited contigs of an old assembly stayed in another host's OUT

**Found by.** The audit of what clients sent and got back.

**How it showed.** A `contigs.fa` of 18 MB was edited to the same length, and `chmod` then touched its receipt. A forced
job of `--peers` published on another host. This one exited with 0 and no warning, and its OUT held only the old
contigs (`histories/large-edited-contigs-stay-on-another-host`).

**Cause.** The check at the start [takes a large file for unchanged](every-node-reads-a-large-assembly-through.md) if
its receipt has changed later. The swap reads it through, sees that it is the user's now, and leaves it. Only publishers
then refused, and [under `--parts`](parts-leave-large-edited-contigs-beside-them.md) only for the contigs.

**Fix.** Every node that is to change an output folder asks about the names of all large results before anything is
published. They are the names that the check at the start asks about. Removing an old assembly fails too if a file would
stay under one of them, which covers a node that was not in the team.

**Test.** `large_contigs_that_have_been_edited_do_not_stay_on_another_host_of_a_job_that_succeeds`, in which the nodes
exited with 0 without the fix, and `an_old_assembly_is_not_removed_from_around_a_result_that_has_been_edited`.

**Cost.** A host that only removes an old assembly reads its large files twice, and not once. The refusal comes at the end
of the job, whose state is kept.

**Independent check.** The script that showed the bug holds: the node fails and names the edited file. No further case was
tried.
