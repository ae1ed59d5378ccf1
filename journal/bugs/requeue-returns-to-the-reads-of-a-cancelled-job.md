# A requeued job finished with the reads of one that had been cancelled

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `slurm/requeue-returns-to-the-reads-of-a-cancelled-job`: the job came back to the hosts of the
cancelled one, and completed with the wrong sample.

**Cause.** Only the folders on the hosts knew their lineage, and the commonest won.

**Fix.** `OUT/state` has a synced record of the current lineage and of its hosts, and the folders of any other are set
aside. A job with a stream gives its lineage up only if all of those hosts are there and have lost their folders.
Otherwise it is refused and names them, since a new lineage would strand whatever the old one has acknowledged.

**Test.** `a_requeued_job_does_not_return_to_the_reads_of_one_that_was_abandoned`. Without the fix the job starts on the
other hosts.

**Cost.** Availability: a job with a stream that gets none of its hosts again, or has lost its scratch and a host, fails
until it is given those hosts or `OUT/state` is removed.

**Changed tests.** The reviewers' script cannot set its case up any more, since its second job is refused. An adapted
copy demands that refusal, removes `OUT/state` as the message says, and goes on as before.

**Independent check.** The adapted script is sound. It ends in a refusal, but in the one that names the hosts with the right reads, and its
`control` finishes with those reads. The original's second job cannot start without stranding acknowledged reads.
