# `submit` acknowledged batches that one node held, or none

**Found by.** A tester of the core.

**How it showed.** Five hosts took a stream, and one was killed in mid-stream with its disk. About a third of the batches whose
`saved` lines came next were on one node only. With two hosts lost, 8 to 18 batches were acknowledged that no node held.

**Cause.** A batch is first saved and then bound, and the second step did not depend on the team of the first. If the team changed in
between, the client had the new one bind the batch, whose bytes it no longer had. Nobody looked whether the holders were still there.

**Fix.** A batch is acknowledged only by the team that has saved it. The client keeps it until then, and saves it again if the team has
changed. The nodes could have refused such a batch instead, but that would have failed a `submit` whose holders were only away for a while.
A pipe that is named among the reads acknowledges nothing to anybody, so its batches are not kept, and it needs no more memory.

If two hosts are lost at once, batches that were acknowledged before that may be lost, as they always could. `submit` does not learn of it, and still
closes the stream. The job then pauses, and names them.

**Test.** `batches_whose_holders_are_lost_before_the_acknowledgement_are_saved_again`, of which 6 of 12 seeds fail without the fix. The
simulator's judge had excused any disk that was lost after the batch was sent. It now excuses only one that is lost after the binding
was asked for, and so seed 227 of `seeds_keep_every_promise` fails without the fix too.

A second tester found that the first fix saved a batch again only for a team of a higher epoch, though old disks can set a job back to a lower one.
Any other epoch now counts. `batches_are_saved_again_if_the_job_is_set_back_before_the_acknowledgement` fails without that.

**Cost.** `submit` holds the packed batches that await their acknowledgement, which are usually those of the last tenth of a second. It
reads at most 1 GiB of text, or 16 batches if that is more, ahead of its acknowledgements. Where nodes times streams are 5,000 or more, they are
gathered for five seconds, so that one client sends at most about 200 MB of text a second. After a change of team those batches are sent twice.

**Independent check.** The two original cases now hold, as did 14 jobs with three clients on one stream and 10 with a pipe while nodes were
killed with their disks; `submit` peaked at 221 MB on 1.5 GB of text, even with its output blocked, and no changed test is less strict. But
the fix is incomplete: if lost disks set the job back to a lower epoch, `submit` does not save again, and acknowledged 15 of 16 batches that
were on no disk.

**A later check.** The original case and the one with a lower epoch passed, as did 16 runs of single faults under streams whose copies were
looked up on the disks. The changed judge is stricter, since it excuses fewer lost disks.
