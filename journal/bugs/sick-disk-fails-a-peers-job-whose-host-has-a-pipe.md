# A state disk that was sick from the start failed a job of `--peers` if that host had a pipe

**Found by.** A developer, while going through what was left of [an earlier fix](sick-disk-at-the-start-fails-a-peers-job.md).

**How it showed.** That node exited with 75 at once, and the others at their pause limit. So they did in a job of two nodes.

**Cause.** A new job needs every node, and such a node did not join without its folder, since a pipe is compared with notes there. With two nodes, one sound disk cannot hold two copies.

**Fix.** It treats its pipe as a node does that has lost its folder: a job that has closed that stream waits until the pipe has been compared. One of two nodes joins too, and the other then assembles shared files alone.

Without `--secret-file`, the secret is on that disk. One that is only full or read-only still gives it, and the node now joins by that: `a_peer_whose_disk_is_full_joins_by_the_secret_that_is_on_it`.

It does not [under `--force` beside an earlier job](force-does-not-free-a-full-disk-of-peers.md).

The check for room still asked for two copies of a job of two beside a full disk, and for three of three. It now counts only the disks that have any room: `a_job_of_two_is_not_refused_for_one_full_disk`.

**What no fix can do.** One sound disk cannot hold two copies of reads that only the sick host has: [a script](../../tests/known/hosts/full-disk-fails-a-job-of-two-whose-host-has-a-file.py) is expected to fail. A process that cannot read the secret looks to the others like any stranger, whom they must keep out.

**Test.** `a_node_whose_disk_is_sick_from_the_start_supplies_its_pipe`, `a_pipe_is_compared_with_its_saved_reads_though_its_disk_is_sick` and
`one_of_two_nodes_assembles_shared_files_if_the_others_disk_is_sick_from_the_start` all fail without the fix.

**Cost.** If the disk hangs, a pipe that has to be compared is spooled in `TMPDIR`. A job of two with a stream, or with a file that only the sick host has, now exits with 75 only at its pause limit.
