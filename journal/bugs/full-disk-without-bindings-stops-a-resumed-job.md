# One full disk without bindings stopped a resumed job with an open stream

**Found by.** A tester of [the fix](old-disk-and-unreadable-disk-let-other-reads-in.md), which had caused it.

**How it showed.** One of three state disks had been full from the first start. The resumed job waited for it, as if it could not be read.

**Cause.** A node that could not write, and had no bindings, told the leader that its folder was out of reach. That had been harmless while it took two such nodes to stop a job.

**Fix.** It says so only if it has neither read its folder nor seen that there is none. At first it looked only on a full disk. A tester found that a read-only one without a folder still stopped the job, so it now looks on any that does not hang.

**Test.** `a_disk_that_has_always_been_full_or_read_only_is_not_awaited`, which pauses without the fix.

**Independent check.** The original case now finishes with the right contigs, but a disk that is read-only and empty from the start still
stops the resumed job. The fix also lets a full disk pass for blank if its folder is of another rank. With the other holder's disk lost,
other reads were then assembled in place of acknowledged ones, with exit 0.

**A later check.** A disk that is read-only and empty from the start no longer stops the resumed job, which finishes with the right contigs.
