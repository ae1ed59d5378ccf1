# Two hosts that swapped their ranks lost acknowledged reads, and the success deleted both copies

**Found by.** A tester of [the fix](peers-in-another-order-draw-a-new-job-without-a-word.md).

**How it showed.** Node 0 of three was away while the others acknowledged 32 batches. All were started again with sound disks, and those two hosts had
swapped their ranks. Other reads were accepted, all exited with 0, and no file of batches was left on any host.

**Cause.** The leader looked at the folders beside a blank node's only if no node brought a manifest. Node 0 brought one, and the others passed for empty disks.
After the success, each node deleted every folder on its host that had the job's manifest, so also the unread one of the other rank.

**Fix.** A job with an open stream waits if a blank node sees a folder of it, and the node of that number has come blank too. The pause names the folder, its host and the remedy.

A success deletes a folder of another rank with a stream's batches only if one process has been in both its last team and the job's, or if its node has seen the success.
Otherwise the folder is set aside, with a warning. At first only blank nodes looked beside their folders, which [left one case](old-disk-and-unreadable-disk-let-other-reads-in.md).

**Test.** `two_hosts_that_have_swapped_their_ranks_take_no_other_reads`, in which the job does not pause without the fix, and
`a_folder_of_another_rank_that_the_job_has_not_read_is_set_aside`, which finds the folder gone.

**Cost.** A blank node's hello lists each such folder, and not one for each job. If nodes share a state folder, and a job is resumed and finished without one of them,
that node's folder may be left for the user to remove.

**Independent check.** Two hosts that swapped their ranks, three that rotated them, and one that moved beside an empty replacement all made
the job wait and name the folder, and it finished with the first reads once the order was restored. If one holder moved up a rank and the
other was named with `--gone`, other reads were accepted and assembled. The folder of the first reads was then set aside, and not deleted.
