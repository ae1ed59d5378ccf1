# `evaluate` counted the true copy of a triplication as false

**Found by.** An independent tester of the clients and of `evaluate`, a model, on `4d8eec97`.

**How it showed.** 20 kb that an assembly had three times gave 59 kb of false duplications, for a true 40. The log calls that figure a lower bound.

**Cause.** All positions below half of the depth were counted. With two copies that is half of the peak, and so the right number. With three or four it is all of the peak.

**Fix.** A k-mer with three or four copies, which the reads have once, counts one less than its copies.

**Test.** `the_true_copy_of_a_triplication_is_not_called_false`. Without the fix it finds 30 kb for 20.

**Cost.** None.
