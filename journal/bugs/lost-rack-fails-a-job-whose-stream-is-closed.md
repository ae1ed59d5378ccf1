# A lost rack failed a job whose stream was closed (open)

**Found by.** An independent tester of coordination, a model.

**How it showed.** One of two racks died while a shared file was being read. The other had or could read all reads, and exited with 75.

**Cause.** The need for a majority ended only once a team had had all reads, those of files included.

**Fix.** It ends once the leader says that most of the team have saved all closings. A closing that only a minority knows would not do: the majority
might take the stream for open, and a stop for final.

**Test.** `a_rack_finishes_a_closed_stream_beside_a_file_that_is_still_being_read` fails in all 8 seeds without the fix.

**Cost.** One more job update.

**Still open.** With the fix, the job still exited with 75 in one of four runs on a crowded machine. Probably the rack died after `submit` had returned, and before the leader's word had reached the other. That was not traced, and nothing more was tried.
[The script](../../tests/known/hosts/lost-rack-fails-a-job-whose-stream-is-closed.py) is expected to fail.
