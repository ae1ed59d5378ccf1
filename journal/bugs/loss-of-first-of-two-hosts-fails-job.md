# The loss of the first of two hosts failed a job that had only files

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `known/loss-of-first-of-two-hosts-fails-job`. The second host had every read, and still found no leader. So it was with either of two nodes.

**Cause.** Founding a group took a majority, and the first host won the tie. A team needed two nodes.

**Fix.** A running job with only files founds a group without any one host, since both sides of a partition would give the same bytes. If that
host is silent, it first gets 30 s, or a third of `--pause-limit` if that is less. The last node of such a job goes on alone, and `run.json` then
says that it kept one copy.

**Test.** `a_job_with_only_files_outlives_the_first_of_two_hosts`. Without the fix it had not ended after 60 s, and was stopped.

**Cost.** Two hosts that are parted for that long both finish the job. A job with a stream or a pipe waits for the first of two hosts
[until all of its reads are in](stream-job-pauses-without-the-first-of-two-hosts.md).

**Independent check.** It had brought a wrong answer under `--serve`, where [one side served on after `stop`](host-that-missed-the-stop-serves-on-alone.md). Such a job now waits for the first
host again. Jobs without `--serve` were not tried again.

**A later check.** In three jobs of two nodes with only files, the first was stopped while it wrote the results. The second finished alone
each time, with the right contigs.
