# A descriptor of a partly read file is read from its start

**Found by.** An independent tester of the stated limits, a model.

**How it showed.** `/dev/fd/3` gave 4,000 reads where `-` gave the 3,000 that were left.

**Cause.** Linux opens such a path anew.

**Fix.** A descriptor that stands in the middle of its file is refused, with both ways to go on. Reading on from there would be no safer: a script that has skipped some reads and a program that has merely looked at the first line leave the same descriptor.

**Test.** `a_descriptor_that_stands_within_its_file_is_refused_and_a_list_may_be_standard_input`.

**Cost.** None.
