# A `query` that waited for one job was answered by the next of the same name

**Found by.** The black-box checker, in every schedule in which two serving jobs had one name and a node missed the stop of the first.

**How it showed.** A client of the first job, which was given only `--peers` and the name, began just after the stop. It was told to ask again, did so for 40 s, and printed the second sample's counts.
The first reading of these records was that a node of the first job had answered for the second. It was the other way round.

**Cause.** A client stayed with a job only once it had its directory of shards.

**Fix.** Every answer to a request for the directory has the id of the job, unless the client has named an OUT. A client that meets a second id fails.

**What remains.** A client that begins between the two jobs is the very command of one that waits for the second.

**Test.** `a_client_that_waits_for_one_job_is_not_answered_by_the_next_of_the_same_name`.
