# A job with a stream failed on losing the first of two hosts, even when all of its reads were in

**Found by.** A developer, while mending other bugs.

**How it showed.** The README said that any one host may be lost. But a job with a stream or a pipe found no leader without the first of two hosts, however
far it had come. A job of two nodes paused on losing either, and `--gone` did not get it past that.

**Cause.** [The rule of succession](one-empty-disk-splits-a-job.md) held for the whole life of such a job, and a team of one was allowed only to jobs of files.

**Fix.** The rule ends once a whole team has had all reads. Each of its members knew the closings, so every later team does, and two would give the same bytes. From then on
the job is treated like [one of files](loss-of-first-of-two-hosts-fails-job.md), but only on the word of a process that was in that team. The last node goes on alone if no stream is open, and acknowledges nothing.
That includes a node that is started again with `--gone`.

**What no fix can do.** While a stream is open, one host cannot acknowledge a batch, since that takes two. The job waits for a replacement, which may have an empty folder and be on any other host.
Between the closing and the end of reading the files, the second host cannot tell whether the first has the closing too, so the job waits for a replacement or for `--gone`.

**Test.** `a_job_whose_stream_is_closed_outlives_either_of_two_hosts` and `a_closed_stream_is_resumed_on_one_of_two_hosts_on_the_users_word`, in the simulator. Without the fix, no node exits in 9 of 24 and
5 of 12 seeds. `the_first_of_two_hosts_may_come_back_empty` covers the open stream.

**Cost.** Two hosts that are parted for 30 s after all reads are in both finish the job. Heartbeats have a new field.

**Changed tests.** The simulator's judge made two demands that held only because such a job paused. It now lets a leader on a faulty host leave out the one sound host once the streams are closed, as it did
for a job of files. And it no longer demands a second copy of each batch of a team of one node.

**Independent check.** In 65 jobs on two hosts the network was cut just after the closing, for a while or for good, and every node exited
with 0 and a sound result; a last node also finished after a kill and with `--gone`, though it needs `--use-saved-pipes` too if the pipe was
on the lost host. By reading, the judge's `may_go_on_alone` is laxer than the promise, since it applies once a client is about to close its
stream and not once all reads are in. A team of one is rightly excused from second copies, but the judge goes by the latest epoch that any
node has begun, which need not be the one that published.
