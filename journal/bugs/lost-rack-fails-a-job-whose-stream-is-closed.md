# A lost rack failed a job whose stream was closed

**Found by.** An independent tester of coordination, a model.

**How it showed.** One of two racks died while a shared file was being read. The other had or could read all reads, and exited with 75.

**Cause.** The need for a majority ended only once a team had had all reads, those of files included.

**Fix.** It ends once the leader says that most of the team have saved all closings. A closing that only a minority knows would not do: the majority
might take the stream for open, and a stop for final.

**Test.** `a_rack_finishes_a_closed_stream_beside_a_file_that_is_still_being_read` fails in all 8 seeds without the fix.

**Cost.** One more job update.

**A second cause.** With that fix, the job still exited with 75 in one of four runs on a crowded machine. The closing was acknowledged once most of the team had saved it, which was a round trip before the rest heard so.
It is now acknowledged only once every member has said that it has heard. `a_rack_finishes_though_the_other_dies_as_the_closing_is_acknowledged` fails in all 12 seeds without that.
The last closing takes one round trip more, or as long as it takes to give up a member that has just fallen silent.
