# Machines with the same name kept both copies of a batch on one of them

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** `coordination/hosts-with-one-name-keep-both-copies-on-one`: the loss of one of two cloned machines lost
acknowledged batches.

**Cause.** Hosts are told apart by name alone.

**Fix.** If all nodes give one name, each checks that the others' addresses are its own machine's. If one is not, a job with
streams or pipes is refused and told to use `--host`, and any other draws a warning. Where there are two names, the copies are on
two machines anyway.

**Test.** `machines_that_share_a_name_acknowledge_nothing`. Without the fix, a batch was acknowledged, in one seed with both
copies on one machine.

**Cost.** Containers on one machine, each with an address of its own, can no longer all give the same `--host` to a job with
streams.

**Independent check.** By reading only: a job whose second host is merely late or absent is not refused, since its
view spans hosts. A machine that may bind any address (`ip_nonlocal_bind`) [took all peers for its own](machine-that-may-bind-any-address-takes-all-peers-for-its-own.md), which is mended.
