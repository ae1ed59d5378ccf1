# `--single` still called the same piped pairs other reads

**Found by.** A tester of [an earlier fix](kept-pairs-of-a-pipe-cannot-be-evaluated.md).

**How it showed.** `--single --interleaved -` on kept state, with the very same bytes, exited with 1 and advised to remove the state.

**Cause.** `--single` never took over the saved pairs of a pipe that is given again, since it may be the user's way around faulty pairs.
So single reads were compared with batches of pairs.

**Fix.** It takes them over if the pipe has been saved to its end, which shows that its pairs are sound.

**Test.** `kept_pairs_of_a_pipe_serve_commands_that_pair_nothing`.

**Independent check.** With `--single --interleaved`, the same piped pairs gave the contigs of `reference`, and other, fewer or more reads
were refused. The same bytes are still called other reads if `--interleaved` is left out.

**What is left.** That breaks no promise. Without `--interleaved` it is another command, which declares other input than the saved pairs. It is refused aloud, and the saved reads stay.
