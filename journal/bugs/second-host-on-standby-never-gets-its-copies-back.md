# The second of two hosts stayed on standby, so its lost copies of a stream were never made again

**Found by.** A tester of the core.

**How it showed.** One host had three nodes, and the other had one. After the stream was closed, that one came back at once with an empty disk. It stayed
on standby until the job ended, so all acknowledged reads were on one host, and then [the results were too](success-leaves-a-streams-results-on-one-host-after-a-restart.md).

**Cause.** The leader admitted nodes to a busy team only for the work that they could do, which had to be over a third of the team's.

**Fix.** A job with a stream also admits a node that brings it a second host, or a second rack. One that was left out alive first serves its
quarantine, and waits until the job has got over its loss. One that has been lost more than twice is still no reason to interrupt the work.

**Test.** `the_second_host_of_a_stream_is_taken_back_for_its_copies`. Without the fix the node stays on standby until something else ends the epoch.

**Cost.** Each such return costs an epoch, and the time to copy the reads. A sick host may be tried twice more than before.

**Independent check.** The original case passed, and a second host that kept crashing or had a full disk was tried twice and held nothing
up. But one returning node of a lost first host now pauses a serving job that is assembling on the second, and fails it at the pause limit,
which was reported.
