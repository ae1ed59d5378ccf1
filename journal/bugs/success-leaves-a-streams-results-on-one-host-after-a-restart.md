# After one restart of a node, success deleted a stream's reads while the results were on one host only

**Found by.** A tester of the core.

**How it showed.** It is [an earlier bug](success-leaves-the-contigs-on-one-host.md) again, by three ways that its fix did not cover. The only node of
the second host was restarted, and [stayed on standby](second-host-on-standby-never-gets-its-copies-back.md). Or it was down while a job with `--serve` published, and was a member again long before
`stop`. Or a host of a job with `--serve --parts` was replaced after publishing, so that most parts had one copy. Each time all nodes
exited with 0 and deleted their reads, and no log warned.

**Cause.** The team that published decided how many copies were due, and nobody looked at that again. A part counted as present if one copy was.

**Fix.** The last look at the results, which comes just before success, also asks whether they would outlast any one host. If not, and the
team has two hosts, it publishes again. That holds for parts, and for the results of a stream. If no second host can be given the results of a stream, the success names
the one that has them, and the log warns. A node of any other host then sets its reads aside instead of deleting them, unless its OUT has the results. It does
not record the job as finished, so that those reads can be assembled again. The job waits for no host that is away.

**Test.** `a_second_host_that_has_missed_the_publishing_gets_its_copy_before_the_end`, `parts_that_have_lost_a_copy_get_another_before_the_end` and
`a_second_host_that_gets_no_results_keeps_the_reads_of_the_stream`, which also makes the results again from what was kept. Each fails without the fix. The simulator's judge
now looks at the OUTs whenever a node is told that it may delete a stream's reads. By that, 14 of 24 seeds of
`a_second_host_may_return_at_any_moment_while_the_results_are_published` fail without the two fixes.

**Cost.** Such a job assembles once more before it ends, which under `--serve` is after `stop`. It does so too if a holder of parts has only been
restarted, or shares its OUT, since nobody else knows its files. If the second host had no room for its copy the job failed, which
[has been mended](serving-job-fails-at-stop-beside-gathered-parts.md). Reads that are set aside take room until the user removes them. A success has one more field in the protocol.

**Independent check.** The original case passed, a host that had missed the publishing got its copy, and one that could take none kept its
reads. But publishing again deletes a part that the user has edited, and fails the job beside parts that were joined in OUT, which were both
reported. The judge only gained a check.
