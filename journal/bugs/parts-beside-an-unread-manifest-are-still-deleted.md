# Parts were still deleted if their manifest could not be read

**Found by.** A tester of [the first fix](edited-or-gathered-parts-are-deleted.md).

**How it showed.** Gathered parts were deleted if the manifest was a link, or could be written by the group. Edited ones were under `--force`, after `gzip manifest.json`.

**Cause.** Such a manifest counted as one that lists nothing.

**Fix.** Beside parts, a manifest that thresh will not read refuses the command. Without any, a part of the receipt's must not have been touched since that was written. The guide now says to gather the manifest too.

**Test.** `parts_stay_if_their_manifest_cannot_vouch_for_them`.

**Independent check.** The three original cases now keep their parts, and unedited parts beside a compressed manifest are still replaced.
But edited parts without a manifest are deleted under `--force` if `chmod`, `chgrp -R` or `cp -a` has touched the receipt since, and so are
parts that were gathered without one.
