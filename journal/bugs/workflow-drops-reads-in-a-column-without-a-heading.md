# The workflow dropped reads in a column without a heading

**Found by.** An independent tester of the inputs, a model. `4d8eec97` has it too.

**How it showed.** A second lane was typed to the right of the first, and a spreadsheet padded the header with commas. The lane was left out, with exit 0. So were reads under `fastq_3` or `hifi`.

**Cause.** Only cells beyond the header's last were refused.

**Fix.** A file of reads is refused under no heading, or under one that is like those of reads.

**Test.** Three cases of `test_mistakes_are_named`.

**Cost.** Such a column needs another heading if it is only a note. Files under any other heading are still notes, since sheets often name the raw reads or their addresses.
