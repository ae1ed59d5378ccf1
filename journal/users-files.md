# Never destroying a user's file

**Saved state is no longer refused by other builds:** see [saved reads outlive the build](upgrading.md). **Nor is another job's folder set aside:** see [the record](one-record.md). The rest holds.

## The problem

Used as a newcomer would use it, `1e8ecc8` lost data and gave wrong results with exit 0. It deleted reads that lay in
`scratch/node-1/`, a `./secret` under `--state-dir .`, and an input that happened to be `OUT/contigs.fa`. It overwrote a
user's `report.html`. A failed `--force` destroyed the old contigs. `true | thresh assemble -` wrote another sample's
contigs from kept state. The fault tests had found none of this, since they all start in empty folders.

The causes were three. A familiar name was taken as proof of ownership, at 25 calls in ten files. The old assembly was
removed at the start, so that `contigs.fa` could be the sign of success. And whatever was missing from a resumed command
was filled in from the state.

## How thresh knows its own files

| Option | Why, or why not |
|---|---|
| Refuse any OUT that is not empty | The simplest. But `-o .` and `sbatch --output out/log` are ordinary, and it says nothing of files that come later |
| Extended attributes | Lost by `cp` and `rsync`, and absent from many NFS and Lustre mounts |
| Recognise results by their content | A FASTA file that another tool has filtered looks just like ours |
| **A receipt with sizes and checksums** | Survives a copy, and notices an edit. A file is read only if its time has changed |

Drafts, parts and marks come into being before any receipt can list them, so their names hold a checksum of themselves.
Users copy and edit parts, so for those the name [is not enough](bugs/parts-without-a-manifest-are-deleted.md), and a hidden slip lists their checksums.

A node's folder is marked with its job and build. Inside it, only the very names that nodes use are deleted. That list missed a
name on its first run, and the leftover made the next job refuse the folder, so debug builds now assert that every file
which a node opens is on it.

At first, a folder with another job's mark was a reason to refuse. The fault test `with_the_disk_of_another_job` then
failed, and rightly: a host that comes back with the wrong disk should rejoin. The folder is now renamed out of the way,
and renamed back when its own job returns.

## The swap

A lock around the swap would let a paused node block its successor for ever. Without one, a stale publisher could pause
just before it deletes the old `contigs.fa`, wake after its successor has published, and delete the new one. So nothing
visible is deleted directly. It is moved into a private folder of the publisher, which a successor removes first.

An interrupted swap could be rolled forward from its drafts. But the state is still there, and the same command
publishes again from it with no code of its own. OUT has no `contigs.fa` meanwhile, and all that it holds is on a receipt.

## Pipes

An empty pipe used to mean "use what you saved". It is also what a failed producer gives, and nothing tells the two
apart. Allowing it only for the same OUT would still give a wrong answer when one sample is interrupted and the next is
started in its place. So the pipe must bring the same reads again, or the user says `--use-saved-pipes`.

## Builds

A format number, pinned by a test, catches a changed message. It does not catch a changed minimizer order or cleaning
rule, and with those, two builds corrupt a job or a checkpoint just as well. The version is now the release's number
plus a digest of the sources and `Cargo.lock`. It is in the greeting and in the mark of each node's folder. The price is
that a job cannot be resumed after even a harmless upgrade; the message says to finish it with the old build. Only three
formats are read across builds, and tests pin those: the greeting, the receipt and the mark.

## Identity, and what could not be done

A job's identity is a digest of how it was started, its secret and its `--job-name`. We had hoped to tell the jobs of a
shell loop apart with no help from the user. Under `--peers` that cannot be done: hosts may differ in reads and in OUT, so
the command "job 2 on host c" is one that job 1 could just as well have had there. Requiring one OUT everywhere would
break jobs that work today, and would not help a loop that reuses its OUT. The guide now asks for a name, and no longer
for a new secret. Local and Slurm jobs need neither.

Writing the random test showed a further case. With kept state under `--peers`, if one host named other reads, that node
was refused, and the others resumed the old job without it and exited with 0. Now the whole job fails or, if every node
has `--force` and the old job has no stream, starts afresh. The leader decides that. A node cannot discard its state
whenever it sees `--force`, because restarting it with the same command would then cost its batches.

## What the random sequences showed

`crates/thresh/tests/sequences` plants a user's files and runs four to seven random commands. Its first 1,100 sequences
all passed, which proved little, so five bugs were planted:

| Planted bug | Sequences that failed |
|---|---|
| No check for the user's files in OUT | 11 of 60 |
| The old `graph.gfa` stays | 50 of 60 |
| The old `contigs.fa` is not removed first | 12 of 60 |
| Shared files in the state folder are deleted by name | 6 of 60 |
| A pipe is not compared with its saved reads | 0 of 300 at first; then 2 of 120 |

The last needs two nearly equal commands in a row, which independent draws almost never give. Two commands in five now
vary the one before. With that, seed 2393 found a real bug: setting another job's folder aside also moved a file that
the user had put in it. That is now refused. Seed 2327 found another, which depends on timing: under `--peers`, a node
that had discarded its folder no longer knew what its pipe had brought, and the others published the old reads before it
could compare them. The leader now refuses to resume in that case. Both have tests of their own. On the final code, seeds 2000 to 2499 pass.

CI runs 40 sequences. They are all on one host, with nodes that share OUT; Slurm and separate OUTs have named tests only.
