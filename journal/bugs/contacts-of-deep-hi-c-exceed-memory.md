# The contacts of deep Hi-C exceed `--memory`

**Found by.** An independent tester of scale, a model.

**How it showed.** With `--contacts`, a node took 297M of 138M.

**Cause.** Each thread sorted all contacts that begin in a megabase, and wrote their text at once.

**Fix.** They are sorted in runs and merged, by the code that sorts the components of a chromosome, and are written in lists of 4,096. Narrower tiles would not bound a plastid.

**Test.** `contacts_of_deep_hic_are_written_within_the_least_memory`.

**Cost.** A merge, with `--contacts` only.
