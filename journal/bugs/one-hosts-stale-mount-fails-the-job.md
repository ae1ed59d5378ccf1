# One node's I/O error while publishing ended the whole job

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** A stale mount of OUT on one host failed every attempt (`disks/one-hosts-stale-mount-fails-the-job`).
One failed read of a spill was reported as "cannot write in OUT" (`disks/spill-error-while-publishing-fails-the-job`).

**Cause.** Every local error in writing the results was blamed on OUT, and every trouble with OUT was taken to be that
of all hosts.

**Fix.** Only errors of calls to OUT are blamed on it. `EIO` and `ESTALE` leave the node out, if the team spans hosts.

**Test.** `a_host_whose_mount_of_out_is_stale_is_left_out`. Without the fix all nodes exited with 75.
`a_spill_that_cannot_be_read_while_the_results_are_written_is_not_blamed_on_out` failed with "cannot write in" when such an
error was blamed on OUT again.

**Cost.** If a shared OUT gives such errors to all hosts, the job fails later than it did.

**Independent check.** Both scripts hold, and their jobs finish. The test of the spill was added in this check.
