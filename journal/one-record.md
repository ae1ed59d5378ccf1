# One record for each job

**Problem.** At `4f0f696`, eleven kinds of file said which job or reads these were, and three launchers each weighed them in their own order. Every guard had left a way round it:
`gzip contigs.fa` [let another sample's reads in](bugs/compressed-contigs-let-another-samples-reads-in.md), and so did [a second file](bugs/kept-reads-are-not-held-against-an-assembly-of-other-paths.md).
A job of `--peers` was also known by its number of hosts, so the same name on one host more was another job, and stranded acknowledged reads without a word.

## What there is now

A job has one folder, `STATE/job-ID`, with `node-N` in it. Each node keeps a copy of the job's `record.json`. [`decide`](../crates/thresh/src/record/decide/mod.rs) turns a command and the records into
resume, begin or refuse, without I/O, and [a table](../crates/thresh/src/record/decide/tests.rs) of 78 rows tests it.

| At `4f0f696` | Now |
|---|---|
| `inputs.json`, `lineage.json`, `lineage-*` | The record. Under `srun` one more copy lies in `OUT/state`, with an empty file for each disk |
| `.thresh-finished-*` | The record, which outlasts its batches |
| `pipe-*.json` | Nothing. The manifest had the closing all along |
| `displaced-*` | Nothing. A node that joins another job than its folder's moves that folder out, once, and goes on in an empty one |
| `node-N.of-*` and `node-N.old-*`, which users renamed | A flag in the record. A job's folder can be given as `--state-dir` |
| `.thresh-job-*` | It stays, as the proof that thresh made the folder, and has a digest of the name in case the record is damaged |
| `manifest-N` | It stays: what the running nodes have agreed on |
| The receipt, `.serving-*`, `.given-up-*` | They stay, since publishing was left as it is |

## Which saved reads serve a command

The old rule was that they serve unless a result speaks against them. So anything that silenced a result let them in.

| Option | Verdict |
|---|---|
| Keep that rule, and let a receipt speak without its last file | It mends `gzip`. But a copy of the assembly, a path that is spelt otherwise or a new OUT still get the last sample's reads, with exit 0. Not built |
| Always ask for `--use-saved-pipes` once a file is gone | Simplest. But a requeued job whose scratch copy is gone would stop, and scripts would give the option always, which is no check. Not built |
| **They serve only if something speaks for them** | Chosen. That is a receipt with their checksums, the very command that saved them, or the user's word. A receipt that speaks against them outranks that word |

The price is one break: with the files gone, kept reads go into *another* OUT, or judge an assembly that has no receipt, only under `--use-saved-pipes` or a `--job-name`. Nine tests did that
without either, and now give the option. A state folder inside the result of its reads, as in `--state-dir out/state`, needs nothing, and neither does `--force` into the same OUT.

The receipt's one digest of all reads could not be used, since it includes the job's random id, and so differs between two jobs of the same file. Sources are compared one by one instead,
by checksum or, where they were paired or cut differently, by stamp. Receipts now also list what each stream was closed with.

## Choices

| Question | Options | Why |
|---|---|---|
| One file, or the record beside the manifest? | The record as the head of the manifest's two files; **two files** | They have different writers and lives. A launcher writes the record before any node runs and after all have ended, and it must outlast the manifest when a folder is deleted. If both manifests are damaged, the record still shows that the batches can be made again |
| One copy for the job's folder, or one for each node? | **One for each node** | Peers that share a state folder name different inputs, and many hosts that replace one file fail on NFS |
| The id of the folder | The id that the leader draws; **one that the launcher chooses** | A node needs its folder before there is a leader. Peers take the first free id after a digest of the name, so those that share a state folder mostly choose the same |
| Who decides under `srun`? | The task that draws up the list, from all records; **each task, and the list joins their verdicts** | Any of 400 tasks may draw up the list, and each would read 400 records from the file server. The list still judges whether enough folders are in reach, which no one host can see |
| Another number of hosts | Resume; **find the job, and then refuse or begin** | Resuming needs the addresses out of the job's terms, which is work on coordination. It is now one clause of `decide`. A job with a stream is refused under `--peers` too |

## One name for two samples

The black-box checker broke a promise in 29 of 806 schedules, all with one `--job-name` for two samples. They are of two kinds.

| Schedule | At `4f0f696` | Now |
|---|---|---|
| A node misses the stop, and the next job starts (P11) | 4 of 4 | 0 of 6. [A client had gone on to the next job](bugs/waiting-client-is-answered-by-the-next-job-of-its-name.md) |
| Host 0 names no reads, and starts its next sample before it has joined the last (P14, P26, P30) | 4 of 4 | The same |

A node whose inputs or OUT differ from those that the job has recorded for its rank was refused already, and neither kind gets past that check. In the second, the job has recorded nothing for rank 0, since its
own node 0 never ran. The commands that do run are exactly those of a sound job whose first host names no reads and has an OUT of its own. To refuse it, all peers would have to give one OUT or list each other's reads,
which ends jobs on hosts that share nothing. So it stayed a limit, and two names prevent it. [The form of its OUT](bugs/host-without-reads-publishes-the-last-sample-under-one-name.md) now shows most such cases.

Of 217 further schedules of all families, three had a breach of that second kind. In one more, seed 710018, a node ended by SIGHUP. thresh sends no such signal, and the shell that had started the checker
exited within seconds of that, but the cause is not proved. Its record was not kept, and six runs in the foreground held.

The simulator passed but for seed 27 of `links_that_the_job_itself_fills_cost_no_host`, whose sixteen thin links do not get through three rounds in time. It fails in the same way on the commit before this change.

## Lines

Without tests, comments and blank lines, in the 27 files for identity, resuming, `check` and the launchers: 4,204 at `4f0f696`, 4,267 just before this change and 4,292 after it. The upgrade from that release adds 379. The design review, with a slightly different list, had counted 4,250 and expected 2,800. **That is missed.**

I had expected the layout to take the guards with it. It took the renaming, the four places that looked for a folder, and the second way to clear one. But what went was replaced by about as much:
sources compared by checksum, the seal, a folder that a running node can leave, and copies of a record to merge. The rest are cases that tests of promises pin one by one, and that no layout removes.

| What is left | Lines | It could go if |
|---|---|---|
| The leader's adoption and admission | 390 | Only open streams needed every node to be heard |
| Pipes that are compared, spooled and restored | 330 | A pipe were always read anew |
| Nodes without a usable disk | 190 | A new job of `--peers` did not need every node |
| Numbering the tasks of `srun` after their folders | 240 | A folder were not tied to a rank, as an elastic team needs anyway |
| `check` | 190 | |

## What I got wrong

- A task of `srun` first passed on *any* error of its own as a refusal, so one host that could not read a file would have failed the job. Only what the records say is passed on.
- The result around the state folder first counted even if that was the command's own OUT, as it is by default. An evaluation into a used OUT then vouched for the last sample's reads. The test with a path spelt otherwise caught it.
- Each job of `--peers` that was killed at its end first left a folder with its record, and every later command read and synced them all. The sweep that puts a fault at each call in turn never ended, since the calls grew faster than it went.
  A record of an end now takes over the earlier ones.
- On the model of NFS, whose locks stay on their host, several tasks tidied one folder at once. One wrote its record after another had removed the mark, and such a folder kept every later job out.
  The writer and the remover now each look again, and a folder without a mark counts only if it has batches.
- Naming a job's folder did not at first vouch for its closed stream, though renaming the folder back had. The test of a host that keeps the only copy caught it.
