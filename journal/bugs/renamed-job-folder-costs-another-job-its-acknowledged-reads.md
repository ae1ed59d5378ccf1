# Exchanged names made a success delete another job's reads

**Found by.** An independent tester of secrets, permissions and shared folders, a model.

**How it showed.** In a state folder without the sticky bit, a colleague exchanged the names of two `job-ID` folders. The running job succeeded, and deleted the
26 acknowledged batches of the other. A node that restarted meanwhile took the other job's folder for its own.

**Cause.** Each step opened the job's folder anew by its name.

**Fix.** A process holds the folders of jobs open if others can rename them, and no path leads through one under another name than it first had
(`first_names`). A launcher passes those names on to its nodes. One that starts after an exchange refuses to, and the same command then resumes.
The [other ways](../one-guard-for-paths.md#folders-that-are-renamed) left a race or changed the format.

**Test.** `a_success_deletes_its_own_reads_whatever_their_folder_is_called_by_then` and `a_node_that_restarts_does_not_take_the_folder_of_another_job_for_its_own`.

**Cost.** One descriptor for each of the user's jobs in a shared state folder.
