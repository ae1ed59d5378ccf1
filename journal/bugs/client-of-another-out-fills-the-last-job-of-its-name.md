# If a name was used again, the next sample's client filled the last job, though it was given another OUT

**Found by.** The audit of what clients sent and got back.

**How it showed.** One host of three went on to the next sample, with the same `--job-name` and another OUT. Its `submit -o` that OUT put the new reads into the job that
the other two were still running, and exited with 0. Lookups and `stop` took the same way.

**Cause.** A client took only the addresses and the name from the state folder.

**Fix.** A node of `--peers` also lists its rank and a digest of its OUT there. The client sends those in its greeting, and a node whose job has had another OUT for that rank answers
none of its requests. The client waits for its own job until `--timeout`.

**Test.** `a_client_that_is_given_an_out_keeps_out_of_the_last_job_of_the_same_name`. Without the fix, `submit` succeeds.

**Cost.** The file `peers` has another line. A client that is given only `--peers` and the name still has nothing else to go by.

**Independent check.** Nine samples in a row under one name each got their own contigs. But a client with `--state-dir` that starts together
with its node reads the last node's list, and filled the last job in five trials of five. Also, a node that is refused for its OUT, if only
for a trailing slash, leaves its digest in the list, and the rightful clients of that folder then time out.
