# A host that served OUT held both copies of a job's reads (open in part)

**Found by.** The developer of the record, a model.

**How it showed.** Under `srun`, a job with a stream or `--keep-state` saves its reads in `OUT/state`. If one of its hosts exported OUT, the loss of that disk took both copies, and the results.

**Cause.** Scratch space may end with the allocation, so it was no longer used for such reads.

**Fix.** Each node also writes its batches and manifests to a backup in its scratch space, and a sync covers both. If one of the job's hosts is seen to store OUT, the backups outlast a success too.
The job is resumed from them with `--state-dir`, which the next command in that OUT names. [The decision](../where-srun-saves-reads.md) has the options.

The loss of that host ends the allocation, and many sites then wipe `/tmp` or `SLURM_TMPDIR`. So these backups go to `/var/tmp`, if that is on the host's own disk and has about as much room. A `TMPDIR` elsewhere is obeyed, since it may have been set to spare the system's disk.
The user's home was weighed too. It has a quota, and is often on the very disk that has OUT.

**Test.** The tests in `ownership/tasks/lost_out.rs`. Without the fix, no disk had a batch once OUT was gone.

**Cost.** A stream's batches are written twice, and need as much scratch space as in `4d8eec97`. A resumed node copies its batches while it checks them. Backups that stay in `/var/tmp` are the user's to remove, and a warning names them.

**What no fix can do.** The loss of OUT ends the job, and so its allocation. If the site then wipes the place of the backups, the only disk that would have lasted is the lost one.
To refuse such a job, a task would have to tell that site from one whose scratch space lasts, where it must run. Both look the same until the epilog.
An independent reader of this argument, a model, found three things that it leaves out:

| Remedy | What became of it |
|---|---|
| The job knows of the risk before it acknowledges anything, and said so only after a success | It now warns at its start, and names the remedy. That is no fix |
| Take `/var/tmp` even if `TMPDIR` is set, since one for each job is just what sites wipe | Not built. It must have the room of the scratch space, since a stream's size is unknown, and a site sets `TMPDIR` mostly because it has not |
| The survivors could copy their backups to a lasting place before they exit | Not built. They would first have to stop touching an OUT whose server is dead, and Slurm may kill them at any time |

[The script](../../tests/known/tasks/lost-out-and-wiped-scratch-lose-acknowledged-reads.sh) is expected to fail.
