# Replacing most of a cut-off team split the job

**Found by.** An independent tester of the documented limits, a model.

**How it showed.** Two of three hosts were cut off, and their ranks were started on spare hosts. Both sides acknowledged reads, and published
different assemblies.

**Cause.** Once every rank answered, the job took it that no node was elsewhere.

**Fix.** While a stream is open, blank processes that replace those of several hosts count only if each has the old address, or the old one has said
that it leaves, or `--gone` names it. One host alone can acknowledge nothing, so it may always be replaced. A folder is blank until one of its
processes has been a member, since others get the manifest and copies too.

**Test.** `replacements_at_new_addresses_end_a_want_of_leader` and `replacements_at_new_addresses_end_a_pause` used to demand that such a job goes on,
and now demand the pause first. `a_stop_fails_while_most_of_the_team_may_run_on_beside_its_replacements` has the stop.

**Cost.** One option after most hosts have been lost at once. The manifest has three new fields, with defaults.
