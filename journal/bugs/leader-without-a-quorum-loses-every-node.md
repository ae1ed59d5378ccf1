# A leader that had lacked a quorum for a while took every node for silent

**Found by.** A developer, while running fresh seeds of the simulator.

**How it showed.** In seed 7026484, six of nine nodes were paused for 13 s. When they went on, the leader recorded the loss of all nine, itself
included. It cost an epoch and false warnings.

**Cause.** A leader takes no heartbeats without a quorum. That time is held against nobody, if it gets no events either. But it had a proposal under
way, which was refused again and again, and each refusal kept its clock running.

**Fix.** The coordinator hears of a refusal only once there is a quorum again.

**Test.** That seed, in `seeds_that_once_blamed_the_wrong_host_pass`. It failed without the fix.

**Cost.** None.

**Independent check.** This was checked only by reading the change, which found no fault.
