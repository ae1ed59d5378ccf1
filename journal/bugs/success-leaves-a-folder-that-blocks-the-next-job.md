# A job that succeeded could leave a folder that blocked the next job

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** About one small job of seven peers in twenty, on a busy machine, left `node-N/manifest-1` without the
folder's mark. The next command took that folder for the user's and was refused, even under `--force`
(`histories/success-leaves-a-folder-that-blocks-the-next-job`). It also failed
`no_sequence_of_commands_harms_a_file_or_reports_a_false_success` in one of five full test runs.

**Cause.** A write of the manifest runs on a thread of its own, which outlives the node's work. It could make its file
after the clean-up had listed the folder. Any other late thread could have done the same with a checkpoint.

**Fix.** A node closes its `NodeFiles` before it gives up the lock of its folder. Closing waits for files that are being
made, and refuses all later ones, whoever asks.

**Test.** `a_write_that_outlasts_a_success_leaves_no_folder`, whose nodes have a thread that makes the manifest's file
again and again. Without the fix, a node's folder was left.

**Cost.** A node whose disk hangs in making a file exits up to 5 s later.

**Independent check.** On a busy machine, the reviewers' case ran 74 jobs, and none left anything. The fix was read, and
nothing was found.
