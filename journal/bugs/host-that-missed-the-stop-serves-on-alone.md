# One of two hosts that had missed `stop` went on answering lookups

**Found by.** A reviewer of the fixes for hangs and waits.

**How it showed.** One of two hosts was paused, or cut off, while the other went on, was stopped and succeeded. It then went on
alone too, and served for ever. A `query` that was meant for the next job of that name got the last sample's counts, with exit 0.

**Cause.** [Either of two hosts may go on](loss-of-first-of-two-hosts-fails-job.md) once all reads are in, since both sides of a
partition would give the same bytes. But under `--serve` a client still has something to tell the job, which is `stop`, and only
one side hears it. A leader also confirmed that its job was running while it had lost members, which may have gone on elsewhere.

**Fix.** A job that serves lookups keeps the rule of succession for its whole life, as one does whose stream is open. So it has
only one team that can be stopped or can answer. Of only two nodes, the first may go on alone.
A leader that has lost members gives out no directory until it has a new team.

**What no fix can do.** The second of two hosts sees the same silence, or the same refusals, whether the first has crashed or has been
cut off and then stopped. If it answered in the first case, it would in the second. A first attempt let it go on unless it had been
paused, and so left the case of a partition open.

**Test.** `one_of_two_nodes_that_has_missed_the_stop_does_not_serve_on_alone`, with a pause and with a partition. Without the fix
the second node answers in both. `a_job_that_serves_goes_on_once_the_first_of_two_hosts_is_replaced` covers the way out.

**Changed tests.** The simulator's judge now lets a job that serves wait for most of its last team, as it does one with a stream.

**Cost.** The lookups of a job on two hosts no longer outlive the first. They wait for a replacement, or for `--gone`. At first the assembly
waited too, which [has been mended](serving-job-does-not-outlive-its-second-host.md).

**Independent check.** A serving job answered on without its second host with one, two or three nodes on each, and without the largest of
three hosts. It failed if the lost second host had more nodes than the first, and once when it had most voters. Four hosts of seven also
served on after `stop` had succeeded on the three voters from which a firewall had parted them.
