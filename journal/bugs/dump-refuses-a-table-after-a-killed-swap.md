# `dump` refused a table after a kill amid its replacement

**Found by.** An independent tester of panels, a model.

**How it showed.** `count --force` was killed as it swapped the files. `dump` and `matrix` then found no table there, until `check` or another `count` had run.

**Cause.** Only those two undid a swap whose writer had died.

**Fix.** Whoever fails to open a table undoes such a swap of their own, and looks again.

**Test.** `a_table_can_be_read_wherever_its_replacement_was_killed`. It fails without the fix.

**Cost.** None.
