# The saved reads of an expired URL served no command

**Found by.** Independent testers of URLs and of the operator's tools, models.

**How it showed.** Once a signed URL had expired, or its object was deleted, every command exited with 1, though all reads were saved. The example script called a finished job failed, since `check` got 403.

**Cause.** Only 404 for a URL without a query counted as gone. That was on purpose: a name does not show a query, and `get?id=2` must not get the reads of `get?id=1`.

**Fix.** An object that its server refuses is gone, and the rules for a file that is gone apply. The record has a digest of each query, beside those of the links. With another query, saved reads serve only a command that has their name or `--use-saved-pipes`. With that option, a server that is down and a file that is closed count as gone too.

**Test.** `the_kept_reads_of_an_object_that_is_refused_serve_as_those_of_a_file_that_is_gone`, and four rows of the table of decisions.

**Cost.** A job that has not saved all of an expired object now pauses before it fails. The log has the server's answer.

**Independent check.** A model that tested the fix gave a refused URL of another user the first one's reads, since only the query had a digest. Now the whole URL has one, if its name leaves anything out.
That digest lies in the private state folder, beside the job's secret.
