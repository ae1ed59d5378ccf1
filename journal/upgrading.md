# Saved reads outlive the build

## The problem

Every folder was marked with a digest of the sources, and any other build refused it. That was safe, since no format could be misread,
but an upgrade stranded reads that had been acknowledged. Nothing on disk had a stable format either: the manifest was `postcard` of a
dozen Rust types, among them `Fault` of the report. One new field would have made every manifest fail to decode, and that counted as damage,
so the job would have begun afresh without a word.

## What has a version now

| What | How | Pinned by |
|---|---|---|
| Batches, segments | Their bytes are unchanged, but for one flag | `store/formats.rs`, byte for byte |
| The manifest | Format 2 is JSON. Format 1 is decoded by frozen copies of the old types, and passed through the same JSON | The same, with a manifest in which every field has a value of its own |
| The folders and records | `record/upgrade` moves those of 4f0f696 | `tests/ownership/upgrade.rs`, on seven jobs that 4f0f696 has saved, 21 kB in all |
| Checkpoints, connections | Still the build. A rule of assembly can change without any format doing so | |

A sound file in an unknown format is an error, and no longer counts as absent.

| Option for the manifest | Verdict |
|---|---|
| Keep `postcard`, and pin it | Each change of a type needs another frozen copy of all types. Letting hosts join will change `View` |
| **JSON** | Fields can be dropped, or added with a default. The pinned example takes 2.1 kB instead of 0.37. It is written only when the team or a stream changes |

## The parser is part of the format

I first took the bytes for the whole format. But the same text now gives other batches if it has U, or qualities in Phred+64, and a batch is
known by its digest.

- **A file** that was half saved would have been finished by other rules, since its stamp had not changed. Old records lack a flag, so their
  stamp is ignored, and the file is compared. That costs one reading. If it differs, it is read anew, and the result is the reference's.
  Salting the fingerprint of such files would have made them count as changed, which ends a job that also has a stream.
- **A stream** is bound to its digests, so its own reads would have been refused, and it could never have been closed. The manifest now says by
  which rules the job's clients read. The old rules cost two branches in the parser.

## Moving the folders

A mark is a digest of the job's name, so a command can upgrade only the jobs of its own name. The others stay where they are.

The folder, its mark and the checksums of its manifests all change, and no one call does that. The first step writes the whole plan into
`record.json`, each later step can be repeated, and the last is the move that makes the folder visible. Building the new folder beside the
old was not tried: it needs hard links or a second copy of all reads, and both folders are visible for a while.

The tests kill the command at each of its calls, empty all unsynced files, and resume every distinct state from the saved reads alone. Resuming
after every call, with injected errors too, passed as well, but took 450 s.

Larger jobs of 4f0f696 were killed 70 times while two clients were submitting: local, with `--peers`, and as six tasks on three hosts. All resumed
with the bytes of the reference. So did twelve tasks that shared one state folder on the model of NFS, whose locks reach no other host.

Absolute paths are part of a job's identity. So the archive is made and unpacked in `/tmp`. `/proc/self/cwd` does not serve, since OUT is
resolved, and a mount namespace is not open to every user.

## What is left

- A full or sick disk cannot be upgraded, and its command says so.
- A job that 4f0f696 had published, and that was killed before it had cleared its state away, needs `--force`. The id of a result depends on the options' types.

## The build id

`cluster/build.rs` hashed the command line's sources too, so any edit there compiled `cluster`, its unit tests and the simulator again. The digest
is now the crate `version`, which only `thresh` uses. In `thresh/build.rs` it would have compiled the allocator again at each edit.
The executable declares it to `cluster` once. It is not in the job's configuration, because a child that is started after the binary has been
replaced would then claim its parent's build.
