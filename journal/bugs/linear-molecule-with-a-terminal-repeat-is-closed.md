# A linear molecule with a terminal repeat is closed into a circle (open)

**Found by.** A developer, a model, by reading the manual.

**How it showed.** With one repeat of 30 to 600 bases at both ends, a molecule of 30 kb is called `circular`, and its contig passes from its end into its start. With 20 bases it is written rightly.

**Cause.** Its k-mers form a cycle, from k=25 on.

**Why it stays.** A circle with a place that no fragment spans, at which the two sides overlap by the repeat, gives the very same reads. Tagmented libraries have about 20 such places in 3 Mb, and the round at k=25 is there to close them. Cutting each cycle at such a place would need the pairs along its whole length, and only the ends of a unitig are indexed. That was not built.

**Test.** `a_linear_molecule_with_one_repeat_at_both_ends_is_expected_to_be_closed_into_a_circle`.
