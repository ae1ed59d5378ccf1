# Under `ulimit -v` the nodes aborted, and the job asked for a retry

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** At 500 MB the job ended with 75 (`disks`, smaller things). Even 1.2 GB was too little for a job that was given 100M.

**Cause.** Neither `ulimit -v` nor `-d` was taken for a limit. The allocator also reserves a gibibyte of addresses at once, and the C library 64 MiB for each thread.

**Fix.** A node uses at most half of what the limit leaves after those reservations, and the C library makes none. Too low a limit is refused at the start, with one that will do.

**Test.** `a_limit_on_addresses_is_refused_with_a_figure_that_will_do`. Without the fix, the command panicked for want of a thread.

**Cost.** A limit under about 1.4 GB is refused, though a small job sometimes got by with less.

**Independent check.** Seven small jobs ran under `ulimit -v` or `ulimit -d` of 1.5 to 2.5 GB, with up to 16 threads or the default. Five
succeeded and two were refused at the start with a figure, and none aborted.
