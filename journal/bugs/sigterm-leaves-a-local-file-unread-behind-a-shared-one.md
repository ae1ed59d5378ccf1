# A leaving node read a shared file before its own

**Found by.** An independent tester of the store, a model.

**How it showed.** A host got SIGTERM while the team read a large gzip file. When it was switched off 20 s later, it had not begun its own small lane.

**Cause.** Files in slices were always read first, by the whole team.

**Fix.** While any file can be read only by suppliers, nothing else is assigned.

**Test.** `what_only_a_supplier_can_read_comes_before_all_else` fails without the fix.

**Cost.** The other members read nothing meanwhile.
