# A job that had waited for lost reads ended with its latest fault as the reason

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** In the audit on separate hosts (known defect 36): `no progress for 40 s: lost node 6: it was silent for 2.5s`.

**Cause.** While the team changes, the job is not paused. If the limit ran out just then, only the fault was known.

**Fix.** The leader remembers the latest pause of the present trouble, and gives it before the fault. A new leader knows it
once a paused member has reported to it.

**Test.** `a_job_whose_pause_is_interrupted_by_a_fault_still_ends_with_what_it_lacks`. Without the fix the reason named only the lost node.

**Cost.** None.

**Independent check.** While a job of seven nodes waited for lost batches, node 0 was stopped or killed, or another node was stopped, 1 to 3
s before the limit. In all four runs, every node that was left named the lost batches first and the later fault after them.
