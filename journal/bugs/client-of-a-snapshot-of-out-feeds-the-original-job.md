# A client of a snapshot of OUT feeds the original job (open)

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** OUT was copied to a second filesystem, where its state folder had the same inode number, as in a snapshot. `submit -o` with the copy gave its reads to the job of the original, which published them with exit 0.

**Cause.** `place_of` in `listing.rs` takes an equal inode number for the same folder, on whatever filesystem.

**What was tried.** Nothing. The host that wrote the list could compare the device too. To another host, a snapshot looks like another mount of the original.

**Test.** [The script](../../tests/known/hosts/client-of-a-snapshot-of-out-feeds-the-original-job.py) is expected to fail.
