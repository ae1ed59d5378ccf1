# While one of two racks is away, batches are acknowledged in the other (open)

**Found by.** A tester of the core.

**How it showed.** Five hosts were in two racks. With the smaller one lost, all batches were acknowledged with both copies on two hosts of the other. Within 3 s of its return, all were
[in both racks again](copies-stay-in-one-rack.md). Nothing is lost unless two of those hosts are lost before then.

**Cause.** Copies are as far apart as the team allows, and a stream waits only for a second host.

**What no fix can do.** If a rack has only one host, two promises cannot both hold once that is lost: that an acknowledged batch is in two racks, and that the clients go on without any one host.

**What is left to try.** A stream could wait for a rack of several hosts. That was not built. It would make the loss of a rack end a job with a pipe, which today outlives it with two copies of every batch.

**Test.** [Its script](../../tests/known/histories/batches-are-acknowledged-in-one-rack.sh) is expected to fail.
