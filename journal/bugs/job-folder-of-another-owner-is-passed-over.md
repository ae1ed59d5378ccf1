# A job's folder of another owner is passed over (open)

**Found by.** The developer of the record, a model.

**How it showed.** By reading. In a state folder that others can write to, a job whose folder belongs to another user counts as absent, with its saved reads.

**Cause.** There it looks like a colleague's own job.

**What was tried.** Nothing beyond [the refusal elsewhere](linked-job-folder-is-passed-over-without-a-word.md).

**Test.** None.
