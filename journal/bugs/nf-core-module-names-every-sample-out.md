# The module for nf-core called every sample `out`

**Found by.** A tester of the clients.

**How it showed.** MultiQC showed one row for two samples. By reading, the module also dropped any files of mates after the first two.

**Cause.** The reports name a sample after its OUT, and the module gave all the same one.

**Fix.** OUT has the sample's name. Paired reads in other than two files are refused. That refusal has not been run, since the module has never been run under Nextflow.

**Test.** `the_module_for_nf_core_takes_several_lanes_and_gives_every_result_under_the_name_of_the_sample` runs the module's script.

**Independent check.** The original case was run again, and gave two samples their own names. The refusal of other than two files was only
read, and nothing was run under Nextflow.
