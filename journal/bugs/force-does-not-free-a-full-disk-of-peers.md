# `--force` no longer freed a peer's disk that the last job filled

**Found by.** An independent tester of mounts and links, a model. It came of [letting such a peer join by the secret on it](sick-disk-fails-a-peers-job-whose-host-has-a-pipe.md).

**How it showed.** All nodes exited with 1 for want of room, however often the command was run.

**Cause.** A node that goes without its folder deletes no earlier job before it has succeeded.

**Fix.** Under `--force` and beside an earlier job, a node without `--secret-file` starts as it did before.

**Test.** `force_frees_the_disk_of_peers_that_their_last_job_fills`.

**Cost.** Such a node fails if that makes no room. With `--secret-file`, the earlier job's folder has to be removed by hand, as ever.
