# A job's success deleted the acknowledged batches of another with the same mark

**How it showed.** `coordination/success-deletes-another-jobs-acknowledged-batches`: two jobs of `--peers` had one
secret, name and state folder, and their hosts in another order.

**Cause.** Success removed every idle folder with the job's mark.

**Fix.** It removes those that its own command has used, and those whose manifest has the same job's id.

**Test.** `success_does_not_delete_the_folders_of_another_job_of_the_same_name`. Without the fix the folders are gone.

**Cost.** None.
