# One table in two groups passes for two samples (open)

**Found by.** The developer of the panels, a model.

**How it showed.** A table was merged into two groups under two names. The matrix of the groups had it twice, though one sheet with both names is refused.

**Cause.** A matrix keeps no checksum of its tables.

**What was tried.** Nothing.

**Test.** [The script](../../tests/known/panels/one-table-in-two-groups-passes-for-two-samples.sh) is expected to fail.
