# A thin accurate lane displaced a deep noisy one

**Found by.** An independent tester of the roles of lanes, a model.

**How it showed.** 30x of long reads with 0.45% of errors were left out beside 3x of HiFi, with a warning. The contigs lacked 25% to 35% of the genome, with exit 0. `714e4fe5` gave it whole.

**Cause.** Since `612e6c7e`, a job of only long reads left its noisy lanes out without asking whether the rest was enough. Beside short reads it did ask.

**Fix.** Both ask the same. If the accurate lanes do not suffice, all are kept, and the job is refused if they are too noisy together.

**Test.** `a_thin_accurate_lane_does_not_stand_in_for_a_deep_noisy_one`.

**Cost.** Under 12x of HiFi beside many noisy reads is refused, and the user has to leave those out.
