# An independent review of promise 6, and of the fault tests that were changed

The reviewer wrote none of what is checked here.

## Promise 6

The twelve cases in [users-files.md](users-files.md) were run by hand on a debug build, and all held. So did these:

- A kill at each rename of the swap, injected with `strace`, for `reference`, `assemble` and `--parts`. OUT always held
  the old assembly, none or the new one, and a rerun completed it.
- Two commands at once on one OUT, 6 times locally and 12 times under `--peers`. Exactly one succeeded, and OUT held its
  contigs.
- Fifteen commands with different options, one after another on the same kept state and checkpoints. Each gave the
  reference's bytes.

No further way was found to destroy a user's file. The holes were all in *saved reads*: the random sequences never
delete an input, use `--use-saved-pipes` or submit a stream, so they could not meet them.

| Finding | Now |
|---|---|
| With kept state and the input gone, a run that found no contigs deleted the only copy of the reads. | A command that fails never deletes state that it has resumed. |
| With the input gone, `--force` and other `--nodes` discarded the saved reads, and then failed for lack of the file. | It is refused before anything is deleted. |
| `--force --use-saved-pipes` with a touched file discarded the pipe's reads, and exited 0 with the file's contigs alone. | It resumes. With other inputs or nodes it is refused. |
| `--use-saved-pipes` with the wrong state folder read an empty pipe, and exited 0 without its reads. | It fails. |
| `--force` discarded acknowledged reads of a stream because a file beside it had been touched. | The file is read through and compared instead. |
| `--force`, meant for OUT, discarded the saved reads of a job with another name. | That job is set aside, as it is without `--force`. |
| After `--stream s --keep-state`, the same command for the next sample exited 0 with the first one's contigs, before its client had connected. | The closed streams of a finished job need `--use-saved-pipes`. |
| If one file of a pair was gone, a change to the other was not seen. | It is refused. |
| A file that was gone was taken from the saved reads in silence. | There is a warning. |
| `simulate` left lanes of an earlier genome, which `*.fq` then mixed with the new ones. | They are removed. |
| OUT could be a node's folder. | It is refused. |
| `check` rejected unitigs that were made from saved pairs. | It compares each file by itself. |
| By reading: a command could move the folder of a node that another job had only just started. | It takes that folder's lock first. This has no test. |

The tests are in `saved_reads.rs` and at the end of `safety.rs`.

One case remains. A job that is *interrupted* after its streams were closed resumes with those reads, as promise 1
demands, even if the user now means another sample. `submit` then fails, but `assemble` exits 0. A `--job-name` for each
sample prevents it.

## The changed fault tests

The tests of `1e8ecc8` were read beside the new ones. Every check, every kind of fault, all 16 large scenarios and all
five Slurm scenarios of the Python checkers and the shell script survive, with their limits. The tests on real processes
changed only where promise 6, spilling or [versions of batches](batch-versions.md) required it. These had been lost or
loosened, and are restored. All of them pass.

| What was lost | Restored as |
|---|---|
| Adapters in the simulator's reads had shifted its random choices, so all 35 seeds that once failed drew other jobs and faults. | They draw those of `1e8ecc8` again, which was checked against that commit. A checksum now guards it. |
| The council's test of 50 faults in quick succession. A random schedule has about six at most. | `bursts_of_faults_lose_nothing` |
| The council's tests of old disks. | `an_old_disk_catches_up_before_it_votes`, `whatever_old_disks_undo_the_nodes_come_to_agree` |
| The leader's death just after a voter returns was tried with four nodes, where the returner is not needed. | Three nodes too. |
| Five sweeps over moments and cases had between a fifth and two fifths of their cases. | As many as before. |
| Checks that a cut-off leader steps down and that no third follows, that only seeds vote, that a leader is found in 3 s after one of two nodes returns, that a closing is acknowledged in 3 s after full disks recover, and founding on slow disks. | In the same scenarios. |
| The simulator submitted closed streams again after any two harmed disks, which could hide a loss. | Only after an old disk, as before. |
| The bound on the heap for a giant partition had risen from 9 to 13 MiB. | 9 MiB. |
| The four random schedules in CI were drawn anew, and had no old disk and no one-way partition. | A fifth has both. |

On 400 seeds, founding on slow disks first failed 24 times. In the two that were read, the leader's disk alone was slow,
so it was left out as sick and handed over, as it now should. The scenario expects exactly that in that one case.

Three limits were not restored, because they measured a mechanism that was removed in order to use Raft as documented:

- A killed leader was succeeded within 150 ms, and the limit became 2 s. Users see this. With the leader of five nodes
  killed, a small `submit` took 0.05 to 0.11 s at `1e8ecc8`, and 1.6 to 2.1 s at the time of this review.
- A leader that is deaf or mute was replaced within 2 s, and the limit became 3 s.
- Founding was timed on 1,000 bare Raft nodes, and is now timed on 40 whole nodes.

The 3,000 garbled messages for the council's own decoder have no successor of that size. That decoder is gone, and
`door.rs` sends garbage to the one that is left.
