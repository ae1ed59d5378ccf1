# A returning peer stopped the survivors of a rack

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** Two of five hosts held all batches. They finished if the other three stayed away, and exited with 75 if one came back.

**Cause.** The founder of a group counted the batches that nodes hold, and its leader only the files that they name.

**Fix.** Both ask one function. It goes by the ordinals of the batches, where the founder used to count both copies of one.

**Test.** `a_returning_peer_does_not_stop_a_rack_that_holds_all_batches` fails without the fix.

**Cost.** Under `--peers`, a hello has a bit for each batch of the sources that its node holds.
