# Parts that a team had begun to publish again were taken for the user's

**Found by.** CI on a crowded machine, where `parts_that_the_group_may_write_to_are_not_trusted_until_that_is_undone` failed once.

**How it showed.** A job with `--serve --parts` published again, and gave up over a part that the group could write to. Once that was put right, the same
command was refused: "part-…-alternates.fa was not made by thresh, or has been changed since".

**Cause.** A team that publishes twice gives its parts the same names, and they were assumed to have the same bytes. But the nodes' shares follow their speeds, so
the second publication may divide the results in another way. It replaced the part of the alternates, and then stopped at that of the contigs. The new part
matched its slip, but a part that the manifest named was judged by the manifest alone. A kill between the two had the same effect.

**Fix.** A part is thresh's if the manifest or a slip lists it as it is, which is the rule that [slips were made for](parts-without-a-manifest-are-deleted.md). A slip that is written again keeps
its earlier entries. And a part that may not be replaced is refused before any other is, so that the refusal leaves the result as it was.

**Forcing it.** A patch made node 0 look twice as busy at the revision of shares between the two publications. Its alternates then had 5,237 bytes instead of 5,947.
The test failed 3 times of 3 with CI's message, and passed 3 of 3 with the fix. My first guess was the trial of speeds, which the log had mentioned, but forcing that divides both publications alike.

**Tests.** The two in `crates/files/tests/swap/republishing.rs`, one of which kills the second publication at each call. Both fail without the fix. No test was changed.

## Parts that did not fit together

After a kill among those renames, the old manifest listed parts of both publications until the command was run again. Its checksums showed the difference, but `cat` did not.

**Fix.** A team counts its publications, and a part's name has that number, so no part that a manifest lists is replaced. The earlier ones go once the new manifest is in place, as those of earlier epochs do. A first publication has the names that it had.

**Test.** `the_parts_that_the_manifest_lists_fit_together_after_any_kill`.

**Cost.** The parts of both publications take room for a moment longer, and stay if a host is absent.
