# Three copies became two while a sound host stood by

**Found by.** An independent tester of the store, a model.

**How it showed.** Under `--copies 3`, one of three hosts was slow for 7 s. A whole stream was then acknowledged with two copies, in silence, and two
losses took it.

**Cause.** The rules for the team knew only of two copies.

**Fix.** While a stream is open, no host is left out for being slow if that would cost a copy, and one that would add a copy is worth a new epoch. If
the third host is out for another reason, the client warns, and the copiers send it the batches as soon as it takes them.

**Test.** `a_slow_host_stays_if_a_stream_needs_it_for_its_third_copy` fails without the fix. The warning has no test.

**Cost.** Such a stream goes at the pace of its slowest host, as one on two hosts does.
