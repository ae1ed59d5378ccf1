# After a run on other hosts, a restored OUT overwrote the closings in the backups

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** OUT was rolled back to before a stream was closed, and the job ran once on hosts without backups. Back on its first hosts, that stream was open again, even in the backups.

**Cause.** Of a node's two manifests, the one with the later epoch was kept whole.

**Fix.** It gets the closings of the other too.

**Test.** `so_it_does_if_other_hosts_have_run_the_job_since`.

**Cost.** None.
