# A long sync or check of the disk counted as no progress, though it advanced

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** By reading, and then with a disk that takes 24 s over one draft: the team was given up. With a sync
of some minutes the job fails.

**Cause.** Only finished tasks and frames counted. A sync is one call that shows nothing, and one task may check all
saved batches or spill much.

**Fix.** Drafts and batches are written back in pieces of about a second, each of which counts, before the sync. So does
each record that is checked, and each spill. What is left is a single call to the system that takes minutes, which
nothing can tell from one that hangs.

**Test.** `a_long_sync_that_advances_is_progress`. Without the fix `run.json` lists a fault.

**Cost.** A few more calls to the system for each sync.

**Independent check.** Syncs were slowed to between 200 and 500 kB/s, for the batches of a file, for those of a stream, and for OUT. The
jobs took up to 56 s at a pause limit of 10 s, lost no node and gave the same contigs. A single node that was so slow was left out.
