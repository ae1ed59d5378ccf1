# An independent audit of the promises under faults

The auditor wrote none of the code that is checked here. Raft had just become in-memory with a manifest, and checkpoints,
reading in slices, trimming, spilling and joining by pairs were new. The recorded tests had not been run since, and they
use only single, untrimmed reads, so no random schedule on real processes had met the default assembly.

No run gave a wrong count, a wrong byte or a false success.

## What is promised, and what checked it

The promises are those of the README, [the guide](../tests/edge-cases/recovery.md#when-something-fails) and
[the list](../tests/promises.md). All runs but the launcher's record what clients send and get back, and check that record.

| Promise | Checked by |
|---|---|
| An acknowledged batch is on two hosts, and outlives the loss of one. | random, large, pairs with a stream |
| Counts are exact, though batches are sent again. Other reads under a saved name are refused. | random, large |
| A lookup sees every read, and none is answered early. | random, large |
| The contigs are the reference's, whatever died, paused or was cut off. | all; pairs and the launcher compare the graph too |
| Too great a loss ends with an error and no contigs, and part of a stream is never assembled. | random |
| A survivable fault only costs time. A node may return with an old, empty or damaged disk. | all |
| The same command resumes after Ctrl-C or the death of all nodes. A local run restarts its nodes. | the launcher; all kill every node at once |
| Too little memory only makes a job spill. | pairs and the launcher, at the least that is accepted |
| A node that was cut off while the job ended succeeds if it shares OUT. | pairs, in which no node may fail |
| Damaged spills, a changed input, trouble in OUT and other jobs do no harm. | large |

Promise 6 has [its own review](review-of-safety.md). Full or slow disks, lossy links, Slurm, `--parts` and the loss of
unsynced writes were left to their named tests.

## The runs

All used release builds, fresh seeds and eight cores of a heavily loaded machine. They were spread over four builds, from
`94c7c43` to `ff69072`, since fixes were still landing.

| Kind | Size | Runs | Kept every promise |
|---|---|---|---|
| `scripts/faults random`, seeds from 910000 and 920000 | 2 to 7 nodes | 270 | 269 |
| `scripts/faults large`, seeds 4711 to 4713 | 64 nodes, a genome of 10 Mb instead of 100 | 37 | 34 |
| `scripts/faults pairs`, which is new | 8 to 64 nodes, gzip pairs of 2 to 20 Mb at 40x | 204 | 204 |
| The launcher: kills, pauses, Ctrl-C and reruns with wiped, old or damaged folders, by a script that was not kept | 8 to 16 nodes, gzip pairs of 2 and 5 Mb | 70 | 70 |

The random schedules had 65,423 acknowledgements and 7.0 million k-mers looked up, and altered reads were refused 167 times.

Each planted bug was caught under the promise that it breaks, in 24 schedules each. The early barrier failed 21 of them,
the single copy 14, and the missing deduplication 5.

## The four runs that failed

- In random schedule 910021, a node died of a signal while the harness had it stopped. A stopped process can do nothing,
  and the kernel logged no lack of memory. The likely cause is a signal from another program, as process ids were being
  reused quickly, but that was not proved. The other nodes finished with the right contigs.
- `lost_gzip_reader` killed every node that had the file open. That used to be one node, but with slices it was 27 of 64,
  voters included, and the job rightly failed with an error. The scenario now kills one reader. Its former subject, a
  successor that takes long to get past what is saved, is now `lost_zstd_reader`, with the same checks.
- That new scenario twice missed its moment, because it trusted the job's total. It now uses the true size of the text.
  Both scenarios then passed.

A first trial of the schedules for pairs is not counted. It gave some jobs less than the minimum of memory, which they
refused at the start, so the harness now asks `thresh plan`.

## The repeat after the last fixes

At `3af30ae`, on fresh seeds, every run kept every promise: 240 random schedules, 17 large scenarios, 114 schedules for
pairs and 30 of the launcher. The three planted bugs failed 21, 8 and 3 of 24 schedules. Only a correction to the total of
the progress bar came later.

A further check of the audit's own edits found that the new trigger of `lost_zstd_reader` had hidden a real fault: ingest
counted the file twice in its total. That is fixed, and the scenario has its first trigger again. `lost_gzip_reader` was
tried once with the first trigger too, and never saw four fifths of the job's guessed total. That was a second fault:
reading in slices took its total from the size of the file, where a single reader samples how well it is compressed. Both
now sample it, and both scenarios pass with their first trigger.

## Two wrong figures, which change no result

- Ingest counted the batches of a zstd file twice in its total, so its progress ended near one half. It no longer does.
- A new leader records a fault with the phase `start`, and with the time on its own clock. In `run.json`, the times of
  faults can therefore go backwards.

## The fault tests that were changed

| Change | Verdict |
|---|---|
| The rig counts waits as steps in `extend` and `spell` too. | As strict. Holds that were never reached now are, and no assertion changed. |
| Founding on slow disks allows a second leader if only the first one's disk is slow. | Stricter than the version before it, which did not found on slow disks. It is weaker than `1e8ecc8` in that one case, by design, and it demands an exact count and a recorded fault. The old case of a fast leader with slow followers had no successor, and has been given one. |
| A killed leader must be succeeded in 400 ms instead of 2 s. | Stricter. |
| A lossy or thin link stays for good only if there are three hosts. | The old test was wrong, since no time limit is promised if the sick host is one of two. But the change left nothing to show that such a job finishes at all. `a_job_on_two_hosts_finishes_over_a_bad_link` now does. |
| The scenario of spread voters started the lost hosts again before it finished. | Weaker, and no longer needed. It was undone, and passes. |
| The slow but healthy disk takes 70 ms instead of 80. | It follows the threshold, which went from 100 to 80 ms. Hosts are left out sooner than before, on purpose. |
| Failures exit with 75 or 1. | As strict. Each test still demands one code and the same words. |
| `latency.rs` restores four time limits of the council. | The limits are the old ones. It times the first entry of a new leader plus a round trip, and not a real command, and its job of 1,000 nodes assembles nothing. The judge asks for one copy only in a job of one node. |
