# A client that was started with its resumed job dialled the ports of the last run

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `assemble & submit`, run again after Ctrl-C, both failed: `coordination/submit-to-a-resumed-job-dials-the-old-ports`.

**Cause.** The client read the list of peers once, before the new run had replaced it.

**Fix.** It reads the list again until a node has answered.

**Test.** `a_client_that_is_started_before_its_job_is_resumed_finds_the_new_addresses`. Without the fix, the client fails at its time-out.

**Cost.** One ping before a client's first request.

**Independent check.** A client was started 0, 0.3 and 5 s before its resumed job, after SIGINT and after SIGKILL, with and without
`--state-dir`. The client and the job succeeded in all twelve cases.
