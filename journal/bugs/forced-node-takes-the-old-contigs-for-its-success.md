# A forced node exited with 0 and the contigs of the old reads

**Found by.** A tester of the operator's tools.

**How it showed.** A job of `--peers` had kept its state, and a file was then edited so that it kept its size and both ends.
All hosts were run again with `--force`, and node 0 was paused. The others failed, since the file had changed. Node 0 woke
up, and reported the old contigs in its OUT as the job's. Without any pause, the forced commands failed every time, though
the guide advises them.

**Cause.** The leader started afresh only for a file with another size or other ends, so it resumed the old job. That gives
the assembly the old id, and a node without a leader took any result with that id for news of success.

**Fix.** The result that `--force` has given up is never such news. And if every host has `--force` and names the files that
it began with, a file with another stamp starts a job without streams afresh, as it does on one machine.

**Test.** `a_node_that_has_missed_a_failure_does_not_take_the_assembly_that_it_was_to_replace_for_a_success` and
`force_on_every_host_starts_afresh_after_an_edit_that_keeps_the_size_and_the_ends`. Without the fix, node 0 exited with 0 in
the first, and the job was refused in the second.

**Cost.** A forced job of `--peers` loses its work if a file has only been touched. A node that misses the end of a forced
job which repeats the old result from kept state now fails, since its OUT cannot tell it which result it holds.

**Independent check.** The script that showed the bug holds. After an edit that kept the size and the ends, `--force` on all hosts gave the
reference's new contigs and set the old batches aside. Moved back, those gave the old contigs again.
