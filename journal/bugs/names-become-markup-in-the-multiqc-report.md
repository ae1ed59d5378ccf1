# Names became markup in MultiQC's report

**Found by.** An independent tester of the guards, a model.

**How it showed.** `<img src=x onerror=...>` in a `--job-name` or a folder's name became an element of the report. A tester of ordinary use also saw a given genome size headed as an estimate.

**Cause.** MultiQC takes custom content for HTML.

**Fix.** The row's name and its folder are escaped. A given size is headed as that.

**Test.** The test of the report in `crates/report/tests/report.rs`, which had pinned the raw name.

**Cost.** A program that reads `thresh_mqc.json` finds `&amp;` for `&` in a name.
