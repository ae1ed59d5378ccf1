# The one host that saw the relative was needed to the end

**Found by.** An independent checker of recorded schedules, a model. Testers of URLs and of the operator's tools found the other forms.

**How it showed.** The job had said `saved`, finished its assembly, and exited with 75 for want of that host. A signed URL had expired by then, and that was blamed on a lost host. A slow download cost one sound host after another. A mistyped path under `--peers` showed as late, with 75.

**Cause.** The relative was read last, in a phase in which no slow source is excused, and its errors were dropped.

**Fix.** It is [saved before the reads](../saved-genomes.md). A pause gives the error. A path that no host has is refused at once if all hosts are there.

**Test.** `a_relative_is_saved_before_the_reads_and_outlasts_its_file_a_host_and_a_restart`, and `peers_refuse_a_wrong_path_at_once_and_replace_a_result_of_another_relative_on_every_host`.

**Cost.** Half a byte of disk for each base of the relative, now for the whole job. `scaffold` takes 9% longer.
