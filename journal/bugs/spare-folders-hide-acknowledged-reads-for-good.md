# Spare folders hid acknowledged reads for good, or were not taken

**Found by.** An independent tester of operations, a model.

**How it showed.** After two hosts had hung once, every later submission called batches lost that lay whole in `OUT/state`. And one hung host failed a requeued job that had a shared `--state-dir`, or whose spare was locked too.

**Cause.** A task preferred [its spare](frozen-task-keeps-a-stream-job-from-resuming.md) for ever. It had only one, and only in the default place.

**Fix.** One rule holds in any state folder that hosts share. A task takes the first of its folders that is free, or a new spare. It moves the work of its other free folders there, and keeps the later manifest.
The first folder [stays in its place](task-reads-a-folder-while-its-spare-replaces-it.md) meanwhile.

**Test.** `the_folders_of_tasks_that_froze_in_turn_are_all_read_once_they_are_free`.

**Cost.** Two seconds for each folder that is locked.
