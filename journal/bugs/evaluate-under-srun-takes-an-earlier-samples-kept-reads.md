# Under srun, `evaluate` judged an assembly by an earlier sample's kept reads

**Found by.** A tester of the operator's tools.

**How it showed.** Two samples without names were staged at one path, or sent to one stream's name, and kept in a `--state-dir` on each host's own disk. They ran on different hosts.
The evaluation of the second took up the job of the first, gave a QV of 3.9 in place of 99, and deleted the first's reads. `check` passed.

**Cause.** A task took the first kept folder whose reads had the same names, and the choice of whichever task drew up the list of peers bound all. A new job set aside only the folder of each task's own number.

**Fix.** If an evaluated assembly lies in the OUT of a job with the same name and the same names of reads, only the job that has made it is taken up. The id of the result shows that.
If no task finds that job, though its record is there and its reads are needed, the command is refused and names the hosts. In any other case each task [tells the others](kept-reads-under-srun-are-lost-to-one-killed-task.md) of all kept jobs that it sees, and several are refused if
their reads are needed. A new job sets aside every kept folder with the same names of reads on its hosts.

A copy of the contigs says nothing of its job. If its hosts have just one kept job with those names, that is taken, as it is on one machine.

**Test.** `each_sample_that_was_staged_at_one_path_is_judged_by_its_own_kept_reads`, `an_earlier_samples_kept_reads_do_not_stand_in_for_those_of_one_that_has_kept_none` and
`a_kept_stream_is_evaluated_with_one_new_host_and_not_on_the_hosts_of_another_sample`. Each fails without the fix.

**Cost.** An assembly in its OUT is no longer judged by the kept reads of a separate job, unless that [has read the very same files](reads-kept-by-an-evaluation-serve-no-second-one.md). Those are read again, and if they are gone, a copy of the contigs has to be named.

**Independent check.** With links, an empty file, parts, unitigs, a stream beside a file, and three samples on overlapping hosts, each
assembly was judged by its own reads or refused. But `evaluate --force` into an OUT whose earlier evaluation had kept its state still took
the earlier sample's reads, also without `srun`, and `check` passed. And `assemble --force` with its file gone, on the hosts of an earlier
sample, still replaced a finished assembly with that sample's contigs.
