# An object that was overwritten during its last reply gave a mix of two versions

**Found by.** An independent tester of the connectors, a model.

**How it showed.** `cp` over a plain FASTQ file on nginx, while its last range was being sent. `assemble` and `submit` exited with 0, and used reads of both versions.

**Cause.** A server sends the ETag before the bytes. Each reply thus vouches only for the earlier ones, and none followed the last.

**Fix.** The stamp of an object, and a read at its end, ask the server again if any of its bytes have been read since the last such request began. Threads share one request.

**Test.** `a_change_in_the_midst_of_the_last_reply_is_noticed`.

**Cost.** Up to one request of one byte for each batch.
