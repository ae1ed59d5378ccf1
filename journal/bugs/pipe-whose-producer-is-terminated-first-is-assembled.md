# Part of a pipe is assembled if its producer fails (open in part)

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** A producer that writes whole records got SIGTERM half a second before its node did. The other two nodes published 80,000 of 200,000 reads with exit 0.
A producer that failed did the same, and `<(false | gzip)` passed for an empty lane.

**Cause.** The bytes and the end of such a pipe are those of a shorter sample. The check for an empty pipe looked at its bytes, and not at its records.

**Fix.** Every command [asks the system how the writer of a pipe has ended](../writers-of-pipes.md), and gives an error in place of the end of one that has failed. So the last batch is never saved, and the whole
reads can be supplied again. A pipe must have a record, however it is compressed.

**Test.** `no_command_takes_a_pipe_whose_writer_has_failed_between_two_records`, `a_compressed_pipe_without_reads_is_no_lane_though_such_a_file_is`.

**Cost.** Two looks through `/proc` for each pipe, and 10 s at its end if the writer goes on running and has not started thresh. A writer that is killed on purpose, as `tail -f` is, needs `| cat` after it.

**Independent check.** A tester, a model, got past the first form twice. A Python filter closed its pipe and took longer to exit than the 0.2 s that it was given, and a piped `--list` or sheet was not watched at all.
Both are mended, and the second has `a_list_whose_writer_has_failed_is_refused`.

**What is left.** The system says nothing of a writer on another host, of another user or outside a container, and before Linux 6.15 nothing once a shell has collected it. Nor does a failure further up the pipeline show.
`head -n 4000 reads.fq | cat` and a producer that is killed after 4,000 lines before that `cat` then give the same bytes, end and status, and only the second is to be refused.
[The script](../../tests/known/hosts/cut-input-passes-as-whole.py) is expected to fail.
