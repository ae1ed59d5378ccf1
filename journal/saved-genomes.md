# Saving an assembly or a relative with the reads

## The problem

Twelve bugs had one cause. `--assembly` and `--relative` were read last, by code of their own, under a key that only the members' memory held.
So the guards of the reads missed them, a lost host failed a job that had said `saved`, and `check` went by a stamp.

## The options

| Option | For | Against |
|---|---|---|
| Make each a source in the manifest | One path for all inputs. The copier and the upgrade would cover them | See below. It was designed, and not built |
| Read it early, and keep a key for each process | The smallest change | Each allocation still reads it again, and the next stage's checkpoint deletes it |
| A key that is the digest of the content | No version of another file can be taken | A new process must read the file to learn the key |
| **One key for the paths, with the versions and the digest in the checkpoint** | A new process needs only a stamp | Two versions can be under one key, so each is held against the files before it is used |

The first was the aim, and lost for these reasons, which were found by reading and not by a trial.

- **The sources are the job.** They never change once it has begun, and succession, resuming and deleting all rest on that. Genomes change from one command of a job to the next, as when kept reads judge one assembly after another.
  The coordinator would need a new way to exchange sources, and about ten places that ask "are these the same inputs?" would need to leave genomes out.
- **A source is one file or two, which each namer has.** A result in parts is many, of which each host has some, and all hosts name a genome that only one need have.
- **A batch has no names, no case and no seams.** A second format of batches would have to open in every later version.

So the code for genomes has not gone: its file grew from 175 lines to 300, and the sources by 270 in all. No stored format changed, since checkpoints belong to one build.

## The rule

- The team reads them during ingest, once clients are served and before any file of reads. It waits for their copies, and `saved` waits for their sync.
- Their checkpoint has a role of its own, which no stage replaces.
- The digest is a CRC-32 and the length of the names and letters. A CRC can be combined, so slices, parts and compression do not change it, and it is taken while parsing. The receipts trust the same 32 bits.
- A saved genome stands in for a missing file only for the unfinished command that has saved it. `--use-saved-pipes` alone is not enough: it is given for the reads, and a pipeline whose assembler has failed would judge the last assembly again.

## Wrong guesses

- The id of a result had a part that was new for each command, and that seemed needed so that a resumed job does not take its outdated result for a success. But no node goes by a result that was in OUT at its start. Removing it mended [a lost result](bugs/restored-stream-job-with-a-relative-replaced-a-result.md).
- "The same command" was first known by OUT and the id of the result there. Kept reads give the same id again, so a test took an old relative. It is now known by the time of that receipt too.
- Holding a checkpoint against the files was thought to make its versions harmless. With the file gone, [an old one was taken](bugs/returning-host-brought-back-a-replaced-relative.md).

## Cost

`714e4fe5` against `c8afa33a`, in turn on one machine of 32 cores, five runs each. The results had the same bytes.

| Job | Before | After |
|---|---|---|
| `scaffold` of 600 Mb along a relative | 1.51 s (1.50 to 1.61) | 1.65 s (1.58 to 1.68) |
| Pairs, 30 Mb at 25x | 1.19 s (1.15 to 1.20) | 1.19 s (1.18 to 1.25) |

The 9% were not divided among the digest, the wait for the copies and the sync.

## What is left

- An upgrade reads a genome again, so it needs the file.
- A host that leaves while there is no team hands over its own reads, and not a genome that is still unread.
- Repeated names in a relative are found only after the assembly.
