# `--force` deleted the acknowledged batches of another command

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `files/force-discards-another-jobs-acknowledged-reads`: a job with another OUT and other reads, and
the same `--state-dir`, deleted them without a word.

**Cause.** Starting afresh deleted every folder with the job's mark, whatever it held.

**Fix.** One function, `discard::clear_away`, now deletes a node's folder. Unless its job has published, it does so only
if the manifest shows that every source is a file that is still there, unchanged. Otherwise it sets the folder aside and
says where. If the two commands differ in OUT or in the names of their reads, the old command finds its folders again.
If they do not, the command now means other reads, so the user has to move the folders back. The state of another build
is set aside too.

**Test.** `a_job_whose_place_force_has_given_to_other_reads_comes_back_with_its_command`,
`the_reads_of_a_pipe_that_force_reads_anew_are_set_aside_until_the_user_moves_them_back` and
`force_deletes_the_batches_of_files_only_if_those_are_still_there`. Without the fix the reads are gone in each.

**Cost.** Disk: what is set aside stays until the user removes it. That happens whenever `--force` meets the state of a
pipe or of a changed file. Under `--peers`, a file that only another host has counts as gone.

**Independent check.** The reviewers' script holds. Under `srun` the old command
[did not find its folders again](force-under-srun-strands-the-reads-of-a-file-that-is-gone.md), which is fixed.
