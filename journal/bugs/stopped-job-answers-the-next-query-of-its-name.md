# A node that had missed `stop` answered the next job's lookups

**Found by.** The audit of what clients sent and got back.

**How it showed.** In the audit of consecutive jobs with one name. A node was paused while its job was stopped and
succeeded. When it woke, a `query` for the next job got the last sample's counts from it, with exit 0.

**Cause.** A node gave out its directory unless it had itself heard of the stop.

**Fix.** It gives the directory only once the leader has confirmed, after the request came, that this very job is still
running. Each lookup is tied to its directory as before.

**Test.** `a_node_that_has_missed_the_stop_takes_no_new_client_for_lookups`. Without the fix the woken node answers.

**Cost.** One more call for each directory. A new client gets no counts while the job has no leader.

**Independent check.** It broke on two hosts, where the one that had missed the stop [became its own leader](host-that-missed-the-stop-serves-on-alone.md) and confirmed itself. That is fixed.
