# `--single` was no part of the job

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Submitted pairs were used as pairs despite `--single` (`state/single-is-ignored-for-streams`). One
host with that option joined others without it, and the contigs were those of neither reference
(`state/hosts-may-differ-in-single`).

**Cause.** The option only decided how a command grouped its own files.

**Fix.** It is one of the `Options`, which all nodes must agree on and which identify the result. A job that has it
takes batches of pairs as single reads, under another digest, so no checkpoint is shared with a job that uses the pairs.

**Test.** `single_takes_the_pairs_of_a_stream_as_single_reads`, whose contigs differed from the reference's without the
fix, and `hosts_may_not_differ_in_single`, whose nodes succeeded.

**Cost.** `run.json` has one more field under `options`. A job with `--single` or `--unitigs` copies each saved batch of
pairs whenever it scans it.

**Independent check.** Both of the reviewers' cases hold. Pipes that were saved under `--single` are refused to a
command that would pair them.
