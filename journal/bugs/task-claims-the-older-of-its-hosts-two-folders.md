# A task claimed the older of its host's two folders (open in part)

**Found by.** An independent tester of the jobs of `srun`, a model. `4d8eec97` has it too.

**How it showed.** A stream job with a `--state-dir` on the hosts' own disks ran with both tasks on n3, then on n3 and n4, which closed a stream, and then on n1 and n3.
The third step had forgotten that stream, acknowledged other reads for it, and succeeded. With three tasks, it failed for want of batches that n3 had.

**Cause.** A task chose among its host's folders by its own number. And any folder passed for one of the last team if its disk had been in that, since a folder gets another number if its record is lost.

**Fix.** A host with more folders than tasks takes those of the last team first. Hosts that share their folders still go by the task's number, and know that by a folder which the team had on another host.
A folder passes by its disk only if its manifest has that team's epoch. And of two folders of one node, the later keeps its number: under another, its task would have opened the older folder beside it.

To go by the epoch alone would be simpler. But where hosts share their folders, all tasks would then claim the same few, and the rest would count as stranded.

**Test.** `a_host_that_has_had_more_tasks_goes_on_from_its_latest_folder`, and the two after it.
In 120 random series of four layouts, 3 acknowledged other reads before the fix, and none after it. As many steps were refused. Nor did any of 418 series of six layouts with killed tasks, of which one asked for `--gone`.

**Cost.** None.

**What is left.** `4d8eec97` noted no teams. So the first step after an upgrade still chooses by number, and may also go on from [hosts that the job has left behind](return-to-earlier-hosts-forgets-acknowledged-reads.md).
The epochs of a host's folders could mend the first, if hosts that share their folders were told apart in another way. That has not been tried.
[The script](../../tests/known/tasks/first-step-after-an-upgrade-takes-an-older-folder.sh) is expected to fail. It removes the notes, and fails alike with that release itself.
