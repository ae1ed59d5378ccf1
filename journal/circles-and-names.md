# Circles, names and one parser of sheets

**The problem.** The crate `thresh` had 38 entries side by side. Modules imported each other in circles, and ever more of them. "Spare", "part" and `Stage` each meant three or four things. The workflow and `matrix` each parsed sheets by rules that were meant to be the same.

## Circles

[An earlier tidying](tidying.md) had removed all circles, and nothing kept them away. `scripts/check-circles` now fails the lint. It counts modules that share a parent, each with all below it, and follows re-exports.
A parent and its own child may use each other.

| Commit | Circles | Modules in them |
|---|---|---|
| `4d8eec97` | 11 | 32 |
| `a0476b4d` | 20 | 63 |
| `7ac1799a` | 38 | 141 |
| Now | 1 | 2 |

- Most needed one type or constant to move to where both users find it. The largest, of 15 modules in `assembly`, also needed a trait, by which `Reads` no longer names the regrouped store.
- **In seven, the two sides still use each other,** and the helper has only become a child of its one user: the groups of a pool's buckets, a table's sealing, a node's backup, the roster's early losses, the pieces of purging, a socket's two handles, and the roles of a `Context`.
- The one that stays is true: a CRAM file is an input, and so is its reference.

The script reads text, and so misses a method that another module has added to a type.

## Names

| Was | Is |
|---|---|
| A spare replica; a spare folder of `srun` | An *extra*; a *fallback*. The folder is still called `spare-N`, since users have such |
| A part of a checkpoint; of a batch; of the packed index | A *portion*; a *run of quarters*; a *band* |
| `Stage` of a record; of a shuffle | `Milestone`; `StagingBuffer`. A record's field is still written as `stage` |

The plain verb "to spare" stays, and so does "part" for a stretch of a sequence. The move broke two tests of the simulator, which filtered the log by a module's path. They were not run before it landed.

## Sheets

`thresh` now decodes a sheet and finds its rows for both, and the workflow calls the hidden `thresh sheet`. Its Python judges only names and files, and has 125 lines for 219.
The two parsers had differed in three ways. Both now take a quote after spaces, and 50 MB. Only the workflow lets a library guess an encoding, since its names are ASCII, while those of a matrix would be garbled.

## Old data

The aim was to convert old data once, on opening. That is so for folders, records and manifests. The other branches could not follow, since they do not translate anything. They make up for what an old release never wrote down.

| Not written down | Why opening cannot supply it |
|---|---|
| By which rules a batch was parsed, and whether its file was BAM | Only reading the file again tells, which the team does when it compares |
| The results and links with which a job began | They have changed since. "Unknown" is the conversion |
| The closings in a receipt | Only the job that has made the result can tell them from its id |
| The tables in a matrix, and a checksum of a table's threshold | The folder may be a colleague's. Both are now in `panel/src/upgrade.rs` |

A second look went through every mention of an earlier release in the code, to find what could still move. **Nothing was moved, and the aim is missed.** Six files convert on opening: `record/upgrade.rs`, `state/first_release.rs`,
`first_manifest.rs`, `manifest_format.rs`, `segment.rs` and `panel/src/upgrade.rs`. The others are of three kinds:

| Kind | Where | What stands in the way |
|---|---|---|
| A field or a file may be absent, and is then read as unknown | `job_state.rs`, `source.rs`, `provenance.rs`, `state/record.rs`, `last_team.rs`, and `description.rs`, `reader.rs` and `sums.rs` of `panel` | That is a default at the place of opening already |
| The code must act on "unknown" | `results.rs`, `receipt.rs`, `output/mod.rs`, `state_place.rs`, `files/src/state.rs`, `inputs/mod.rs` | A conversion would have to invent the value. A wrong guess would give up saved reads or replace a result |
| Reads that were parsed by other rules | `parse.rs`, `whole.rs`, `compare.rs`, and the origin of `stamp.rs` in four files | To convert a batch is to read its file again. That takes the team, and the file may be gone or on another host |

## The workflow's tests

They ran one after another, and mostly waited for Snakemake to start. Each now has a process, and they run side by side with each other and with the script's own panel.
On a machine with a load of 70, four at a time, the script took under 355 s with the installation of its packages. In CI it had taken about 640 s. CI runs six at a time.

## Lines

These are lines of code, without tests, comments and blank lines. Tidying added some, as last time: each new file has its imports. The last column also has other work of the same hour.

| Crate | `a0476b4d` | `7ac1799a` | `341b2331` |
|---|---|---|---|
| `assembly` | 4,927 | 6,669 | 6,665 |
| `chromosomes` |  | 1,359 | 1,367 |
| `cluster` | 17,222 | 18,777 | 18,793 |
| `dna` | 356 | 356 | 356 |
| `evaluate` | 841 | 898 | 898 |
| `exchange` | 1,910 | 3,462 | 3,566 |
| `files` | 2,980 | 2,992 | 3,066 |
| `graph` | 5,937 | 5,356 | 5,471 |
| `hifi` |  | 1,412 | 1,414 |
| `long-reads` | 1,175 | 1,173 | 1,173 |
| `pairs` | 5,826 | 7,016 | 7,031 |
| `panel` | 2,262 | 2,477 | 2,587 |
| `pool` | 1,130 | 1,527 | 1,527 |
| `reads` | 6,840 | 8,395 | 8,496 |
| `reference` | 2,613 | 3,375 | 3,375 |
| `report` | 2,218 | 3,231 | 3,243 |
| `rules` | 6,505 | 11,650 | 11,654 |
| `shuffle` |  | 1,055 | 1,176 |
| `simulate` | 2,145 | 2,949 | 3,097 |
| `slices` | 1,079 | 1,193 | 1,195 |
| `table` | 5,110 | 5,643 | 5,643 |
| `thresh` | 9,320 | 9,951 | 10,096 |
| `transport` | 627 | 971 | 975 |
| `version` | 2 | 2 | 2 |
| All | 81,025 | 101,889 | 102,866 |

## The scripts of old bugs

Of the 189 that count, 187 held with a build with assertions, made just before `341b2331`, and none showed its bug. One ran out of time at a load of 150, and held with a later release build.
The other gives two nodes 114M, which `7ac1799a` already refuses as too little. It holds with 130M.
