# A run on kept reads was reported as a fault

**Found by.** An independent tester who worked as a user, a model.

**How it showed.** Now and then, an undisturbed run after `--keep-state` had "every node was restarted" in `run.json`.

**Cause.** A node notes a success in its manifest. That write was skipped if another was being synced, and a later one could undo it. The launcher kills the nodes once the first has ended, so often only one had the chance.

**Fix.** The note waits for a write that is under way, and every later write repeats it.

**Test.** `a_run_on_kept_reads_reports_no_fault_though_the_last_was_still_syncing_as_it_ended`, which slows the syncs of manifests.

**Cost.** A job that ends during such a sync waits for it: for a second at most, or with `--keep-state` for as long as a disk may take.
