# A task failed because it read another's folder while a spare replaced that

**Found by.** CI, twice.

**How it showed.** A stream job of `srun` was resumed in a state folder that all hosts share, after a task had frozen. One task exited with "cannot read …/node-2; repair the disk", and the others then waited for it in vain.

**Cause.** If a spare had the later manifest, its task deleted its own folder and gave the spare that name. For a moment the folder was absent, while the other tasks were surveying all folders.
A task that lacked a folder of its own could also have said that "a node's folder has just gone", or have missed that node.

**A wrong fix.** After the first failure, `Found::read` read a folder again if its inode had changed. That guarded one reader of three. The second failure was in `Task::crowded`.

**Fix.** A folder that exists is never replaced. The spare is emptied into it, and it takes the later record and team, and the closings of both. Backups already united manifests in that way, and now share the code. The guard is gone.

| Option | Why not |
|---|---|
| Each reader tries again | It needs a guard in every reader, and one that finds no folder cannot know that it should |
| Exchange the two names in one step | NFS cannot |
| Readers take the folder's lock | A frozen task holds that for good |

**Test.** `the_folders_of_tasks_that_froze_in_turn_are_all_read_once_they_are_free` now also demands that the folder keeps its inode. That fails every time without the fix.

**Cost.** Three small synced writes for each spare.
