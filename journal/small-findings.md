# The small findings of the reviews

The reviewers of 9a3407d also listed findings for which they wrote no script. Each row says what became of one. "Item" is a row of
their list of known defects.

## Commands, files and figures

| Finding | What became of it |
|---|---|
| An empty `THRESH_LOG` or `THRESH_JOB_NAME` gives exit code 2 | [Fixed](bugs/empty-variable-is-refused.md) |
| A panic that recurs gives 75 | [Fixed](bugs/recurring-panic-asks-for-a-retry.md) |
| Escapes in a file's name reach the terminal | [Fixed](bugs/escapes-reach-the-terminal.md) |
| A user who can only read OUT blocks every job with a lock | [Fixed](bugs/second-host-on-nfs-deletes-a-running-jobs-reads.md) |
| A failed last sync gives 75, with the new contigs in place | [Fixed](bugs/killed-after-publishing-does-not-resume.md): the same command then succeeds |
| A failed reading of the receipt leaves the old assembly, with exit 0 | [Fixed](bugs/failed-stat-leaves-old-scaffolds-beside-new-contigs.md) |
| Parts are evaluated in place of an assembly that cannot be opened | [Fixed](bugs/copies-that-differ-on-two-hosts-pass-as-one.md) |
| One read error unpairs the mates, so that `--force` deletes streams | [Fixed](bugs/one-read-error-unpairs-the-mates.md) |
| `--unitigs` reports the pairs of kept state | It went with [another fix](bugs/single-is-ignored-for-streams.md). Tried again, it reports none |
| Item 21: `check` prints raw JSON when the reads differ | Tried again, it names the file that differs |
| The log and `run.json` do not say that `evaluate`'s amounts are too low | [Fixed](bugs/small-false-statements-of-the-guide.md) |
| A circle may repeat k or more of its first bases | The rule is sensible, and the guide now describes it |
| No document says how to join `--parts` | The guide now gives the command |
| Item 23: a plain file that ends between two records looks whole | No reader can tell, and [the documents](../tests/promises.md#what-is-not-promised) now say so of files too |
| Item 35: a neighbour can make a job fail, or delete results | Whoever may write to a folder can do that, whatever thresh does. `check` notices |
| A `submit` that is running does not find a local job that is resumed on other ports | It is no bug. Both fail loudly, and the guide says to supply the reads again. A client that followed the folder could reach the next sample's job |
| A requeued batch script that ends at its early `check` leaves saved reads in the hosts' `$TMPDIR` | [A bug](bugs/requeued-script-leaves-the-state-of-its-finished-job.md). Nothing is lost, and the job's result is whole; the folders only take room |

## Suspicions of later testers

| Finding | What became of it |
|---|---|
| The mark of a result that was given up can survive a success | [Fixed](bugs/late-publisher-brings-back-the-mark-of-a-given-up-result.md) |
| Two assemblies with one id could be mixed by a swap that is killed | [Fixed](bugs/swap-mixes-two-assemblies-with-one-id.md) |
| The names of parts could collide once state with a lower epoch is restored | Not changed. An epoch also has a random number of its leader's, so two equal counters give one name once in a million times. The manifest has each part's checksum, which `check` and `evaluate` compare |
| A named pipe whose writer dies before opening it keeps a job waiting | It is no bug. Nothing tells that writer from one that has yet to start, and `cat` waits too. The guide now says so |
| `--list` skips lines that begin with `#` | They are comments, and the guide now says so |
| A mark that is joined to a word, as in `xr1.fq`, pairs nothing | That keeps `cultivar1.fq` and `cultivar2.fq` apart. Such mates draw a warning, and the guide now gives the rule |
