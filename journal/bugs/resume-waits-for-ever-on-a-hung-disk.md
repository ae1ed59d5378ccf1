# A resume waited for ever if reading the saved batches hung on all nodes

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** A local job with `--pause-limit 10` was still waiting after 90 s, without a warning
(`disks/resume-waits-for-ever-on-a-hung-disk`).

**Cause.** A node read every saved batch with no time limit, and the launcher has none of its own.

**Fix.** The check counts its records. A node whose check stands still for the pause limit names its folder and exits
with 75. The launcher does not restart a node that has given up so, and fails once none is left.

**Test.** `nodes_whose_checks_of_their_batches_hang_give_up`. Without the fix no node exits.

**Cost.** A local node that exits with 75 for want of room at its start is no longer restarted either.

**Independent check.** With the check hung on one node of three, the job gave the same contigs without it. With two hung, or with reads of
checkpoints or syncs of batches hung on all, it ended with 75 within 42 s at a pause limit of 10 s.
