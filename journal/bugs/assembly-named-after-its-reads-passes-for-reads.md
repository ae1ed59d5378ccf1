# An assembly that is named after its reads passes for reads

**Found by.** An independent tester of the last fixes, a model. It is a regression of `5885210a`.

**How it showed.** `count --min-count 1 reads.fastq.unitigs` gave the threshold 2 with no warning, so a matrix lost the k-mers that occur once.

**Cause.** The search for a known ending went past an unknown last one.

**Fix.** Only the endings of compression are passed over. Any other unknown ending gives an unknown format, as a pipe does.

**Test.** `only_the_last_ending_but_for_compression_gives_the_format`. The tester's script shows the bug without the fix, and holds with it.
