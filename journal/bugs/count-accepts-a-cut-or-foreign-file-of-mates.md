# `count` accepts a cut or foreign file of mates

**Found by.** An independent tester of panels, a model.

**How it showed.** `count -1 -2` exited with 0 on a second file that was cut, empty or another sample's.

**Cause.** Commands that use no pairs took every file alone.

**Fix.** All commands check the mates that an option names, and all but `--unitigs` pair files by name too. `--single` turns that off, and `count` and `evaluate` now take it. Files with records of over 10 kb are never paired by name, since `hap_1.fa` and `hap_2.fa` share the names of their chromosomes.

**Test.** `every_job_refuses_every_cut`, `submit_refuses_every_cut_and_leaves_its_stream_free`, `every_job_takes_whole_files_and_takes_any_mates_as_single_reads`.

**Cost.** `count`, `evaluate` and `--unitigs` compare names and interleave mates as an assembly does. Mates that are out of step need `--single`.
