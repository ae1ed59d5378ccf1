# The workflow forgot a refusal after `--forcerun`

**Found by.** An independent tester of the workflow under Slurm, a model.

**How it showed.** After an upgrade, `--forcerun count` refused a sample with cut mates. The next run merged its old table again, and exited with 0.

**Cause.** A refusal was dropped whenever the folder had a result of the present reads and options. That is right only if it was of others.

**Fix.** A refusal of a result's own reads and options names that result, which then does not count as done.

**Test.** `test_a_result_is_not_used_once_its_own_reads_have_been_refused`.

**Cost.** If the reads are archived after such a refusal, the result is used only once `refused.txt` is deleted, as that file says.
