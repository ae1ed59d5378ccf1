# A backup could fail a job that would do without it

**Found by.** An independent tester of the backups, a model.

**How it showed.** A stream job of `srun` failed if its scratch space hung, or had room for the backup or the spills but not for both. `4d8eec97` saved the reads there, and needed that space too.

**Cause.** A backup is written within the calls to the node's own disk, and was given up only after an error of its own.

**Fix.** Every call to scratch space that the job can do without runs on a thread of its own. After a quarter of the pause limit, the task leaves that disk alone for good. The earlier batches of a backup then look deleted to the store.
A backup takes at most half of the free room, and spills that find the rest full go to `OUT/state`. To delete the backup for their sake would have cost its safety, and would not free the backups of the host's other tasks.

**Test.** Those in `ownership/tasks/sick_scratch.rs`.

**Cost.** A thread and a copy for each megabyte of a backup. A stream that outgrows half of the scratch space has no backup, and the log says so. A task that has to spill to a disk that hangs is still lost,
and the system may not let a process end while one of its calls hangs. The example script ends such a step.
