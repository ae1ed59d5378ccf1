# One bad sector in a header stopped a job that was resumed with an open stream (open for several)

**Found by.** A tester of [the fix](later-epoch-of-a-minority-hides-an-unread-folder.md), which had caused it.

**How it showed.** The first of two nodes was restarted with a bad sector while a stream was open. The job waited for that disk.

**Cause.** The node that had run on was not most of the team. But it knew all that had been acknowledged, since no node acknowledges alone.

**Fix, in part.** Nobody waits if all nodes but one have run on.

And a record's [parity](../parity.md) makes up for any one sector, so that hides nothing.

If several are bad and most nodes have been restarted, the job still waits. That is the cost of the earlier fix: they may hide the only binding of an acknowledged batch, and it cannot be known
whether the other disks are old. The pause says how to give the folder up. Going on in that case [was tried](later-epoch-of-a-minority-hides-an-unread-folder.md), and lost acknowledged reads.

**What no fix can do.** In one history the sectors hide nothing that the other disks lack. In the other, those are old, and the sectors hide the only binding of a later batch. All bytes that can be read are the same.
The first job should go on, and the second must not. [The script](../../tests/known/hosts/bad-sector-in-a-header-stops-a-resumed-job.py) is expected to fail.

**Test.** `a_bad_sector_in_a_header_does_not_stop_a_job_with_an_open_stream`, and `one_of_two_nodes_that_cannot_read_its_batches_is_not_awaited_if_the_other_has_run_on`, which pauses without the fix.
`unread_batches_are_awaited_beside_two_old_disks_and_without_any_manifest` shows the wait that is left. It must pass, since the job cannot tell its old disks from sound ones.

**Independent check.** The job of two nodes now finishes with the right contigs. One of three that were all restarted finishes too once the
sector can be read. A second node that had itself only just come back blank was not tried.
