# A running client did not follow a job whose last run had lacked two tasks

**Found by.** A tester of the clients.

**How it showed.** The job was started again with all five tasks. A new `query` was answered, but the running one failed at its timeout. No count was wrong.

**Cause.** A client knows a node by the first address that it had for it. All absent tasks had the same one, so they were all taken for the last of them.

**Fix.** The client gives each absent task an alias. Distinct addresses in the list itself were tried first, but the nodes then took the absent tasks for further hosts, and found no leader.

**Test.** `tasks_that_were_absent_are_each_followed_to_their_own_address`.

**Independent check.** The original case passed. With the first and the last task absent, `status`, `submit` and `stop` worked, the list
served as `--peers @FILE`, a link to the folder was accepted and a copy was refused.
