# A job asked for the rest of a closed stream when the node of a pipe stayed away

**Found by.** A tester of [an earlier fix](same-pipe-does-not-resume-after-one-lost-disk.md).

**How it showed.** A node was lost while it compared its pipe with the saved reads. The others gave up, and said that the stream was
still open and that the rest of its reads should be submitted.

**Cause.** Pipes that await their comparison were listed among the open streams.

**Fix.** The job names the node, and says to bring it back or to give `--gone`.

**Test.** `peers_say_how_to_go_on_if_the_node_of_a_pipe_that_is_being_compared_stays_away`.

**Independent check.** The job names the node, and the same pipe, `--use-saved-pipes` and `--gone` on all others each gave the reference's
contigs, while other reads were refused. `--gone` on only one node that restarts in the waiting job had no effect, and `stop` cannot end a
serving job during that wait. If the node is lost before its pipe is closed, the others still say to submit the rest of the stream.

**What is left.** That `--gone` on one node had no effect is [another bug](gone-on-one-node-does-not-end-the-wait-for-a-pipe.md). `stop` has been mended since, as
`a_serving_job_can_be_stopped_while_it_waits_for_a_pipe_that_is_being_compared` shows. A pipe that was not closed does lack the rest of its reads, and the message now adds that the same commands supply them.
