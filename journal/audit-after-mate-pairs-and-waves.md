# An audit after mate pairs and waves

The auditor wrote none of the code, and aimed at what is new since `bb507ec`. All seeds were fresh. No run gave a wrong byte, a
wrong count or a false success, or lost an acknowledged batch. Three small defects were found, and are listed below.

## What is promised, and what checked it

The promises are those of the README, [the guide](../tests/edge-cases/recovery.md#when-something-fails) and [the list](../tests/promises.md).
The auditor's own driver shares no code with the project's harness, and is not in the repository. It records each command, exit
code, acknowledgement and answer. It runs 3 to 64 nodes in up to 8 network namespaces, on paired gzip files of `plant` of 2 to 6 Mb,
and on small samples with random traits and options. In each phase it kills, pauses, throttles or cuts off a node or a host, or
restarts it with its own, an old or an empty disk.

| Promise | How it was checked |
|---|---|
| 1. An acknowledged batch outlives a host. | A host or its disk is lost after the closing, and the stream is never offered again. |
| 2 and 3. Counts are exact, and none is answered early. | Clients die and submit again, while lookups are compared with `simulate`'s truth. |
| 4. All seven files are the reference's. | With mate pairs, heterozygous stretches, waves, over 48 nodes, `--parts` and the least memory. |
| 5. A survivable fault only costs time. | A job with one fault must succeed. One with more must succeed, or resume. |
| 6. Exit 0 is true. | Other libraries on a rerun, `--force` beside a live run, and `thresh check` before and after a changed byte. |
| A minority does not go on with a stream. | Clients submit to both sides of a partition. |
| A sound host is not left out. | An undisturbed job on a loaded machine must list no fault. |

All of this ran on one machine. Slurm, power cuts, lossy links and other users' files were not audited.

## The runs

| Commit | Check | Passed |
|---|---|---|
| `1315d55` | The driver, while it was being written | 327 of 337 |
| `461a9d3` | The driver, with assertions | 96 of 96 |
| `37693bd` | The driver | 503 of 504 |
| `37693bd` | `scripts/faults pairs` from seed 7700000, and `random` from 7710000 | 30 of 30, and 100 of 100 |
| `37693bd` | The simulator's four kinds of random seeds, from 7720000 | 1,600 of 1,600 |
| `5fd000a` | The driver | 228 of 228 |

Five of the eleven failures were the first defect below, and the driver now asks with the publisher's command. The others were the
driver's own mistakes. Three looked for `run.json` on every host. One gave 52 nodes the least memory that `plan` names for a few,
which was refused at the start. One took a minority's acknowledgement of an already saved batch for a new one. One expected
`--force` to accept a node that no longer names any reads, which thresh refuses with a remedy that works.
With a byte added to the reference's files, the driver failed every job that used them.

## What was found, and not mended

- Where the nodes of `--peers` name different reads, `thresh check` passes only with the command of the node that published. Another
  node of that host, or of a shared OUT, exits with 0 and then fails the check. The guide speaks of the host.
- When `thresh check` refuses other reads, it prints them as raw JSON.
- True mate pairs beside contigs that are too short to hold them draw the advice to give them with `-1` and `-2`.

After the last fix, at `68477e7`, the same driver was run again with fresh seeds. All 284 schedules kept every promise.
