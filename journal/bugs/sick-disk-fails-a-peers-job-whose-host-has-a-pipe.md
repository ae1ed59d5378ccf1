# A state disk that is sick from the start still fails a job of `--peers` if that host has a pipe (open)

**Found by.** A developer, while going through what was left of [an earlier fix](sick-disk-at-the-start-fails-a-peers-job.md).

**How it showed.** That node exits with 75 at once, and the others at their pause limit. By reading, so it is without `--secret-file`, or in a job of two nodes. Another `--state-dir` on that host mends it.

**Cause.** A new job needs every node, and such a node cannot join without its folder. A pipe is compared with notes there, and without `--secret-file` the secret is there too.
With two nodes, one sound disk cannot hold two copies.

**Why it is open.** A node without notes would have to learn from the others whether its pipe has been saved before. Joining without a folder [has](diskless-node-leaves-the-manifest-of-a-finished-job.md) [twice](nodes-without-their-folders-vouch-for-a-stream.md) brought a wrong answer, so this was not tried.

**Test.** [The script](../../tests/known/histories/sick-disk-fails-a-peers-job-whose-host-has-a-pipe.sh) is expected to fail.
