# A folder in a bucket passed as a file without reads

**Found by.** An independent tester of URLs, a model.

**How it showed.** `--long-reads s3://bucket/hifi/` exited with 0, without those reads and without a warning. So did a server that answered 200 with no body, or 416 for an object that had bytes.

**Cause.** Any input of no bytes was a lane without reads, and any 416 at the start was an object of no bytes.

**Fix.** A lane without a byte is refused unless it is named like a file of orphans. A job that has begun with one resumes. A 416 counts only if its `Content-Range` gives a size of 0, or none.
The refusal was first put into the reader, where it also hid the message about a missing mate and broke the end of a stream by an empty file. It belongs to the command.

**Test.** `an_input_without_a_byte_is_refused_beside_others` and `an_object_whose_range_is_refused_does_not_pass_as_an_empty_one`.

**Cost.** A pipeline that passes empty files must leave them out.
