# A node that was refused for its OUT locked out the clients of its state folder

**Found by.** A tester of [an earlier fix](client-of-another-out-fills-the-last-job-of-its-name.md).

**How it showed.** A node was started again with `-o o/` in place of `-o o`, and was refused. `submit -o o` then timed out, and the job failed
for want of a client.

**Cause.** The digest of OUT was of its spelling. And the refused node had left that digest in the list of peers.

**Fix.** A slash at the end makes no difference now. A node that truly has another OUT still leaves its digest, since the clients of its
folder may be the next sample's. The error tells them to give `-o` beside `--state-dir`, which gets them in.

**Test.** `a_client_goes_by_the_out_that_it_is_given_beside_a_state_folder`.

**Independent check.** In the first case, the node that was started again with a slash after its OUT was no longer refused. That a client is
then served was checked only by reading.
