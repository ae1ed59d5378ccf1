# `--memory` is not kept while reading (open)

**How it showed.** Given 330M, a command took 470 to 780M with eight lanes of pipes, with gzip whose later reads
compress far better, or with a FASTA record of 200 Mb.

**Cause.** The queues of pipes and the limit on a slice do not follow from `--memory`, and a record is never split.

**What was tried.** Nothing yet. The first two should be budgeted, and a record that cannot fit should be refused.

**Test.** [Its script](../../tests/known/inputs/memory-limit-is-not-kept-while-reading.sh) is expected to fail.
