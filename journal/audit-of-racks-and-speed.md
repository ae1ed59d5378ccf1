# An independent check of racks, elastic teams and the work on speed

Coordination, the placing of copies, checkpoints, the rounds and the counting kernels were all redesigned in one afternoon, and long reads were added. This check is by a model
that wrote none of it. It first listed what is new as [P41 to P58](../tests/numbered-promises.md).

**No acknowledged read was lost, and no job split. One plain history gave contigs of half the reads with exit 0. Reading the code found it, and no random schedule did. It is mended.
P44 is broken: steady churn stops a job.**

## Schedules of faults

A black-box checker runs each node in a network namespace of its own, records what clients send and get back, and judges that record against the reference and against counts of its own. The
machine had up to 8 runnable threads for each core, and the builds had overflow checks.

A third of its schedules are now of new families. Several run under an imitated `srun`, with a topology. Jobs of files may have long reads, and may come as shuffled BAM or CRAM.

| Family | What happens | Promise |
|---|---|---|
| Rack | One of three or four racks is killed, frozen or loses power | P41 |
| Two hosts, own files | Any two are lost, also those that alone have the files. Streams and such files have `--copies 3` | P42 |
| Survivors, race | Most hosts are lost, or both sides of a cut publish into one OUT at the same moment | P43 |
| Late task, gone | Tasks start after the others have gone on, or hosts never come | P45, P48 |
| Replacement | Host after host gets a new address and an empty disk, while a stream is open | P46 |
| Resize, requeue | All die, and the job is run on more, fewer or other hosts | P47 |
| Leave, exodus | Up to all but two get SIGTERM, and lose their disks | P49 |
| Upgrade | `4f0f696` begins the job, and this build resumes it | P51 |

| Commit | Seeds | One name | Other breaches |
|---|---|---|---|
| `57577a26` | 500 from 1300000 | 5 | 1300253 is find 3. 1300417 is explained below |
| `57577a26` | 96 of the race, 16 of the exodus and 16 with own files, from 1 | | Race 13 is find 4, and own files 7 is find 3 |
| `1df6ec52`, with the ring of copies and one round | 329 from 1302000 | 3 | None |
| `f10848ee`, with the checkpoint of unitigs | 282 from 1303000 | 4 | 1303067 is find 3 |
| `6219e351`, with the fixes | 48 of leaving, 48 of the race, 24 with own files and 16 of the exodus, from 1 | | Race 47 is find 4. Exodus 16 is explained below |
| `a0949efc` | 500 from 1304000 | 6 | None |

The first row had 493 kills, 200 cuts, 97 pauses, 35 rounds of SIGTERM, 213 empty, old or damaged disks, 14,571 acknowledged batches and 2,203 answered lookups. The last had about as many.
Another 235 schedules ran on builds that were not yet committed. One of those, seed 509, showed find 3 in its log before the judge knew to look for it.

**One name.** In each, host 0 names no reads, and runs the next sample's command under the last one's name. [Nothing can tell that apart](audit-of-the-record.md#schedules-of-faults).

**Seed 1300417.** One host of four was cut off, and published a stream's contigs alone. The others kept their saved reads and said so, which the judge took for a breach of P31. The manual has
demanded just that since `4f0f696`, so the judge was wrong. It now allows it only after a fault, if one other host alone has the contigs and both warnings were given. Nobody else has checked that change.

**Exodus 16.** The two nodes that were left had published before the schedule started the replacements, which found no job and exited with 75. The judge now excuses a replacement that starts after the contigs
have appeared, except under `--serve`. Nobody else has checked that either.

The checker's self-test doctors sound records in 38 ways, 15 of them new, and the judge catches each.

## Aimed histories

| | History | Result | In `4f0f696` | Now |
|---|---|---|---|---|
| 1 | A peer reads a pipe. Its host is preempted, so the producer and thresh both get SIGTERM | **Exit 0 with the contigs of half the reads.** The node postponed the signal, saw the pipe end, and closed the stream | Exit 75 | Mended in `7b37f637`. A producer that dies over 100 ms before the node's signal still looks complete, as any plain pipe does |
| 2 | A job of `--peers` with a closed stream is finished on fewer hosts. The next sample has the same name, and all hosts | The dropped host's folder revives the old job. The new reads are refused, and all exit with 75 | Could not shrink | Such a job may not shrink (`ffc74626`). Its author had found it too |
| 3 | Two nodes get SIGTERM within 100 ms | One exits before the next team has connected, which then waits out 2.5 or 10 s of silence | | Mended in `e2e4cd45`: none in 48 schedules of leaving, or in the last 500 |
| 4 | Both sides of a cut publish into one OUT at once | The result is right, but the loser exits with 75, since its drafts are gone. 1 of 96 | | Mended if the smaller side loses. Open at `a0949efc` if the larger one does: 1 of 48 |
| 5 | A node is cut off from its peers, but not from OUT. The job succeeds, OUT is moved away, and an empty one is made for the next sample | The node assembles alone, and publishes the first sample there. The next command refuses that OUT | It failed at the pause limit | Stays so, and the manual warns of it |
| 6 | One of 16 peers loses power whenever a team has had two thirds of the longest phase | **Exit 75 after 23 to 25 losses,** in all three runs on `6219e351` and `a0949efc`. In the one that was traced, every team began `pile` again, and none finished it | Known to fail | Open |
| 7 | Two hosts are lost at once | 1.11 and 1.12 times the CPU time on those two commits, where P44 allows 1.1 | Not measured here | Open |

These held:

- **Equality with the reference.** Each draw has a profile of up to 1.5 Mb, a depth, perhaps long reads or mate pairs, a format, options, and 1 to 36 nodes, half of the time at the least `--memory`. It kills one node, three or all, or starts from
  the kept state of other options. All results were the reference's bytes, and no least memory was exceeded: 30 or 40 draws on each of the five commits above, 67 on builds between, and 10 at 5 or 9 Mb on `f10848ee`.
- **Three samples at one path,** two of them with the same size, ends and time. Forty histories of ten commands each ran under `--peers` or `srun` on `1df6ec52`, on changing hosts, with kills, `--force` and `--keep-state`. None gave another sample's contigs.
- A host that was said to be `--gone` comes with a file of its own, and is refused.
- A stream of gzip mates that `4f0f696` has saved is closed by this build.
- Aligned BAM and CRAM 3.0 and 3.1 give the contigs of FASTQ. A cut file, and a missing or wrong reference, are refused.
- Long reads of another genome, or at 0.4x, change nothing and draw a warning. No unsupported base is in upper case, and none of 245,932 well-read true 31-mers is in no file.

## Tests that were changed

Every test function of `4f0f696` was compared with its successor by a script, and the helpers of those that had changed were read. [The earlier check](audit-of-the-record.md#tests-that-were-changed) has those of the job's record.

| Change | Verdict |
|---|---|
| `subgenomes_that_differ_unevenly_stay_apart` has an easier sample, and three uneven subgenomes need no longer stay apart | **Looser, and the product is worse:** both old samples are now collapsed unless their size is given. Since `4990a7da` the tests demand the exact advice and that nothing is lost, and the changelog says so |
| `a_very_deep_molecule_that_is_read_alone_is_complete` expects null where it had 1.0 | **Looser, and the product gives less.** It has been renamed, and the changelog says so. `evaluate` must still give the figure |
| `an_allele_with_as_many_kmers_as_a_contig_has_bases_is_an_alternate` demands the k-mers of each allele, and not the allele whole | **Looser.** The old assertion failed. The product is mended, and the assertion is back (`77bb2fcc`) |
| The 22 tests of `profile.rs` and three of the report's estimates went with their module | Most have successors on assembled samples. Two had none, and are back in `4990a7da`. **`three_close_copies_count_once_or_three_times` has none,** and such samples now get a size that fits neither reading. That is a known issue, with no expected failure |
| The scaffolds' floor is 108,500 bases instead of five times the contigs' N50 (`1af4f15c`) | As strict. With `4f0f696`, five times that N50 is 108,328 |
| A deep molecule may leave up to 72 errors among the alternates; over 600 alternates must be placed, instead of half; substitutions do not count towards their length | As strict as keeping every trusted k-mer allows. The contigs are judged as before |
| Eight tests of the old rules of cleaning, and four of bubbles | Replaced by tests of the one test for errors, which needs three reads and both strands |
| Thin contigs, molecules in pieces, thin stretches and variants | As strict, or stricter |
| Thirteen scripts of open bugs | They were expected to fail. One is now a stated limit, and the others have like samples as tests |
| Orphans, wrapped FASTQ, bzip2, xz, BAM and long reads beside pairs are no longer refused or warned of | Overturned. What is still refused has more cases |
| The tests of `4214dd56` | As strict. The three that the earlier check found looser are tight again |
| Only one side of a partition has a team, instead of a leader; the polls; another number of tasks | Overturned, and as strict for the new rules |
| The simulator's judge | Stricter, since it judges every leader, and demands progress of survivors. **Looser in one point:** it lets a cut-off leader leave out sound hosts under `--serve` too. A later change excused all clients for one stale list. Both are tight again |
| The ring of copies: a second loss while copies are restored, the wait for `saved`, the unit tests of placement | As strict |
| The simulator's sick host is now one that holds a batch | As strict, with the same limits and seeds. A host without one would hold nobody up |
| The expected failure of a crawling disk no longer names where the job is stuck | Looser, but it guards no promise |
| A requeued job enters `clean` instead of `count`; the damaged graph | As strict |
| The faults that were aimed at cleaning fell into the new saving of unitigs | **Looser,** though no line of them had changed. `8c002cb9` strikes amid the passes again |
| A loss at every second of over 20 waits in extending, instead of every third of over 28 | As strict: nine losses at least, as before |
| The sample with over 600 placed alternates grew from 500 to 700 kb | **Looser.** The floor is now 870 |
| The floors of `quality.rs`; the new kind of end in the rules of cleaning | No floor is below that of `4f0f696`. The rules have more cases |
| Other nodes are killed among the forgeries; all replaced nodes are wiped first; the damaged part is one that has contigs | As strict. Each restores the case that the test was written for |
| The simulator's `end_load` excuses a client that has given up (`a6a3aeec`) | **Looser.** One scenario needs that, and all six got it |

## Not checked

Real Slurm, NFS and racks; disks that give errors; more than 36 nodes or 9 Mb; P10, P17, P18, P35 to P40, P57 and P58. No schedule has a pipe.
No build after `a0949efc` was run, and no test that has changed after `c7b49988` was read.
