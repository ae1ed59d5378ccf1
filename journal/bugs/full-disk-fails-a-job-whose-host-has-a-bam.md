# A full disk fails a job whose host has a BAM file

**Found by.** An independent tester of reads and clients, a model.

**How it showed.** All three peers exited with 75.

**Cause.** Far mates could spill only to the reader's own disk.

**Fix.** A host that only supplies reads goes in steps, and hands them to the others after each. A compressed reference of CRAM still needs that host's disk.

**Test.** `a_reader_of_bam_needs_no_disk_of_its_own`.

**Cost.** Two exchanges for each step, only with such a host.
