# A forged result passed the check where all can write

**Found by.** An independent tester of secrets, permissions and shared folders, a model, by reading.

**How it showed.** In a model of a mount with the fixed mode 777, a colleague replaced the contigs and their checksum in the receipt. `check` exited with 0.

**Cause.** A file counts as the user's own if it looks like one that they make now, and there all files do.

**Fix.** `check` refuses a receipt that others can write to, unless a folder above keeps them out, as it does on a desktop's own drive. A signed receipt would need a key that outlasts the job and that every host and container has.

**Test.** `the_check_vouches_for_no_result_that_all_can_write_to`.

**Cost.** `check` also refuses sound results on such a mount, until it is mounted with other modes. Jobs still publish there, but the example script for Slurm goes by `check`, and so fails.
