# A fetch into a shared state folder that was cut short blocked every resume

**Found by.** An independent tester of the fix of the time limit, a model.

**How it showed.** A stream job with a `--state-dir` on a file server stopped, and the site purged that folder. The next allocation was killed amid its fetch. Every later start on those hosts was refused, and advised to remove the only whole copy. It showed in two random series.

**Cause.** The cut folders had batches and no manifest. They counted as unread, since only a folder with a manifest could be known to be wholly in its copy.

**Fix.** A folder without a manifest knows no more than its copy, so only its files are compared.

**Test.** `a_fetch_into_a_shared_folder_that_is_cut_short_is_done_again`.

**Cost.** None.
