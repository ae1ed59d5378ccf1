# A serving job whose manifest had been removed took its own new parts for the user's

**Found by.** A developer, while mending [the loss of an edited part](stop-deletes-a-part-that-was-edited-while-serving.md).

**How it showed.** The user removed `manifest.json` from every OUT of a job with `--serve --parts`. At `stop` the job published again, and exited with 75, saying that a part
had been changed. None had.

**Cause.** Without a manifest, a part counts as edited if it is younger than the receipt that lists it. The same team had just installed new parts under the old names.

**Fix.** The swap passes over the parts of its own attempt, which it never deletes. Those that they replace are looked at before they are installed.

**Test.** `parts_are_published_again_if_somebody_has_removed_their_manifest`. Without the fix the nodes exit with 75.

**Independent check.** Three hosts that share one OUT published again and exited with 0 after the manifest had been removed. With an edited
part as well, they refused and kept the edit.
