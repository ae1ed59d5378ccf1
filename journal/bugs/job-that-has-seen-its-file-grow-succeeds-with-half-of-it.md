# A job that has seen its file grow succeeds with part of it

**Found by.** An independent tester of the clients, a model.

**How it showed.** A file was added to while a stream was awaited. 16,000 of 24,000 reads gave exit 0.

**Cause.** A change mattered only while batches were missing.

**Fix.** A file that is longer and begins with the same reads ends the job as damaged, so the same command reads it anew and keeps the stream.

**Test.** `a_file_that_grows_while_a_stream_is_awaited_is_read_again`.

**Cost.** None.

**A race in that test.** It failed once in two runs, though the job had ended with the right words. It demanded an answer to the closing, which is the very request that ends the job. It now takes the job's end for an answer too.
That the closing was saved is still shown, since the resumed job succeeds with no client.
