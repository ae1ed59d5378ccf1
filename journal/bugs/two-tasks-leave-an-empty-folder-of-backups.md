# Two tasks that ended together left an empty folder of backups

**Found by.** The test `jobs_under_slurm`, once, on a machine with a load of over 100.

**How it showed.** After a stream job had succeeded, one host's scratch space still had the folder of its backups, with nothing in it but its mark.

**Cause.** It was read from the code, which `714e4fe5` has too. A task gave up its lock on the folder before it removed its backup. So another could get the folder to itself, see that backup, and leave the folder.
The first then found the folder locked, and left it too.

**Fix.** A task holds its shared lock on the folder until its backup is gone.

**Test.** `a_requeued_job_reads_its_files_again_if_its_folders_are_wiped`, which meets that moment only by chance. No test aims at it.

**Cost.** None.
