# CRAM without a container, and cut pzstd and xz, pass as whole

**Found by.** An independent tester of formats and libraries, a model.

**How it showed.** Each gave exit 0 with part of the reads. pzstd was cut after the size of a frame, and the second stream of xz was all zeros.

**Cause.** All three are valid by their formats.

**Fix.** CRAM is refused if its records' numbers skip ahead. They may begin anew, as in joined files. The other two are refused by their last bytes.

**Test.** `cram_without_one_of_its_containers_is_refused_and_joined_files_are_not`, `every_job_refuses_every_cut`, `submit_refuses_every_cut_and_leaves_its_stream_free`.

**Cost.** Padded xz, and CRAM from which `samtools cat` has left containers out, must be converted. The messages say how.
