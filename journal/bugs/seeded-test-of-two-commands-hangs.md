# The seeded test of two commands hung in one of some thousand cases

**Found by.** That test, in seed 102134, and later in 300269 and 302062.

**How it showed.** The second command waited for its stream beyond the test's limit. The seed passed when run again.

**Cause.** The fault was the test's. The first command was killed just after it had acknowledged a batch. The second command's client had other reads, and was rightly refused. The test started it again without end, and each try kept the job from its pause limit.
I first suspected that the client had kept the addresses of the killed job, but it reads them anew.

**Fix.** Such a client is not started again. The job then exits with 75, which the test allowed for this case all along.

**Test.** `other_reads_do_not_finish_a_stream_that_the_first_command_has_left_open` runs those seeds with the kill always that late.

**Cost.** None.
