# A plastid with recurring errors has further contigs (partly open)

**Found by.** An earlier tester, a model. It was a known issue.

**How it showed.** 3 of 16 plastids had a second contig beside their circle.

**Cause.** A misreading was an alternate only if its best allele lay in the circle. It often lies in another misreading.

**Fix.** That counts too. `a_plastid_with_recurring_errors_has_no_second_contig` shows it.

**Open.** One of twelve such plastids is in pieces, since its graph has a dead end where the circle should close. That was not traced.
