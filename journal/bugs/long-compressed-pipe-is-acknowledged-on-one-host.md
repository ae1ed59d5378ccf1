# A long compressed pipe is acknowledged on one host (open)

**Found by.** An independent tester of the core, a model, at `a13c4aef`.

**How it showed.** A host was replaced near the end of a gzip pipe with over 1 GB of text. `submit` exited with 0 while 144 of 152 batches were on one host, whose loss then took them.

**Cause.** Such a pipe is acknowledged by its closing, and `Submission::close` counts two nodes, but not hosts, racks or `--copies`.

**Test.** None yet.
