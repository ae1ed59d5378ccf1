# `--force` cleared away the state of a running job of an older build

**Found by.** A tester of the operator's tools.

**How it showed.** A job of 9a3407d was waiting for its stream. A forced command of the new build removed its folders and its secret,
and it failed with 75. No batch was lost.

**Cause.** [An earlier fix](second-host-on-nfs-deletes-a-running-jobs-reads.md) moved the locks from folders to files, so the builds did not
see each other's.

**Fix.** A node's folder of another build is not moved while the folder itself is locked. The old build still cannot see the new locks.

**Test.** `the_state_of_another_build_is_not_read` holds that lock. Without the fix the forced command succeeds.

**Independent check.** A forced command was refused beside a running job of the real older build, whose folders stayed.
