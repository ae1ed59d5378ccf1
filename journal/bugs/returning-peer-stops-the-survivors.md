# A peer that returns as two others die stops the survivors (open)

**Found by.** The independent checker. `4b398d97` has it too.

**How it showed.** A job of `--peers` has shared files. A dead node is restarted just as the leader and one more host die. The survivors pause, since those "may name other reads by now", and exit with 75.
They finish if that node stays away. Nothing is lost, but P23 and P43 are broken.

**Cause.** In `adoption.rs`, a new process makes the job wait for the absent nodes. That guard protects P26, so it was not loosened.

**Test.** None.
