# One host's disk that turned read-only failed the whole job

**Found by.** A tester of the core.

**How it showed.** An ext4 met a damaged inode, and the kernel made it read-only. If it held that host's OUT, or its state from the start, all three hosts failed. With an I/O error instead, they succeeded.

**Cause.** Two places knew a failing disk, each by the same two errors.

**Fix.** One function serves both. It also knows a filesystem that is read-only, disconnected, shut down or corrupt.

**Test.** `a_host_whose_out_turns_read_only_is_left_out`, and a case of `a_host_whose_disk_is_full_or_fails_from_the_start_supplies_its_reads`.

**Cost.** Nothing tells a disk that has turned read-only from one that was mounted so. If that is a mistake on all of three or more hosts of `--peers`, the job names it, but now fails only at
the pause limit, and with 75. So does one whose shared OUT turns read-only.

**Independent check.** The three original cases on a real ext4 passed, and so did a node that was restarted on a read-only disk. A state
folder that is read-only on all hosts now fails only at the pause limit, with 75, and no longer at once with 1, which was reported.
