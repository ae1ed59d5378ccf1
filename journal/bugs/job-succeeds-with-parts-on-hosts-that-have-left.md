# A job succeeded with parts that were only on hosts which it knew to have left

**Found by.** An independent tester with a record of clients, a model.

**How it showed.** The two holders of a part got SIGTERM just as the manifest appeared. The job formed a team to take over their reads, counted their parts, and succeeded. The others deleted the reads.

**Cause.** The last look at the results counted what any member saw. And under `--parts` every member sees the manifest, so the word of any one ended the job, even after the leader had dropped the holders.

**Fix.** A team knows which of its members are leaving. What an earlier team has left on those counts as missing, so the results are made again. Under `--parts`, a member's word ends the job only while its team is whole.

**Test.** `parts_on_hosts_that_leave_as_the_job_ends_are_made_again`.

**Cost.** A loss in the last moment of a job with `--parts` takes one more epoch.
