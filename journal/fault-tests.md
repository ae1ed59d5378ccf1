# What the fault tests found

**The council and the bench that some of these bugs were in are gone:** see [the simpler coordination](coordination.md). Faults are still aimed as described.

**Problem.** The fault handling was written in one go and had never met a fault. Killing a process after a delay proves
little: a small job passes through a phase in milliseconds, and nobody knows where the blow fell.

**How faults are aimed.** Three ways were considered, and only the last was built.

1. Poll the status, then strike. Reports are up to 250 ms old, which is longer than most phases of a test's job.
2. Fail points in the executable, behind a feature. `cargo test --release` would then leave a binary that can be made to
   fail where users look for theirs.
3. The test executable starts itself as each node, and runs the real command on a `Platform` that it has wrapped. All that
   the product gives to this is an `Observer` of phases and one function argument. A node is held *within* a phase,
   after some units of work or some exchanges, and the test strikes only once it has seen that. The script is a file that
   is read before every frame and disk call, so a cut needs no acknowledgement. The launcher is tested unwrapped.

Half of the reads are streamed and cannot be had again. With files alone, a lost batch is silently read a second time.

**Bugs.** Of the first 159 tests, 152 passed at once, among them every kill, stop and partition aimed at a phase. The trouble was at the
edges: files, disks, and the start and the end of a job.

| How it showed | Cause | Fix |
|---|---|---|
| A file overwritten during ingest gave 172 contigs instead of 40, **with exit 0** | The census no longer recognised the file, so it had no doubts about it, and all batches were there | The file's size and time are looked at between reading a batch and saving it. The job pauses until the file is back |
| A file changed during a break in ingest was refused, and still refused once restored | The rest was read from the new version before the comparison | Compare the saved batches first |
| With many bad copies on one disk, the job stood still for 100 s | Each copy cost an epoch, and the node was benched for ever longer | The first bad copy has the whole store checked |
| A client waited 100 s on a disk that hung, and nobody was evicted | A registrar's own write had no time limit | It has one, which runs from the start of the sync under way |
| Losing one host of three left no leader | Two founders started late, and the council shrank to three before it knew that two of those shared a host | No change of voters until hosts are known |
| A node came back, was listed as a voter, and the next loss left no leader | Its old seat was listed, and its new one had not been committed | The status says whether the council is whole |
| Contigs in place, and every node exited with 1 | No disk had room to record the end | A node that has seen them published needs no leader to end |
| With all disks full, the last word was "no leader" | The cause was only in the log | The error names the disk |
| With a changed input, one node said "no leader" after 100 s | It started a second late, and the others had been refused and had left | They stay for as long as a first team would wait |
| A node could not rejoin a job that serves lookups | OUT held a finished assembly, and `--force` would have removed it | It asks whether that job is still running |
| With `--parts`, the spectrum was lost with the first host | Only rank 0 wrote it | It goes wherever the manifest does |
| Recovery seemed to receive 23% more than an undisturbed run | A pile that outlived its epoch was counted in both | Count what each attempt adds |
| A loss in `join` was recorded under `ingest` | The least of the members' phases was that of a stale report | Take the furthest |

Two more came from reading the code for these. A stale host could put its manifest over a later one, so drafts are now
written before a barrier, and cleared by the next epoch before it publishes. And the time on the bench stopped doubling
at 80 s, so that one hopeless node of three could have restarted a longer round for ever.

**Tests that were wrong.** A node held inside a wait reports that it is waiting, so it was never taken for a laggard; that
test now holds it before the first wait. Random delays seldom reorder anything in `count`, where each frame waits for an
answer; every frame is now also sent again after the next.

**Can they fail?** Acknowledging after one copy fails all six tests that `saving` then had. Not syncing the second copy
failed none: by the time of the power cut, later syncs had covered for it. So a seventh looks at what is synced after
each acknowledgement, and catches it.

**What remains.**

- A file that changes, between two runs, only where nothing has been saved yet cannot be told from one that was touched.
  It is accepted, and the contigs are those of the file as it now is. A change that keeps the size, both ends and the time
  of modification is not seen at all.
- A second copy is checked when it is read, or when its node starts. Until then, damage to it goes unnoticed.
- Until a lost or late voter has been replaced, which takes a few syncs, the council survives one loss fewer.
- With `--parts`, `run.json` and `report.html` are on one host only.
