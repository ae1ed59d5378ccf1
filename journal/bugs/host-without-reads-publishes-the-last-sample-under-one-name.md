# A host without reads published the last sample if two had one name (open in part)

**Found by.** An independent tester of the documented limits, a model. The checker of jobs flagged it in 6 of 400 schedules.

**How it showed.** Hosts looped over samples with one `--job-name`. One that named no reads went on to the next sample before it had joined the first. It published the first sample in the next one's OUT, and all exited with 0. One with a lane of its own added that to the first sample.

**Cause.** A node was held only against what the job had recorded for its rank, which was nothing.

**Fix.** [Nodes must agree in `--run-id`](one-peer-without-keep-state-deletes-all-kept-reads.md). Without one, a node that shares no input with the others is refused if its OUT differs in exactly one name on which two or more other hosts agree. A loop over samples gives just that.
It [refused two sound nodes](sound-peer-is-refused-for-its-out.md) at first.

| Other option | Why not |
|---|---|
| A node without reads and with an OUT of its own does not publish | The results would not be where the manual says, and that node would still exit with 0 |
| Refuse every such node | That ends jobs on hosts that share nothing |
| Note in the user's home which names a host has used | The host that is ahead may never have begun the first sample |

**Test.** `a_host_that_is_a_sample_ahead_neither_publishes_the_last_nor_adds_its_reads`, and for sound jobs `a_host_may_collect_the_results_in_a_folder_of_its_own`.

**Cost.** The rule goes by appearances. A sound job with `/mnt/local/out` on one host and `/mnt/shared/out` on all others is refused too, and needs a `--run-id`.

**What no fix can do.** In a sound job of two hosts, one names the reads with `-o local/a`, and the other collects the results with `-o local/b`. In the other history, the second host means the next sample. The commands,
the disks and the messages are the same, and it must publish in the first and must not in the second. A client that is given only the name likewise sends the same bytes whichever sample it means.
[The script](../../tests/known/hosts/host-without-reads-publishes-the-last-sample-under-one-name.py) is expected to fail.
