# A command that was run again straight after exit 75 could meet the failing job, and exit with 75 again

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Item 37 of the reviewers' `known`.

**Cause.** The voters stay for a moment to tell others of the end, and told the new process too. Only after a success was it made to wait for the next group.

**Fix.** Under `--peers`, a process that replaces one of the run waits after a failure too.

**Test.** `a_command_that_is_run_again_at_once_is_not_given_the_failure_of_its_last_run`. Without the fix, the leader takes its heartbeat.

**Cost.** A node that is restarted alone at the very moment of a failure waits for `--pause-limit` before it fails.

**Independent check.** Three nodes were each run again the moment that they exited, once after exit 75 for want of a client and once after
`stop`. Both times the job resumed and gave the right contigs.
