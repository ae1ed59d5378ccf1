# A long contig takes a node over `--memory` (open)

**How it showed.** One contig of 40 Mb took a node to 212M of 58M.

**Cause.** By reading, the search for contigs that others hold takes four bytes for each base, and spelling takes one,
outside the pool.

**What was tried.** Nothing yet. Both should work on a long contig in pieces.

**Test.** [Its script](../../tests/known/disks/long-contig-exceeds-memory.py) is expected to fail.
