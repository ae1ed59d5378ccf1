# The workflow read an ASCII sheet as Shift JIS

**Found by.** An independent tester of clients and connectors, a model.

**How it showed.** Each path such as `~/S1_1.fq.gz` began with an overline, and every sample failed.

**Cause.** The library guessed an encoding even for valid UTF-8.

**Fix.** It is asked only about other bytes.

**Test.** `test_no_other_encoding_is_guessed_for_ascii`.

**Cost.** None.
