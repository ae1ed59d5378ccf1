# A step that left two folders of a single host unread was not refused

**Found by.** An independent tester of the latest fixes, a model.

**How it showed.** A stream job of three tasks ran on two hosts, then on one, and then with one task on that. The last step acknowledged reads, and failed for want of earlier ones. It then took five tasks to finish.

**Cause.** Unread folders on one host count as the loss of that host, unless the job had no other. That was asked of all its steps, and not of the last team.

**Fix.** Such a step is also refused if the last team had only that host, and two of its folders are not claimed. The message says how to lay the tasks out.

**Test.** `a_job_that_has_shrunk_to_one_host_does_not_go_on_with_two_of_its_folders_unread`.

**Cost.** None.
