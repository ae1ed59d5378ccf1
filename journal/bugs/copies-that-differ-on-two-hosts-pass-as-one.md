# Copies that differed in their middles passed as one file

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Two hosts had files at one path with the same size and ends. The job assembled a mixture
(`files/copies-that-differ-on-two-hosts-pass-as-one`), or judged the stale one of two assemblies
(`figures/evaluate-judges-a-stale-copy-of-the-assembly`).

**Cause.** All hosts shared the reading, and only those with another time than the first were compared with the batches.
`evaluate` compared only the ends. It also took any failure to open an assembly for its absence, and then judged the
parts of a manifest beside it.

**Fix.** Batches are read from one copy, and every copy with another stamp is then read through and compared. Copies of
an assembly with different stamps are compared by a digest of all their bytes. Parts are looked for only if the file
does not exist.

**Test.** `copies_on_two_hosts_count_once_if_they_are_equal_and_are_refused_if_their_middles_differ`,
`copies_of_an_assembly_that_differ_in_their_middles_are_not_evaluated` and
`parts_are_not_evaluated_in_place_of_an_assembly_that_cannot_be_read`. Without the fix, each job ran to its end.

**Cost.** Hosts with copies of their own no longer share the reading, and each reads its copy through, even after `cp
-p`. The same goes for a shared filesystem that gives a file another inode on each host, as some for object stores do.
Naming each file on one host avoids that.

**Independent check.** Both of the reviewers' cases hold. The fix was read, and nothing was found.
