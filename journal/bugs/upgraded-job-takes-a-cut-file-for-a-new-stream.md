# An upgraded job took a cut file for a stream that had not begun

**Found by.** An independent tester of the operator's tools, a model.

**How it showed.** `4d8eec97` began a job of two streams, and took the first. After the upgrade, the second was given an interleaved file whose last read had no mate. It was assembled, with exit 0. A new job refuses that file.

**Cause.** A job has one set of rules for reading, so that a client can send again what an earlier release has taken. They also apply to a stream of which nothing is saved.

**Fix.** The rules of `4d8eec97` give the same batches as today's, and only refuse less. So they now apply only to a stream that is closed, and any other gets today's.
To go by whether a stream has acknowledged batches would not do: the cut file is refused at its end, when it has some, and would pass at the second try.

**Test.** `an_open_stream_of_the_second_release_refuses_a_file_that_lacks_its_last_mate`.

**Cost.** A file with such a flaw that `4d8eec97` had taken whole under `--no-close` is refused when it is sent again.
