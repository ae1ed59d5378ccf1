# A paused host exited with 0 beside the contigs of another host's differing copy

**Found by.** A tester of the core.

**How it showed.** Two hosts of `--peers` named one path, and their copies had the same size and ends but differed in the middle. One was paused or
cut off while the file was read. The others finished with the remaining copy, and the absent node then exited with 0, though `thresh check` failed there.

**Cause.** Only the members of a team compare their copies, once all reads are in. A node took the news of a success without asking whether its own
copy had been among those.

**Fix.** The news of a success, and the receipt in OUT, give the checksum of each file and the stamp of the copy that was read. A node exits with 0 at
once only if it has named the file with that stamp, or has seen it as a member when the copies were compared. Otherwise it clears its state away, reads its copy through, and exits with 1
if that differs, is gone, cannot be read, or gives nothing for `--pause-limit`.

The other hosts still succeed, with the contigs of the file that they have named, and so they do if the host is killed. They could refuse only by waiting
for every lost host that has a copy, and a job must outlive the loss of a host. A killed host has no exit code of 0, and `thresh check` fails there.

**Test.** `a_host_that_was_paused_does_not_succeed_with_the_contigs_of_another_hosts_differing_copy`, in which the node exits with 0 without the fix, and its
twin with an equal copy.

**Cost.** A node that has missed the comparison reads its own copy once before it exits, and fails if it cannot, though the job has succeeded. A file on a shared
filesystem is read again only if its stamp has changed. The news of a success grows by about 30 bytes for each file.

**Independent check.** A host with a differing copy exited with 1 when it was paused, cut off or had a full disk, and when paused under
`evaluate`, while hosts with equal copies exited with 0. But if a job had a file and a stream, and the file was deleted after it had been
read, nodes with their own copy or with a file touched before a resume exited with 1 beside right contigs, where they used to succeed.
