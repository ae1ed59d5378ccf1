# Five commands panicked, and `score` overflowed its stack

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `score` overflowed on a contig that lacks some ten thousand of the genome's indels. `score` and
`simulate --sum-truth` panicked on a full disk, `evaluate` on a name that is not UTF-8, and the nodes on a huge
`--pause-limit` or `--threads` (`figures/panics-and-a-stack-overflow`).

**Cause.** The scorer recursed at each indel. Results were printed with `println!`. The options had no limits, and the
assembly's name went into JSON unchecked.

**Fix.** The scorer keeps a list of the branches that it has yet to follow. Results are written, and their errors
returned. Threads are at most 65,535 and time limits at most 2^32 - 1 seconds. The name is refused, as that of a file of
reads is.

**Test.** `a_contig_may_lack_any_number_of_indels`, which overflowed its stack without the fix, and
`extreme_options_odd_names_and_full_disks_are_refused_in_words`, which got exit code 101.

**Cost.** None.

**Independent check.** The reviewers' case holds. Some thirty-five further extreme options and inputs of `assemble`,
`plan`, `simulate` and `score` gave no panic.
