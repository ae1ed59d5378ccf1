# After a rack's short absence, both copies of a batch stayed in the other

**Found by.** A tester of the core.

**How it showed.** The only node of one rack lost its disk, and was back after 5 s. It got no copies again, so acknowledged batches were later
lost with the other rack.

**Cause.** A team restored a copy only if no second host had one. Those that were made within one rack, while the other was away, satisfied every later team.

**Fix.** Two copies must be as far apart as the team allows. A rack that has only suppliers does not count, since those are sent no copies.

**Test.** `a_batch_is_replicated_unless_two_racks_hold_it_or_only_a_supplier_is_in_another`. Without the fix, no copy was ordered.

**Cost.** Such batches then have three copies.

**Independent check.** The script that showed the bug holds. No further case was tried.
