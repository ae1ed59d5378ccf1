# CRAM at a URL was fetched four to six times

**Found by.** An independent tester of URLs, a model.

**How it showed.** A job fetched that many times the bytes of a file of long reads, against 1.2 for BAM.

**Cause.** The reader of a span searched it for a container, read that, and searched it again to check the next span's search. No range was announced, so each reply grew fourfold and was left half read.

**Fix.** Both ranges are announced, and the check searches the bytes of the container that are in memory.

**Test.** Only the tester's script, which now counts 2.5 times.

**Cost.** Each byte is still fetched twice, since the spans within a container must search themselves to learn that none starts there.
