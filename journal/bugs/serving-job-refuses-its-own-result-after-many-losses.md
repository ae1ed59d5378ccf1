# A serving job that had lost most of its disks could refuse its own result

**Found by.** A developer, while running fresh seeds of the simulator.

**How it showed.** In seed 9104406, a job of files with `--serve` had four nodes. One disk was damaged, one wiped and one failing, and the fourth node published alone. All were then restarted, and that one came last.
It exited with 1, saying that its OUT holds a finished assembly. Nothing was lost, and `--force` would have made the same contigs again.

**Cause.** The two nodes without a manifest outweighed the others, and drew a new job. That could form no team until every node was heard, but by then the job was chosen, and the manifests that came last counted for nothing.
A result of another job is never replaced unasked.

**Fix.** A job that serves lookups is drawn only once its first team could be formed, as one with a stream is.

**Test.** `most_nodes_with_empty_folders_draw_no_job_that_serves_while_another_may_bring_one`, and the seed in `seeds_that_once_drew_a_second_job_pass`. Both fail without the fix.

**Cost.** None is known. The job waits for the same nodes as before, one step earlier.

**Independent check.** Under `srun`, a serving job of four tasks came back and was stopped after two and after three of its disks had been
wiped, and a new one began with a task absent. The late arrival of the only node with a manifest was not reproduced with real processes.
