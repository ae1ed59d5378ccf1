# One refused `submit` of the wrong file blocked the stream for good

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `histories/refused-submit-blocks-the-stream` and `coordination/refused-submit-blocks-the-stream-for-good`, with
no fault. After the wrong file had been refused, so was the right one.

**Cause.** Eight batches were in flight, and each took its name as soon as it was saved. So the later batches of a refused client
kept the true ones out.

**Fix.** Saving a batch keeps nothing out. Only a [binding](later-client-displaces-acknowledged-reads.md) does, and a client binds
a batch only after all before it.

**Test.** `a_refused_submit_does_not_keep_the_first_reads_from_closing_the_stream`. Without the fix, the wrong client was told
that a later batch was saved. The simulator's forger now saves other reads under later names too.

**Cost.** `saved` is printed in order. The few batches that a refused client has saved stay on disk until the job ends.

**Independent check.** In four runs of real nodes with kills, three or four clients with other samples were refused each time, and
the first sample always finished the stream. Reading found no way for a refused client to bind anything.
