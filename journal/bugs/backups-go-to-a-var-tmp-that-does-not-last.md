# Backups went to a `/var/tmp` that did not last

**Found by.** An independent tester of mounts and links, a model. It came of [moving them there](host-that-serves-out-holds-both-copies.md).

**How it showed.** `/var/tmp` was a share of the host that stored OUT, or a container's layer. The loss of that one host then took acknowledged reads, though `/tmp` lasted.

**Cause.** It was chosen by its room alone.

**Fix.** It must be on a disk of the host's own. Mounts are now told apart by their ids, since two of one device can differ.

**Test.** `so_they_do_if_only_the_scratch_space_lasts`.

**Cost.** None.
