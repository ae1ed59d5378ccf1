# A job succeeded with parts that were only on hosts which it knew to have left

**Found by.** An independent tester with a record of clients, a model.

**How it showed.** The two holders of a part got SIGTERM just as the manifest appeared. The job formed a team to take over their reads, counted their parts, and succeeded. The others deleted the reads.

**Cause.** The last look at the results counted what any member saw. And under `--parts` every member sees the manifest, so the word of any one ended the job, even after the leader had dropped the holders.

**Fix.** The leader takes no word of success from a team that has a leaving member, if the job has parts or a stream. The next team looks again, and makes what is missing. Under `--parts` the team must also be whole.

My first fix, in `aa184cc7`, had leaving members overlook what an earlier team had left on them. A tester of that fix, a model, showed that the team in which they hand over may itself publish on them, and that whole results of a stream have the same flaw.

**Test.** `parts_on_hosts_that_leave_as_the_job_ends_are_made_again` and `the_results_of_a_stream_are_not_left_on_hosts_that_leave`.

**Cost.** A loss in the last moment of a job with `--parts`, or a SIGTERM in that of a stream job, takes one more epoch.
