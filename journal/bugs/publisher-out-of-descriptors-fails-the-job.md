# A publisher that ran out of descriptors failed the job on all hosts

**Found by.** An independent tester of the state, a model.

**How it showed.** With `ulimit -n` of about 45 on the first of three hosts, all exited with 75. With a lower limit that host failed sooner, and the others finished.

**Cause.** Only a broken or a full disk counted as the trouble of one host.

**Fix.** So does a want of descriptors, of kernel memory or of buffers. Errors such as a missing right would meet every publisher of a shared folder, and still end the job with their own message.

**Test.** `a_publisher_that_runs_out_of_descriptors_is_left_out`.

**Cost.** None.
