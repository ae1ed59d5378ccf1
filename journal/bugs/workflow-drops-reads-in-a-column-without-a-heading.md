# The workflow dropped reads in a column without a heading

**Found by.** An independent tester of the inputs, a model. `4d8eec97` has it too.

**How it showed.** A second lane was typed to the right of the first, and a spreadsheet padded the header with commas. The lane was left out, with exit 0. So were reads under `fastq_3` or `hifi`.

**Cause.** Only cells beyond the header's last were refused.

**Fix.** A file is refused under no heading. Under any other, a FASTQ, BAM or CRAM file that exists is refused, unless the heading has a word such as `note`, `raw` or `original`.
The first fix listed the headings that are like those of reads. A tester, a model, showed that it missed `ont_reads`, and refused `hifi_assembly`. Another showed that `map` was then found within `unmapped`.

**Test.** `test_reads_in_a_further_column_are_refused_unless_that_is_of_notes`, and a case of `test_mistakes_are_named`.

**Cost.** Such a column needs another heading if it is only a note. Reads in FASTA under an unknown heading are still taken for a note.
