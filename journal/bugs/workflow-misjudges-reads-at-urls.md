# The workflow dropped reads at URLs, kept a stale result, and shrank a matrix at a 403

**Found by.** An independent tester of the connectors, a model.

**How it showed.** A further column was passed over if it named URLs. An object that was replaced during a run left its result as done, with exit 0. A 403, which S3 gives for an archived object, took finished samples out of the matrix.

**Cause.** The sheet asked only whether a file exists. The end of a run judged the jobs by the stamps from its start. Any refusal counted as a change.

**Fix.** A URL of reads counts like a file that exists. The end of a run asks anew. An object that its server refuses for good is gone, as it is for thresh itself.

**Test.** `tests/workflow/test_urls.py`.

**Cost.** With wrong keys, a run that has nothing to do succeeds without seeing whether an object has been replaced.
