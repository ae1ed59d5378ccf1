# The times of the faults in `run.json` could go backwards

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** In the independent audit (known defect 49).

**Cause.** A leader gave each fault the age of its own process, which may have been started long after the job.

**Fix.** A leader sets its clock forward to the latest fault on record. The times are then in order. They leave out any time between
that fault and the start of a later leader's process.

**Test.** `a_leader_that_has_started_late_records_its_faults_after_the_earlier_ones`. Without the fix the times were 30 s and 2 s.

**Cost.** None.

**Independent check.** The times were in order in two jobs in which every node was restarted at least twice.
