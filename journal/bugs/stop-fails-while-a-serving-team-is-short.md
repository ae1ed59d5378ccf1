# `stop` can fail, and end a serving job, while its team is short (open)

**Found by.** A developer, while running fresh seeds of the simulator.

**How it showed.** In seed 9312588, a job with `--serve` on three nodes published with two, one of which then went mute for good. `stop` ended the job where it was heard, and failed, saying that the mute node may be going on.
Seed 9304866 fails with the same words.

**Cause.** It has not been traced. `stop` is meant to fail unless most of the last team has heard it, so the judge may be the one that is wrong.

**What was tried.** Nothing yet, and the judge is unchanged.

**Test.** `a_stop_while_a_serving_team_is_short_is_expected_to_fail` runs both seeds, and expects this failure.
