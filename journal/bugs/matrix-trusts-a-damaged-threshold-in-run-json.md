# `matrix` trusted a damaged threshold

**Found by.** An independent tester of panels, a model.

**How it showed.** A flipped bit in `auto_min_count` gave a wrong column, with exit 0.

**Cause.** No checksum or header that `matrix` looked at covered that field.

**Fix.** `run.json` is compared with the receipt beside it. Unlike a new field, that also covers the tables that users have.

**Test.** `a_damaged_threshold_is_refused`. It fails without the fix.

**Cost.** A `run.json` that was edited is refused. A table that was copied without its receipt still opens, and its threshold is not checked.
