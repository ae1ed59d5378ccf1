# A job's folder of another owner was passed over

**Found by.** The developer of the record, a model.

**How it showed.** In a state folder that others can write to, a job whose folder had got another owner, as from a restore by root, counted as absent. The same command began a new job, which took other reads.

**Cause.** The folder cannot be entered, so it looked like a colleague's own job. To refuse all of those would end the sharing of one scratch folder.

**Fix.** The upper half of a job's id now stands for its user and its name. A folder with such an id is refused if it has another owner, and so is one that the record in OUT lists.

**Test.** `a_jobs_folder_that_has_got_another_owner_is_told_from_a_colleagues`. Without the fix, a new job waited for reads.

**Cost.** An id has 32 random bits instead of 64, which need differ only among one user's jobs of one name. The local jobs and peers that earlier releases began have ids that say nothing, so this does not help them.
