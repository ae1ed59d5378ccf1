# A folder with unreadable batches and no manifest was not awaited, and was deleted

**Found by.** A tester of [a fix](old-disk-and-unreadable-disk-let-other-reads-in.md), after a lead from a tester of the core.

**How it showed.** The only node that knew of 13 batches could not read them, and its manifests had been removed, as thresh advises if those cannot be read. Other reads were assembled, and no file of batches was left.

**Cause.** Without a manifest, the folder counted for nothing, both for the leader and for the clearing away.

**Fix.** Unread files of batches show that the job is not new, so a job with a stream waits for them. If it goes on all the same, as under `--gone`, the folder is set aside.

**Test.** `unread_batches_are_awaited_beside_two_old_disks_and_without_any_manifest`, for the wait.

**Independent check.** The original case now pauses and names the node, and takes no other reads. Setting such a folder aside under `--gone`
was read but not run.
