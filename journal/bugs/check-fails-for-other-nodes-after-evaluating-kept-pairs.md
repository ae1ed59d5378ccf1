# After `evaluate` on kept pairs, `check` failed for every node of `--peers` but the publisher

**Found by.** A tester of the operator's tools.

**How it showed.** `check` with another node's arguments said that OUT was the result of another command.

**Cause.** The result knows that node by a digest of its inputs and their pairing. The job had taken over the saved pairs, and
`check` took the same files as single reads.

**Fix.** For a job that pairs nothing, the digest has only the paths.

**Test.** `every_peer_can_check_an_evaluation_of_kept_pairs`.

**Independent check.** The first case passes. After an evaluation of kept pairs from a pipe and from files, `check` succeeded for both of
their nodes, and failed when it was given one mate only or other files.
