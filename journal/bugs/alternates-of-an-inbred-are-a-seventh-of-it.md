# The alternates of an inbred are a seventh of it, and stand for twice their length

**Found by.** An earlier tester, a model. It was a known issue. An independent tester who followed the manual, a model too, found the places.

**How it showed.** Nearly all were copies of 20 kb around one error. `BG` to `EN` could span 20 kb more than they had.

**Cause.** A variant makes a path of two reads' length. Its place was that of the path, though its thin ends were not spelt.

**Fix.** [Only what differs is written](../hifi-truth.md#alternates), and what does not differ gives the exact place.

**Test.** `of_a_lone_variant_only_its_flanks_are_written_with_their_exact_place` and `floors::inbred`.

**Cost.** Where under six reads spell an alternate, an allele in it that only changes the length of a run is dropped.
