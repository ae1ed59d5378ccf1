# `--force` replaced an assembly that had been given the name of OUT during the run

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** A colleague renamed another of the user's folders to OUT while the job ran, and thresh deleted the
assembly in it (`files/out-exchanged-during-the-run-costs-another-assembly`).

**Cause.** `--force` allowed the publisher to replace whatever it found.

**Fix.** It gives up one assembly: the one whose id OUT held when the command began.

**Test.** `force_does_not_replace_an_assembly_that_has_been_given_the_name_of_out`. Without the fix the job succeeded.

**Cost.** Of two forced jobs that run in one OUT at the same time, the second to publish now fails, and has to be run
again.

**Independent check.** The script holds. By reading, the swap, the other folders and a node that was left out all compare
the same id.
