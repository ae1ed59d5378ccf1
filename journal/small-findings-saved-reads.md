# Small findings about saved reads

| Finding | Verdict |
|---|---|
| A resume with another `--batch-size` is told that a file has changed | [Fixed](bugs/changed-file-asks-for-a-retry-that-cannot-work.md) |
| A file that changes while it is read ends the job with 75, though a resume is refused | [Fixed](bugs/changed-file-asks-for-a-retry-that-cannot-work.md) |
| A node that rejoins spools a whole pipe before it sends any | [Fixed](bugs/slow-pipe-outlasts-the-pause-of-its-job.md) |
| `ip_nonlocal_bind` defeats the check for two hosts of one name | [Fixed](bugs/machine-that-may-bind-any-address-takes-all-peers-for-its-own.md) |
| `Close` is not fenced by the epoch of its `PrepareClose` | No bug. It is sent only once every member has synced the list in one epoch, or if the stream is closed already. The list binds every batch and the end, and each later team has a member of that one, so none can acknowledge what the closing leaves out. `a_closing_that_the_members_have_checked_keeps_other_reads_out_before_the_leader_has_it` holds it back in just that way |
| The test of deleted files can race with the patrol | It could, though the node did right. [The test is replaced](bugs/emptied-folder-gets-its-batches-back-but-not-its-job.md) |
| Faults in the clearing under `--peers` and `srun` were swept only by hand | They are now tests, in `saved_reads/sweeps.rs`, and found nothing. Both nodes meet an error or a power cut at each call while they set a job aside, clear their own away, and bring the first back |
| A node that read a pipe misses the end of its job, and then refuses the pipe of the next job of that name | [Fixed](bugs/node-with-an-old-note-of-a-pipe-blocks-the-next-job.md) |
| No sweep covered the clearing of a job that has a stream of its own | Three more tests in `saved_reads/sweeps.rs` do, for a local job, `--peers` and `srun`, and found nothing. At each call there is an error, or a kill that also empties every file that was never synced. A whole result or every batch must be left, and the same command must not harm that result. All three fail if the drafts of results are not synced. Lost or reordered deletions are not modelled; another test traces their syncs |
| A local job found no contigs as soon as its stream was closed, and `submit` got no answer to the closing | Seen once, with several times more work than cores, and not reproduced with slow syncs. The likely cause is that the launcher kills its nodes at the first outcome, while that answer is on its way. The client failed at its time-out, and said that the job had ended. The reads were saved. The launcher [now waits for that answer](bugs/stop-of-a-local-job-goes-unanswered.md) |
