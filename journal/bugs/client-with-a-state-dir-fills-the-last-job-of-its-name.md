# If a name was used again, a client with only a `--state-dir` still filled the last job

**Found by.** A tester of [an earlier fix](client-of-another-out-fills-the-last-job-of-its-name.md).

**How it showed.** Two samples had one `--job-name` and one `--state-dir`. A node of the first was killed, and its host went on to the second.
That client read the dead node's list of peers, and closed the first sample's stream with the second's reads. All exited with 0.

**Cause.** The client knew OUT only from that list, and `-o` could not be given beside `--state-dir`.

**Fix.** It can, and the client then goes by the OUT that it is given. Without `-o` no fix is possible: until the next node has started,
the client's command, its folder and the job are just those of a rightful client whose local node has died. The guide says so.

**Test.** `a_client_goes_by_the_out_that_it_is_given_beside_a_state_folder`. Without the fix the two options are refused together.

**Independent check.** Under `--peers`, a client that was given the next OUT beside the state folder was kept out of the last job. For a
local job that OUT was ignored, and the last job published the next sample's contigs.
