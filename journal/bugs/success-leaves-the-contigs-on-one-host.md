# Success deleted the saved reads of a stream while the contigs were on one host only

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** It was known from [an earlier entry](../confirming-contigs.md), and had no script. Under `--peers`
with an OUT on each host, losing the publisher after the end lost the contigs, and the stream had been deleted. Under
`--parts`, the same loss took `run.json` and `report.html`.

**Cause.** Only rank 0 wrote the whole results, and only it had the reports.

**Fix.** If a job has a stream or a pipe, and no other host sees the OUT of rank 0, a second host gets all text too. It
reads it back and publishes it in its own OUT, and the team confirms both copies before it reports success. Under
`--parts`, every folder gets the reports. A job with only files makes no second copy, since it can be run again. An OUT
that several hosts see counts as safe, though its server may be one of them.

**Test.** `the_results_of_a_stream_outlast_any_host_that_is_lost_after_the_end` and
`every_folder_of_parts_gets_the_reports`. Without the fix the second host had no contigs, and no `run.json`.

**Cost.** Such a job sends its results twice, and the second host needs room for them. Its OUT then holds a finished
assembly.

**Changed tests.** `a_job_that_cannot_publish_again_fails_and_keeps_its_reads` removes the OUT of both of its hosts,
since both now have the contigs.

**Independent check.** The second host was killed amid its swap
(`a_host_that_is_killed_before_it_has_the_second_copy_keeps_the_reads_of_the_stream`). A node without a leader may then
find the first copy, and exit with 0 although there is no second. But only nodes of the first host can see that copy, so
the other hosts keep their saved reads, and the loss of one host still loses nothing. The changed test is sound: its last
assertion needs a job that has no contigs left, and is as it was.
