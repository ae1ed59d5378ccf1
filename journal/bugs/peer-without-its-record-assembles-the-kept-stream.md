# A peer without its record assembled the kept stream of the last sample

**Found by.** The seeded test of two commands, in 2 of 700 cases, once it took a peer's folder or record away.

**How it showed.** A job of `--peers` had finished with `--keep-state`. The only node that named its stream lost its record. The next sample's forced command published the old reads with exit 0, where it is otherwise refused.

**Cause.** Each node held only its own command against its own record. The others knew that the job had finished, but named no stream.

**Fix.** Every node tells the leader whether its record says so, and the leader holds that against the commands of those without one.

**Test.** `a_peer_without_its_record_hears_that_its_stream_is_of_a_finished_job`, and the seeded `so_it_does_if_only_the_other_peer_knows_of_the_first`.

**Cost.** None.
