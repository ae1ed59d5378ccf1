# A node that was killed as it tidied up revived its finished job

**Found by.** An independent check of an earlier fix.

**How it showed.** In the independent check of [the record of the end](next-sample-exits-0-with-the-last-samples-contigs.md). One node of three was killed just after it had deleted
its record. The next job of that name, with `--force` and a small sample, exited with 0 on all hosts and the last sample's contigs before its client had come.

**Cause.** Once all had heard of the end, each node deleted its record, and only then its folder. A kill in between, or a failure to delete, left a manifest and no record anywhere.

**Fix.** A node deletes its records last, and only if its manifest has gone.

**Test.** `a_node_that_is_killed_as_it_deletes_its_record_of_the_end_leaves_no_manifest`. Without the fix, both manifests and the batches are left.

**Cost.** None.

**Independent check.** By reading only, and no fault was found.
