# `evaluate` under `--peers` exceeded the least `--memory` by a tenth

**Found by.** A checker of the documents. The check of [an earlier fix](many-errors-under-a-long-name-exceed-memory.md) had seen it too.

**How it showed.** Three peers with one thread each took up to 61M of the 55M that their refusal had named. `assemble --unitigs -k 15` did the same. Local nodes kept well within it.

**Cause.** A node of `--peers` or `srun` turned huge pages off only once it had looked at its inputs. Those that it had taken by then stayed resident, and cost about 10M.
Local nodes inherit that setting from their launcher. The small k of an evaluation, whose messages are the largest, used up the margin that hid this.

**Fix.** The program turns huge pages off before its first allocation. It turns them on again once it knows that it has room, or that it runs no job. In eight runs the largest node then took 47M to 50M.

**Test.** `a_peer_has_huge_pages_only_if_it_has_room_for_them`. Without the fix a node that is short of memory has some.

**Cost.** The first few megabytes of a process with ample memory are in small pages.

Reads in FASTA were [a bug of their own](fasta-reads-at-a-small-k-exceed-the-least-memory.md).

**Independent check.** The original case now takes 48M of its 55M for `evaluate`, and 42M for `assemble`. Local nodes with ample memory
still have huge pages, and those that are short have none.
