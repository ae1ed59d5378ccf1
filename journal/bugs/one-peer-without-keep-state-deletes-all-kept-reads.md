# Peers that differ in `--keep-state` or `--run-id` form one job

**Found by.** Independent testers of the operator's tools and of the documented limits, both models.

**How it showed.** A peer without `--keep-state` deleted the folders that the others had kept. And a host that was a sample ahead, with another `--run-id`, added its reads to the last sample's (`two-samples-under-one-name-are-assembled-together`).

**Cause.** Neither option was among the terms of the greeting.

**Fix.** Both are. To leave the others' folders alone would not do, since the peer's own copies go too. Hosts with one name and no id still cannot be told apart: hosts that differ in reads and OUT look the same whether they mean one sample or two. So `host-without-reads-publishes-the-last-sample-under-one-name` stays open without an id.

**Test.** `peers_agree_in_whether_they_keep_their_state_and_in_their_run`.

**Cost.** A replacement must be given the id of the running nodes.
