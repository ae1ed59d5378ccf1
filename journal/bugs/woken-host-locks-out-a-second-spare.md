# A woken host locks out a second spare (open)

**Found by.** An independent tester of the last fixes, a model.

**How it showed.** The second of two hosts of a stream job hung, got a spare, and woke. The spare then crashed, and got a spare too. The job stayed paused, even with `--gone 1` on the new spare. Nothing was lost. `4d8eec97` does the same.

**Cause.** It was not traced. By reading, the woken process takes the free rank, and so keeps the new spare out. It may form no team itself, since [its own spare might live on](replaced-hosts-that-boot-split-a-stream-job.md).

**What is left to try.** A host that has booted already gives its rank up in this case. A woken process could do the same. No fix was tried.

**Test.** [The script](../../tests/known/hosts/woken-host-locks-out-a-second-spare.py) is expected to fail.
