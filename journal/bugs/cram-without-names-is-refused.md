# CRAM with `lossy_names` and numbered reads is refused

**Found by.** Two independent testers, both models.

**How it showed.** It was said to have a name twice.

**Cause.** The decoder names a nameless record by its number.

**Fix.** A name of digits that lies in no block of the slice is kept apart from all true names.

**Test.** `whatever_samtools_writes_is_read`.

**Cost.** None.
