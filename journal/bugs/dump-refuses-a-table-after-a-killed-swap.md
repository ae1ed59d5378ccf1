# `dump` refused a table after a kill amid its replacement

**Found by.** An independent tester of panels, a model.

**How it showed.** `count --force` was killed as it swapped the files. `dump` and `matrix` then found no table there, until `check` or another `count` had run.

**Cause.** Only those two undid a swap whose writer had died.

**Fix.** Whoever fails to open a table undoes such a swap of their own, and looks again.

**Test.** `a_table_can_be_read_after_a_kill_amid_its_replacement`. It fails without the fix. Its first form did not, since it killed only the launcher.

**Cost.** None.
