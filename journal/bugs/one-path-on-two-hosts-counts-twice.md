# Copies at one path counted twice if they differed by a byte

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** Each host had compressed its own copy, or one copy lacked a later addition. Every read counted twice
(`inputs/one-path-on-two-hosts-counts-twice`).

**Cause.** Copies were recognised by their size and the bytes at their ends.

**Fix.** They are recognised by their first four records. Different shards at one path still both count.

**Test.** `one_path_on_two_hosts_counts_twice_only_if_it_holds_different_reads`. Without the fix, 5,000 reads were
counted of 2,500.

**Cost.** Files on different hosts that begin with the same four names and sequences are refused, even if they then go
on differently.

**Independent check.** The reviewers' case holds. By reading, a copy of fewer than four records is not recognised once
more have been added to it.
