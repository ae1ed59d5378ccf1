# Standard input that does not block failed the job

**Found by.** A tester of the clients.

**How it showed.** "Resource temporarily unavailable", as soon as the writer was behind.

**Cause.** Since [an earlier fix](standard-input-is-opened-again.md), standard input is taken as it is, with the flags that others have set.

**Fix.** The reader tries again after a millisecond. It leaves the flag alone, since other processes share that.

**Test.** `standard_input_that_does_not_block_is_waited_for`, which gave that error.

**Independent check.** The script that showed the bug holds. No further case was tried.
