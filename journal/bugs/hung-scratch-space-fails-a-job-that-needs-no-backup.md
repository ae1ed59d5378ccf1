# A backup can fail a job that would do without it (open in part)

**Found by.** An independent tester of the backups, a model.

**How it showed.** A stream job of `srun` failed if its scratch space hung, or had room for the backup or the spills but not for both. `4d8eec97` saved the reads there, and needed that space too.

**Cause.** A backup is written within the calls to the node's own disk, and was given up only after an error of its own.

**Fix.** One that is not needed takes at most half of the free room. For a hang, its calls would need a thread of their own and a limit, which was not tried.

**Test.** None in the project.

**Cost.** A stream that outgrows half of the scratch space has no backup, and the log says so.
