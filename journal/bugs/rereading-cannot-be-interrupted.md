# A reader could not be interrupted while the serial gzip decoder caught up

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** By reading. If a fault came in that time, which may be minutes, the reader was late for the next team
and was left out.

**Cause.** The decoder told its caller of its progress, but could not be told to stop.

**Fix.** The same call now says whether to go on.

**Test.** `a_reader_that_starts_again_shows_that_it_is_not_stuck` has a further case. Without the fix the decoder goes
on to the end.

**Cost.** None.

**Independent check.** This was checked only by reading the decoder. It asks whether to go on after every 8 MiB that it skips, and no fault
was found.
