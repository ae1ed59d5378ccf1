# A rotten copy and one crash lose an acknowledged batch (open in part)

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** A bit flipped in one copy, and 3 s later the other's host was lost with its disk. The job exited with 75, and named the batch. After 25 s the patrol had mended the copy.

**Cause.** Two faults took two copies. But damage also stayed unnoticed for longer than it had to:

| Damage to | Was found | Is now found |
|---|---|---|
| A stream's copy, in a job without a team or on a host that stands by | Never | At the next pass |
| The same, while teams change every few seconds | Never, since each team began the patrol anew | At the next pass |
| A file's copy, while the job waits or serves | Once the other copy was needed | At the next pass |
| A stream's copy whose other holder gets SIGTERM | After that holder had left | Before it leaves |

**Fix, in part.** The patrol belongs to the node, and no longer to its team. A node that leaves has the other holders read their copies of the streams for up to 5 s, and sends what they drop.

Each record now also has [parity](../parity.md), which mends a flipped bit, a bad sector, or any damage within a 128th of a large batch. The tester's case no longer loses anything.

**What no fix can do.** In one history a copy is overwritten just after it was last read, and in the other it is not. A disk says nothing of that until it is read again, so the job does the same in both. The other
host is then lost with its disk. The first history has no copy left, and must fail, while the second must finish. Only more copies change that, and they move the limit to three faults: `--copies 3`.

| Other option | Why not |
|---|---|
| Patrol the batches of files during the assembly too | The patrol takes them out of the page cache, from which the job reads them |
| Let a leaving node wait until all is read, however long that takes | A slow heir would keep it beyond any notice |

**Test.** `a_copy_that_rots_is_replaced_without_a_team`, `a_rotten_copy_of_a_hosts_own_file_is_replaced_while_the_job_awaits_a_stream` and `a_leaving_host_replaces_the_copies_that_have_just_rotted_elsewhere`
fail without the fix in 8, 8 and 4 of their 8 seeds. [The script](../../tests/known/hosts/rotten-copy-and-one-crash-lose-an-acknowledged-batch.py) overwrites two sectors to show what is left, and is expected to fail.
`a_flipped_bit_in_every_copy_and_a_lost_host_cost_no_batch` has the tester's case.

**Cost.** A node of a job with streams may need 5 s more to leave. A job of files that waits or serves reads its disks for 2% of the time.

**An independent reading** of this entry, by a model, agreed that two whole copies cannot outlive both faults, and named three remedies. None was built. More strips of parity would only raise the number of sectors that it takes.
Parity across hosts would outlive any two losses in less room, and is another store. Three copies by default for streams would cost half as much again in disk and traffic, against a second fault that nothing promises to outlive.
