# On NFS, batches were acknowledged into deleted files

**Found by.** An independent tester of unusual sites, a model, in a model of NFS.

**How it showed.** After a cleaner had swept the state folder, `submit` went on printing `saved`, and the batches were gone once the nodes had exited.

**Cause.** NFS renames a file that is deleted while it is open, so its count of links stays at one.

**Fix.** A file also counts as deleted once its name is gone.

**Test.** `a_file_that_nfs_has_renamed_counts_as_deleted` fails without the fix. No real NFS was tried.

**Cost.** One `stat` for each sync.
