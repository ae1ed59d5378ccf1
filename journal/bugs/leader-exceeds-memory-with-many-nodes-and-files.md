# The leader exceeds `--memory` with many nodes and files (open)

**How it showed.** The leader of 400 nodes that each name 1,000 files took 1.6 GB.

**Cause.** The manifest lists every file for every node, and is encoded for all followers at once.

**What was tried.** Nothing yet. Each distinct list should be stored once, and one encoding shared.

**Test.** [Its script](../../tests/known/scale/leader-exceeds-memory-with-many-nodes-and-files.py) is expected to fail.
