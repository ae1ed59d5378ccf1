# Many queries at once still exceed the least memory (open)

**Found by.** A rerun of the scripts of known bugs on a development build of `e2ddbb22`.

**How it showed.** 160 commands `thresh query --fasta` asked a serving job of three nodes at k=127, which had the least memory that it accepts. A node took 64M of its 55M, under load and without.

**Cause.** Not traced. Requests that wait have had a bounded room since the first fix, so something else has grown. A release build was not measured.

**Test.** It has no expected failure, and no fix was tried.
