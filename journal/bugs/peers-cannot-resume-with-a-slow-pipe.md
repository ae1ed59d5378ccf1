# A job of `--peers` whose pipe took longer than the pause limit was never resumed

**Found by.** A tester of the clients.

**How it showed.** A node had saved a pipe of 15 s, and the limit was 5 s. In every later attempt the others gave up with 75
while that node read its pipe again.

**Cause.** A node compared its pipe before it listened, so nobody could tell it from one that was absent.

**Fix.** It listens first, and tells every caller to wait for as long as it compares. As in the first attempt, a pipe may be
silent for any time.

**Test.** `peers_wait_for_a_node_that_compares_a_slow_pipe`. Without the fix, the other node gave up.

**Cost.** The others wait for as long as the writer of that pipe does.

**Independent check.** The script that showed the bug holds. No further case was tried.
