# Edited parts without their manifest were still deleted after `chmod`

**Found by.** A tester of [an earlier fix](parts-beside-an-unread-manifest-are-still-deleted.md).

**How it showed.** The parts were edited, the manifest was compressed, and `chmod out/*` or `cp -a` followed. `--force` then deleted the edits.

**Cause.** Only times of change were compared, and those commands renew the receipt's.

**Fix.** Times of modification are compared too. A copy that keeps neither still hid the edit, until [checksums took the place of times](parts-without-a-manifest-are-deleted.md).

**Test.** `parts_stay_if_their_manifest_cannot_vouch_for_them` now sets the receipt's mode.

**Independent check.** The original case passes. An edited part also stayed when a serving job had to publish again after its manifests were
removed and `chmod` had touched the receipt, with own and with shared folders.
