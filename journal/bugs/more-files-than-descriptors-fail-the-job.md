# A job with more files than a node may have descriptors failed

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** 10,668 plain files under a hard limit of 1,024 descriptors failed after 120 s.

**Cause.** A node kept every file open that it had looked at, both when it read alone and in slices.

**Fix.** It keeps open only those that it has used last: two for each thread, and at least 16.

**Test.** `a_job_may_have_more_files_than_descriptors`. Without the fix the job meets "Too many open files".

**Cost.** A file may be opened more than once.

**Independent check.** The test was run with the bound lifted in each of the two readers in turn. It failed for the one that reads alone, but passed for the one that
reads slices, which `--unitigs` keeps out of use. It now runs without that option too, and fails for either.

**A later check.** By reading, the changed test keeps its earlier case and limits, and only adds a second case.
