# A job's success deleted the acknowledged batches of another with the same mark

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `coordination/success-deletes-another-jobs-acknowledged-batches`: two jobs of `--peers` had one
secret, name and state folder, and their hosts in another order.

**Cause.** Success removed every idle folder with the job's mark.

**Fix.** It removes those that its own command has used, and those whose manifest has the same job's id.

A folder of the other job can also join this one, if most nodes hold this one's manifest. Its own was then written over,
and success deleted its batches. Now the node first copies that manifest, unless its job is known to have finished. The
folder is given back to that job and set aside.

**Test.** `success_does_not_delete_another_jobs_batches_from_a_folder_that_has_joined_it` and
 `success_does_not_delete_the_folders_of_another_job_of_the_same_name`. Without the fix the folders are gone.

**Cost.** A job update has one more field.

**Independent check.** The reviewers' script holds. Success still deleted batches that were not its own
[on a full disk](full-disk-costs-another-job-its-batches.md), [without a manifest](success-deletes-batches-whose-manifests-are-damaged.md) and
[for a file that is gone](force-deletes-other-nodes-copies-of-a-file-that-is-gone.md). All three are fixed.
