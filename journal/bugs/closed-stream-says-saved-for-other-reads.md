# A closed stream acknowledged other reads while its list could not be read

**Found by.** A tester of the core.

**How it showed.** The two nodes that had closed a stream came back, one empty and one with read errors. `submit --no-close` printed `saved` for 32 batches of other reads, and exited with 0. None was in the result.

**Cause.** The job knew only the checksum of the closing, and so saved any batch, in order that the true ones could be restored. The client took every batch that a closed stream had saved for one of its own.

**Fix.** A node that has neither the list nor a binding says that the batch is saved in doubt. `submit` reports such batches only at its end, if the checksum of all is that of the closing, and fails otherwise. The library refuses to acknowledge them.

**Test.** `a_closed_stream_that_has_lost_its_list_acknowledges_only_its_own_reads`, in which the first client succeeds without the fix.

**Changed tests.** `a_client_that_has_missed_an_epoch_still_brings_a_closed_stream_its_list` demanded such a false acknowledgement on its way. It sends the same batches, and now demands that none is acknowledged.
The simulator's client likewise asks for no acknowledgement of a batch in doubt, and goes on to close the stream. Seed 10008266 failed until it did.

**Cost.** The protocol has one more answer, and the library's `SavedBatch` one more field.

**Independent check.** In the original case the client now fails, and says that the list cannot be read. The old test did demand that a
wrong batch be acknowledged, and the new one sends the same batches and is stricter.

**A later check.** By reading, the simulator's old client was wrong, since it asked for acknowledgements of batches in doubt, which `submit`
never does. Every acknowledgement that it does get is judged as before. Unlike `submit`, it does not confirm those batches afterwards, so
the simulator does not judge that later report.
