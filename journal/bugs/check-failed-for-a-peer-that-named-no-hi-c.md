# `check` failed for a peer that named no Hi-C

**Found by.** An independent checker of recorded schedules, a model.

**How it showed.** It exited with 1 for sound scaffolds, in 42 schedules.

**Cause.** `--assembly` without `--hic` or `--relative` was taken for a question about `evaluate`.

**Fix.** Under `--peers`, a command that names no reads asks about the kind of result that OUT holds.

**Test.** `a_peer_need_name_no_hi_c_but_some_peer_must`.

**Cost.** None.
