# Under `--peers`, a lost or renewed secret stranded the acknowledged reads

**Found by.** A tester of the operator's tools.

**How it showed.** Three peers had closed a stream, and were started again with a new secret. They set their folders aside as another job's, took other reads for that stream, and exited with 0.

**Cause.** The secret was part of the job's identity, as it [had been](refused-resume-deletes-the-secret.md) of other jobs'.

**Fix.** It no longer is. `--job-name`, which `--peers` demands, tells jobs apart.

**Test.** `a_job_of_peers_resumes_with_a_new_secret`, whose job waits for the first stream again without the fix.

A tester of this fix found the same of a local job with `--secret-file`, whose identity now leaves the secret out too: `a_local_job_resumes_with_a_new_secret`.

**Changed tests.** `a_new_job_does_not_take_the_batches_that_an_old_one_saved_of_a_file_since_changed` made its second job a new one by another secret. It now does so by another name.

**Cost.** Two samples with one name and one command are no longer told apart by their secrets.

**Independent check.** Peers with a new secret now resume, and refuse other reads. A local job whose `--secret-file` was renewed still set
its folders aside, took other reads and exited with 0.

**A later check.** A local job with a renewed secret now resumes, and refuses other reads in place of its acknowledged ones. The state of an
earlier build is still refused rather than passed over.

**A later check.** The old test of the changed file was wrong once a new secret no longer made a new job. By reading, the new one makes a
new job by its name, and has the same reads and the same demand.
