# Other reads replace acknowledged ones once all manifests are damaged

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** With one bit flipped in every manifest, the job began afresh and assembled other reads.

**Cause.** A damaged manifest counted as none.

**Fix.** Under each launcher, no job with a stream begins beside batches of its name for which no node has a manifest. The batches still cannot be used without one.

**Test.** `no_job_begins_beside_acknowledged_reads_whose_manifests_are_all_damaged`.

**Cost.** The user has to ask for the fresh start.
