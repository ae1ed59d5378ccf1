# A colleague's job blocked a shared state folder in containers

**Found by.** An independent tester of the backups, a model.

**How it showed.** Two users ran in containers that show each as root. The second was refused for the first one's folder.

**Cause.** It came with [the user in a job's id](job-folder-of-another-owner-is-passed-over.md), which was 0 for both.

**Fix.** The id stands for the user outside the container.

**Test.** `a_colleagues_job_is_passed_over_though_containers_show_both_users_as_root`.

**Cost.** None.
