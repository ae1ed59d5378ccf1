# Tasks that ended together could leave an empty state folder

**Found by.** A developer, in one of 15 runs of `jobs_under_slurm`.

**How it showed.** The job had succeeded, and `OUT/state` was still there. Three of its tasks had ended within 2 ms.

**Cause.** One task deleted the folder's mark and gave up its lock. Another made its own lock just then, so the first could not remove the folder, and the second
did not take it for thresh's. What that one folder held was not kept, but the test below shows the race.

**Fix.** The first waits for up to two seconds while the folder holds only locks.

**Test.** `a_folder_goes_though_several_processes_try_to_remove_it_at_once`, which fails without the fix.

**Independent check.** 140 jobs of eight tasks under a real Slurm, half of them with a shared `--state-dir`, left no state folder. Neither
did 60 jobs of four peers that ran back to back in one state folder, and none failed.
