# A full disk under another rank let other reads in

**Found by.** A tester of [the fix](full-disk-without-bindings-stops-a-resumed-job.md), which had caused it.

**How it showed.** Of the two holders of acknowledged batches, one had lost its disk, the other's was full, and they had swapped their ranks. Other reads were assembled, with exit 0.

**Cause.** A node whose disk was sick did not look beside its own folder. It had been awaited only because it called its folder out of reach.

**Fix.** It looks there as any other node does.

**Test.** `a_folder_of_another_rank_is_awaited_on_a_full_disk_too`, in which the job does not pause without the fix.

**Independent check.** The original case now pauses and names the folder, and takes no other reads. With the ranks unchanged, other reads
are refused.
