# A review of shared folders and false successes

Someone who wrote none of them read the fixes for [shared folders](shared-folders.md), [other samples](other-samples.md)
and [two assemblies](one-assembly-for-each-job.md), and the tests that those had changed.

## Holes

| Seen | Cause | Now |
|---|---|---|
| A draft of `contigs.fa` was exchanged for another of the user's files while the job wrote it. All nodes exited with 0, and that file was published with a receipt that fitted it. Anybody who can write to an OUT without the sticky bit can do this, with an earlier sample's contigs | The text was written and read back through a descriptor, but described and renamed by its name. Asking who owns the file does not help when the other file is the user's too | A draft is known by its inode. The job fails, and resumes |
| By reading: a host that writes into the one draft opened it by name, and so could overwrite another of the user's files | The same | It is told the inode. If it sees another, it sends its text to rank 0 instead |
| A node's folder that had been renamed to `rendezvous-…` lost its saved reads when a job under Slurm ended. A neighbour can rename that folder, but cannot empty it | Every file in a marked folder of that name was deleted | Only the names that a rendezvous uses are, and none in a node's folder |
| The client of a job of one node heard no answer to its closing, though the job succeeded. That was in 3 of 80 fresh seeds of one scenario | Only nodes with fellows stayed for a second after the end | So does a lone node with a stream |
| By reading: a secret that others can read drew the advice to `chmod` it. A neighbour could have put any file of the user's there | | The advice says when to make a new one instead |
| By reading: a file that all may write counted as safe in any folder that only its owner can enter, even a neighbour's | | The folder must be the user's |

A draft can still be exchanged between the last look at it and its renaming. That is no more than exchanging the result a
moment later, and `thresh check` notices both. Inodes were not tried on a network filesystem.

## The changed tests

| Change | Verdict |
|---|---|
| Both harnesses of the fault tests give `--use-saved-pipes` to every job | **Weaker.** No test on real processes would have noticed if a node that merely restarts after a closing were refused. Without the option, 178 of 194 named tests passed, and the other 16 restart most of their nodes. So those tests now give it only once half of the nodes have been down, and one more restarts up to half without it. The random schedules still always give it |
| `two_groups_that_coexist…` has five old disks for three | As strict: its checks, times and seeds are the same, and the case of three now has a scenario that forbids the second group |
| The unit tests of founding | Every old case is kept. One, two of six nodes founding a group, now demands the opposite, as the new rule does |
| `force_does_not_discard_acknowledged_reads…` has a `--job-name` | As strict. `--use-saved-pipes` would not have been, since that also excuses a touched file |
| `streaming_logs_its_batches_and_their_rate` waits for the first line | It demands the same lines |
| The test of a contig that is damaged in its last shuffle | It went with the code that it tested, and one on real processes took its place |

## What was looked for and not found

- **Dropped sequence.** A made-up genome had repeats of 0.6 to 12 kb in 2 to 20 copies and two tandem arrays. Another had
  plasmids and an organelle at 3 to 67 times its depth. Pieces of every one of those were sought in `contigs.fa`, every 500
  bases, and only three of 3,465 were absent.
- **The signal that killed two stopped nodes** in one random schedule. It was not the SIGHUP of an orphaned process group,
  which goes to the whole group: the test and the nodes of other schedules were in it, and lived. Nor was it a lack of memory, by
  the kernel's log, and the thread that had started the nodes had not ended. The sender is still unknown. The history now names the signal.

Two known cases were closed later: [`--force` beside an old run that is still alive](other-samples.md#--force-beside-a-run-that-is-alive), and
[a split after most voters have gone on with under half of the team](one-assembly-for-each-job.md#most-voters-and-under-half-of-the-team).
