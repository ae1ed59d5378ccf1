# `stop` from afar ends the job, and then exits with 1

**Found by.** An independent tester with a record of clients, a model.

**How it shows.** With a round trip of 400 ms, the nodes of a serving job exit with 0, and `stop` waits out its time-out.

**Cause, by reading.** The first call has 1.5 s, which includes three round trips to connect. The request arrives, its answer is given up, and the nodes are gone a second later.

**Fix.** None has been tried. The limit should begin once the connection stands.

**Test.** `tests/known/peers/stop-from-afar-fails-though-it-has-stopped-the-job.py`, a race.
