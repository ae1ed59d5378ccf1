# In a container, a colleague's link passed for root's

**Found by.** An independent tester of secrets, permissions and shared folders, a model.

**How it showed.** In a user namespace that mapped only the user, `assemble --force` followed a colleague's link, and replaced an assembly in the user's closed home.

**Cause.** Whoever seemed to own `/` was trusted in any closed folder of theirs. All unmapped users seem to be that one.

**Fix.** An unmapped owner is trusted only directly in `/`, `/dev`, `/proc` and `/home`. Without `/dev` and `/proc`, no `<(...)` would work in a container.

**Test.** `a_container_takes_no_neighbour_for_root_and_still_reads_pipes_and_shared_reads`.

**Cost.** In such a container, an OUT behind any other link of root's must be named by its real path. The refusal gives that.
