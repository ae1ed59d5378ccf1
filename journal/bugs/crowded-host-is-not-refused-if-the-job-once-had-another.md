# A step that left two folders of a single host unread was not refused

**Found by.** An independent tester of the latest fixes, a model.

**How it showed.** A stream job of three tasks ran on two hosts, then on one, and then with one task on that. The last step acknowledged reads, and failed for want of earlier ones. It then took five tasks to finish.

**Cause.** Unread folders on one host count as the loss of that host, unless the job had no other. That was asked of all its steps, and not of the last team.

**Fix.** Such a step is also refused if the last team had only that host, and two of its folders are not claimed. The message says how to lay the tasks out.

**Test.** `a_job_that_has_shrunk_to_one_host_does_not_go_on_with_two_of_its_folders_unread`.

**Cost.** None.

## Again, if the tasks die one after another

That test failed once in CI. Its tasks are killed in turn, and the last two had time to become a team. So only one folder of the last team went unread, and the step was let through.
But that team had not yet copied what the first task held. The job paused and exited with 75: nothing was lost, but the message did not name the remedy. With 400 ms between the kills, the test failed at once.

Now every unread folder with saved reads counts, whichever team it was in. That also refuses a step that could have gone on because the copies had been made, which the folders' names cannot tell.
The test is unchanged. `a_folder_of_that_one_host_counts_as_unread_though_the_last_team_was_without_it` forces the order. The other 101 tests of tasks passed with those pauses.
