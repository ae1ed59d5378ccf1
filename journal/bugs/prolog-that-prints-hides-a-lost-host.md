# A prolog that printed a line hid a lost host from the example script

**Found by.** An independent tester of Slurm sites, a model.

**How it showed.** After the loss of a host and of the step, the script asked for all hosts again, and failed with 1.

**Cause.** It took each word that its probes printed for the name of a host.

**Fix.** It goes by their exit codes.

**Test.** `so_it_does_if_the_sites_prolog_prints_a_line`.

**Cost.** None.
