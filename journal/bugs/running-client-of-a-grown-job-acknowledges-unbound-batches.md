# A running client of a grown job acknowledged unbound batches

**Found by.** An independent tester of coordination, a model.

**How it showed.** A `submit` outlived a resume from two peers to five. 12,000 reads were acknowledged, and 6,000 assembled.

**Cause.** It compared the length of its list with the job only at its start, and then took two nodes for the whole team.

**Fix.** Every team that a client learns of is compared with its list.

**Test.** `a_client_that_outlives_a_resume_on_more_hosts_is_refused` fails in all 4 seeds without the fix.

**Cost.** Such a client must be started again, with the new list.
