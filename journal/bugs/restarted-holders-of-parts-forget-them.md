# A serving job failed beside a file of the user's, once both holders of a part had been restarted

**Found by.** A developer, while mending [a failure of the same kind](serving-job-fails-at-stop-beside-gathered-parts.md).

**How it showed.** A job with `--serve --parts` had published, and the user put `contigs.fa` into OUT. Two nodes were restarted in turn. The job published again, found
that file in its way, and exited with 75, though every part was whole. So it did if one copy of a part was edited and the holder of the other was restarted.

**Cause.** A node remembered only in memory which files it had published. A part whose holders had all been restarted therefore counted as missing, and a missing
result must be made again.

**Fix.** The team's memory of a publication includes a digest of its manifest, and a restarted node learns that from the others. Before a part is taken for missing, the members on the hosts of its copies read those
through, and compare them with that manifest. A copy that is found in this way does not count as a second one, so the job still tries to make fresh copies at its end, and warns if it cannot.

A job also fails at `stop` if the user has made its parts writable by the group. That stays, since no file that others can change is trusted, and a success deletes the saved reads.
The error gives the `chmod` that undoes it, after which the same command goes on. The guide now says so.

**Test.** `parts_whose_holders_have_all_been_restarted_fail_no_job_beside_a_file_of_the_users` fails without the fix. `a_part_that_is_edited_after_its_holders_have_been_restarted_is_not_taken_for_sound`
and `parts_that_the_group_may_write_to_are_not_trusted_until_that_is_undone` show what is still refused.

**Cost.** Such parts are read once in each epoch and at `stop`, by each member on their hosts. Before, they were assembled again. One message of each epoch has a digest more.

**Independent check.** In 35 runs, holders were restarted in turn, often beside a file of the user's, and then none, one or both copies of a
part were deleted or changed. The job succeeded whenever a sound copy was left and never with a part missing, kept its saved reads whenever
a part had under two copies, and left the user's file alone.
