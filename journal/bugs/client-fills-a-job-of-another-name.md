# Clients talked to whichever job answered at the addresses

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** One sample's reads went into another's job, and queries got the last sample's counts, all with exit 0: `histories/client-fills-a-job-of-another-name`,
`histories/query-is-answered-by-the-job-before`, `coordination/query-after-stop-gets-the-last-samples-counts` and `coordination/query-answers-from-two-jobs`.

**Cause.** A client knew only the addresses and the secret, and took any directory of the table that it was sent.

**Fix.** The job's name is in every [greeting](../../crates/cluster/src/greeting.rs). A client is given it, or reads it from the state folder, where a job without a name leaves a digest of its addresses.
In case a name is used twice, a client also keeps to the reads and the k of its first directory, and a job that has been stopped gives out no directory.

**Test.** Without the greeting, the stranger's `submit` succeeds in `a_client_of_another_job_can_neither_submit_nor_look_up_nor_stop` and in
`a_client_that_is_given_an_out_talks_only_to_the_job_of_that_out`. Without the rest, `a_client_does_not_go_on_with_the_counts_of_the_next_job_of_the_same_name` gets counts,
and `a_job_that_has_been_stopped_takes_no_new_client_for_lookups` is still answered.

**Cost.** `submit`, `query` and `stop` need `--job-name` beside `--peers`. The greeting and the file `peers` have changed.

**Changed tests.** `door.rs` passes over the name in `peers`, and its hand-made greeting has the two new fields. In the copy of `query-answers-from-two-jobs`, clients are given their job's name.

**Independent check.** I read the greeting and found no way past it, but ran no attack on clients. The changes to `door.rs` and to the copy of the script only supply the name and the new fields, and are as strict as before.
