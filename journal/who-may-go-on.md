# One function says who may go on

The right to go on was spelt out in three parts of the coordinator: where a job is adopted, where a team is formed, and where an end of a broken link is chosen. Each combined the same three or four tests in its own way.
Now all ask `succession::right_to_go_on`, and those tests are private to that module. It answers *certain*, *in doubt*, or what is lacking.

| Option | Result |
|---|---|
| One function for the coordinator | Taken. It changes no rule |
| The same function for founding a Raft group too | Not tried. A founder has polls, and no hellos. A group confers no right, and both already share `Electorate` and `have_all_reads` |
| Count hosts that stand by towards a majority | Refused, by reading. Three of a team of five are a majority, and so would the other two be with two standbys. So a serving job still fails if it loses most of its last team while hosts are in quarantine |

## Success before a retry

Whether a failing node looked for its job's success depended on its phase, on a pause and on being a minority. Now every outcome that would give exit code 75 goes through `Follower::success_despite`,
which asks whether the node has been told of a success, or its OUT shows one. The conditions for ending *early* stay narrow, since a team may be restoring lost parts of that very result.
