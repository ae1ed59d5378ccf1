# At the least memory, a fault takes nodes over `--memory` (open)

**How it showed.** Survivors took 59 to 64M of 56M, where they take 45M without the fault. It shows best on few cores.

**Cause.** It has not been traced. A thread for each batch that is restored is suspected.

**What was tried.** Nothing yet. Those threads should be bounded, or be in the least memory.

**Test.** [Its script](../../tests/known/known/memory-exceeded-after-a-fault.sh) is expected to fail.
