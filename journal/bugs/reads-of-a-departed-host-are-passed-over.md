# The reads of a host that had left were passed over when the result was lost

**Found by.** A review of the promises.

**How it showed.** One of two hosts of a stream job got SIGTERM after the closing, and kept all batches. The other finished, and deleted its own. OUT was then lost.
The same command began an empty job, in silence, and the new manifest replaced the one that described the kept batches.

**Cause.** The record of a job's success outranks its manifest, so that a host which has missed the end cannot revive the job in place of the next sample. The batches of such a job counted as needless.

**Fix.** A result that was moved cannot be told from one that was lost, so the new job still begins. But if the old one had a stream, and this is its very command without `--force`, its folder is set aside whole.
The log names it, and the way to resume it. A folder that was set aside earlier is named again whenever a job of its name begins.

**Not chosen.** Refusing the command would stop every user who moves a result away and sends the next sample under the same name, whenever a host had missed the end.

**Test.** `the_reads_of_a_host_that_had_left_are_named_and_can_be_used_if_the_result_is_lost`.

**Cost.** In that ordinary use, the folder of such a host stays until the user removes it.
