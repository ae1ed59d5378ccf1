# A young insertion of the plastid is spelt as the plastid, or lost

**Found by.** An independent tester of HiFi, a model.

**How it showed.** Of 130 kb with a difference in 1.4 kb, about 100 kb were in no file.

**Cause.** A read that the plastid's reads span was thinned with them, and took the majority's tokens.

**Fix.** It is not, if it shares three differences from them with each of two other reads. An insertion with under one difference in 5 kb is still taken for the plastid.

**Test.** `a_young_insertion_of_the_plastid_keeps_its_own_bases`.

**Cost.** Only the reads of deep molecules are tested.
