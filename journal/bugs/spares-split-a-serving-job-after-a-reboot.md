# Spares split a serving job after a reboot

**Found by.** An independent tester of recorded histories, a model.

**How it showed.** Of three serving hosts, the last left at SIGTERM. The second was then cut off, and the first went on with the last, which had rebooted. Beside the second, both got spares. Each side acknowledged and published its own reads.

**Cause.** One host could always be replaced, since it acknowledges nothing alone, and a host that had left did not count as a second. But a host that wins a tie can take in one that comes back.

**Fix.** If the replaced processes that may still run are most of a team that may be the last, every other host that has been replaced counts, though it has left. So does one that the job has never seen.

**Test.** `a_host_that_has_left_may_be_back_beside_the_one_that_wins_a_tie`.

**Cost.** Such a job needs `--gone` for the host that was killed.
