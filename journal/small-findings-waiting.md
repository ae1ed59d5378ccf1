# Small findings: waiting, slow disks and limits

| Finding | Outcome |
|---|---|
| A task that spins for ever is never timed out | [Fixed](bugs/task-that-spins-is-never-timed-out.md) |
| A slow sync or a long step fails a sound job | [Fixed](bugs/slow-sync-that-advances-fails-the-job.md), except for a single call that outlasts the limit, which nothing can tell from one that hangs |
| Spills are written by the threads that serve links | [Fixed](bugs/stalled-spills-silence-a-node.md) |
| A reader cannot be interrupted while the serial decoder catches up | [Fixed](bugs/rereading-cannot-be-interrupted.md) |
| Under `--peers`, a state disk that is sick at the start fails the job | [Fixed](bugs/sick-disk-at-the-start-fails-a-peers-job.md), except for a node with a pipe or without `--secret-file` |
| More files than descriptors fail the job | [Fixed](bugs/more-files-than-descriptors-fail-the-job.md) |
| `query` waits for counting only until `--timeout` | [Fixed](bugs/query-gives-up-while-the-job-counts.md) |
| The check for disk under `--peers` is lenient, and `plan` is low on disk | [Fixed](bugs/disk-for-a-job-is-underestimated.md) |
| Clients and followers each had their own way to leave out the time for which they were stopped | No bug. Both now use `Stopwatch` |
| The test of a file that loses its permissions no longer changed them in mid-read | The old test is back under its name, with its limits. The newer one stays as `so_does_a_file_that_loses_its_permissions_between_two_epochs` |
