# Two samples with long names got the same names of contigs

**Found by.** An independent tester of ordinary use, a model.

**How it showed.** `Triticum_aestivum_Watkins_WATDE0001` and `...0002` both had `Triticum_aestivum_Watkins_WA_ctg1`.

**Cause.** A name was cut to the 28 characters that a prefix has room for.

**Fix.** A longer name keeps 19, and gets a hash.

**Test.** `test_long_names_give_different_contigs`. It fails without the fix.

**Cost.** Assemblies that are finished keep their names.
