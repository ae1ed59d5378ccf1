# The cluster, the reference and the plan gave the same reads different roles

**Found by.** An independent review of the design, and independent testers of the operator's tools and of the connectors, all models.

**How it showed.** Under `--single`, `reference` dropped a file of HiFi reads beside a BAM file of pairs. Kept Hi-C was not counted in a job that named it as reads. `plan` left the graph of HiFi reads out beside pairs. Index reads counted as reads. A serving job of HiFi reads had no `lookup_k`.

**Cause.** Seven places decided, each from its own totals and at its own moment.

**Fix.** [One function](../roles-decided-once.md) decides, after any unpairing. A command that pairs nothing can name no Hi-C, so such a saved lane is ordinary to it.
A peer that names another's Hi-C as reads had once been accepted. That did not repeat: the job is refused, and a test now holds it to that.

**Test.** The tests in `commands/roles.rs`.

**Cost.** None for pairs.
