# A pipe could not supply its lost batches again

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `known/pipe-with-lost-batches-cannot-be-supplied-again`: the same command read the whole pipe, paused, and
exited with 75, every time.

**Cause.** The pipe is compared with the saved one before any node starts, and that used it up.

**Fix.** Its batches are kept meanwhile in a file without a name. They are sent if the job pauses before it has all reads, and
dropped otherwise.

**Test.** `a_pipe_that_is_supplied_again_restores_batches_of_which_both_copies_are_lost`. Without the fix, the command failed at
the pause limit.

**Cost.** Resuming takes room for one packed copy of the pipe until ingest is over. Without that room the job goes on as before,
and warns if it needed the copy.

**Independent check.** It [did not hold](pipe-cannot-restore-once-its-own-node-has-lost-its-disk.md) where the pipe's own node had
lost its disk. By reading, a node that rejoins a running job without its note still spools the whole pipe before it sends any, so a
slow pipe can outlast the pause limit once. The next command restores the batches under `--use-saved-pipes`.
