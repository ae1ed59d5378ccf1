# A private USB disk was refused as open to others

**Found by.** An independent tester of the fixes, a model. [The refusal of mounts with fixed modes](saved-reads-are-open-to-all-where-modes-are-fixed.md) had brought it.

**How it showed.** A desktop mounts such a disk beneath a folder of root's, which admits its one user by an access list. A job with its OUT there was refused.

**Cause.** A folder above counted as closed only if it was the user's own, and by its mode alone, whose group bits are the list's mask.

**Fix.** It is closed if it is the user's or root's, and neither its mode nor its list lets anybody else in.

**Test.** The last two cases of `no_reads_are_saved_where_others_could_read_them`. They were not run without the fix; the finder's script was.

**Cost.** A few calls for each folder above, and only on a mount that ignores modes.
