# The name of a new OUT was not synced

**Found by.** An independent tester of the operator's tools, a model, by reading.

**How it showed.** With the state elsewhere, no folder above a new OUT was ever synced. A power cut after the success could have taken the results, though the saved reads were gone.

**Cause.** The walk that makes missing folders did not sync their parents.

**Fix.** It does, unless the user may not read the parent.

**Test.** `the_name_of_a_new_out_is_synced_though_the_state_is_elsewhere`.

**Cost.** One sync for each folder that is made.
