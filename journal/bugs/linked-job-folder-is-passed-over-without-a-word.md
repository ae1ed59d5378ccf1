# A job's folder that cannot be used counts as absent

**Found by.** Independent testers of the operator's tools and of faults at sites, both models.

**How it showed.** The folder was replaced by a link, restored under another owner, or renamed. Or one listing of it met a stale handle of NFS (`one-stale-handle-at-a-resume-drops-acknowledged-reads`). A new job began without a word, and acknowledged other reads.

**Cause.** `JobFolder::list` gave the same answer as for a colleague's folder, or for one that another node has just deleted.

**Fix.** The user's own link is refused, and so is another owner where no other user can write. A stale handle is tried again. In a state folder that others can write to, a folder of another owner is still passed over, since a colleague's job looks the same.

**Test.** `a_jobs_folder_that_has_been_moved_is_refused_by_name`, `one_stale_handle_does_not_hide_a_jobs_folder`.

**Cost.** None.
