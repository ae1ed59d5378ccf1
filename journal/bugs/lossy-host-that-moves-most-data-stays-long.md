# A lossy host stays for as long as no other has been seen to be quicker (open)

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** In fresh seeds of the simulator, after [the other causes](sick-host-is-left-out-late.md) had been mended. In one of 800 seeds of
`a_host_that_falls_sick_during_the_assembly_is_left_out_once` the host was left out after 23 s, and in one of 400 of
`a_host_that_is_lossy_from_the_start_is_left_out` after 21 s. It is usually about 7 s. An earlier seed took 44 s. It costs only time.

Six more of those 800 missed the limit of 20 s for the whole job by up to 2 s, though the host was left out within 9 s. The sound hosts alone then took about 12 s to sample the reads.

**Cause.** The host falls sick before the job has moved much data, and then holds all others to its own speed. It moves as much as any
host ever has, so its reports are those of a sound host whose link is full.

The failures of `a_host_with_a_thin_link_is_named_and_left_out` on real processes looked like this, and had [another cause](tests-of-sick-hosts-fail-on-a-crowded-machine.md).

A rarer miss is of another kind. A leader with a thin link can keep the group from having any other for 5 s, and is then left out 10.3 s after it fell sick, against 10.

**What was tried.** Four rules that believe a host's speed less. Each was quicker, and each
[left out sound hosts](../leaving-hosts-out.md#late-and-wrong-choices-again) of congested jobs. To tell the two apart would take a
trial of the other links, or TCP's count of retransmissions. Late heartbeats do not tell them apart, since a congested job has those too.

**Test.** `a_lossy_host_that_moves_the_most_data_is_expected_to_stay_too_long` runs those two seeds, which were never among those that must pass.
Any change of timing can make them pass without mending anything, as it did the earlier one.

**Independent check.** By reading, the test that is expected to fail takes no seed away from one that must pass. It accepts any time,
however long.

**A later check.** By reading only, the test that is expected to fail still accepts no failure but that of time, and the limit of 20 s is
unchanged. Its former seed 6085, which passes now, has since been put among those that must.

**Two later mends.** Both were found by pinned seeds after a change of timing. The seeds that are expected to fail still do.

| Seed | Cause | Mend | Before | After |
|---|---|---|---|---|
| 1021 of `a_host_that_falls_sick_during_the_assembly_is_left_out_once` | The team waited for the host through one whole exchange. Its speed excused that, so its debt stood at 0.36 s for 6 s, too low for the excuse to be doubted | The excuse of a host that delays heartbeats also fades with the time for which it has been waited for. It is gone after twice the cost of an epoch | The job took 20.9 s | 15.5 s |
| 1049 of `a_sick_host_is_named_and_left_out_until_it_recovers` | A deposed leader with a thin link was silent for over 6 s, with only one witness. Its first heartbeat to the new leader erased that silence | That silence counts as the first of the two for which a member is left out | Left out after 11.4 s | 9.1 s |

In seed 1021 the host was left out at 17.4 s by the log's clock, and now is at 12.2 s. Doubting from half the debt gave 7.7 s, and doubting any host that
delays heartbeats 7.9 s. Neither was tried on congested jobs, and bold rules have lost there before. Doubting a host that moves four times as much as the others gave only 16.2 s.

With both mends, seeds 5000 to 5099 of the first scenario pass, and so do 199 of the seeds 5000 to 5199 of `links_that_the_job_itself_fills_cost_no_host`.
Seed 5040 failed with "it does not end" in the first epoch, for [another cause](../cheap-losses.md#two-seeds-of-the-simulator).
A full link can delay heartbeats too, so a sound host that is waited for through a long exchange may now be doubted. Neither mend has run on separate hosts.
