# Two councils at the same addresses

**This mechanism is gone.** Raft keeps nothing on disk any more: see [the simpler coordination](coordination.md).

**Problem.** A test stops one node of a job, ends the job, starts another with the same peers and secret, and wakes the
sleeper. It had always passed here, and then failed in CI. With 80 to 100 copies running at once it failed 68 times in
800, in three ways: the *new* job's nodes were turned away as left over, `openraft` tripped an assertion, or it hung.

**Wrong guess.** I thought that the sleeper had been stopped before it learnt its job's identity, so that the new leader
could not recognise it. That window existed, but no log showed it.

**Cause.** The sleeper was still a Raft voter. Founding seats have the same names in every council, and so do the first
log entries, since seed 0 usually wins term 1. The checksum that keeps jobs apart is seeded by the secret and the number
of peers, which were the same. So Raft took the two logs for one, and where the old log was longer it won: the new job
continued with the old ledger. The check that turns leftovers away sat above Raft, and trusted it. The same held for a
disk from another job with the same secret. We saw only loud failures, but two spliced ledgers could do worse.

**Options.**

1. Seed the checksum with something new for each job. Nodes started by hand share nothing else, and the same command
   must resume.
2. Have the founders agree on a name beforehand, or name their seats by incarnation. That is consensus before consensus.
3. Start each council at a random term, which makes log ids unique. Founders with different terms lose their first
   election, and the council with the higher term would still overwrite the other.
4. Let the first command carry a random *charter*, and every message the charter of its sender's log. Chosen
   (`council/src/charter.rs`). It costs no round trip.

**What option 4 needed beyond the obvious.**

- Refusing every other charter can deadlock one council: three leaders in turn may each log a first command that is
  never committed. So only a committed charter refuses outright. An uncommitted one yields, unless the sender names one
  of its entries, which within one council is impossible.
- That proof comes in some messages and not in others. The first version refused the entries but answered the
  heartbeats, so the leader never replaced the seat. A seat now remembers the charter that it has found foreign.
- The verdict on reviving a seat must not count a foreign one towards a quorum.
- A leader may itself be the one left over, so it turns a node away only after committing an empty command.

The window of the wrong guess is closed too: a leader names the job to a stranger, and counts on the node only once it
has said that name back.

**Evidence.** The test is unchanged, and passes 600 times of 600 under the same load. Two new scenarios of the council
fail with charters ignored. 1,600 seeds of the council and 1,500 of the whole simulator pass.

**A neighbour of this bug.** A timing loop on 8 hosts ran one job straight after another. Nodes outside the council
leave at once, while voters linger for a second, so the next job's nodes met the last job's leader. With other options
they were refused. With the same they were told that the job had succeeded, and exited with 0. Now a leader that has
published ignores a new process whose predecessor was there at the end. One whose rank was absent is a latecomer, and
is still told.

The audit then found a wrong answer beside that. If rank 0 dies and its host's loop starts the next job, the new process
passed for the old one come back, and the running job published its contigs in the next job's OUT. The ledger now has each
member's OUT, and while any member of the team lives on, a successor with another is refused. The black-box checker
failed that at once: a node that returns to a serving job may find its OUT finished, is told to choose another, and was
then refused for doing so. Jobs with `--serve` were therefore exempt, which left them the wrong answer.

The fault was in the advice. A restarted node asked a leader whether *some* job had published, and if none answered within
5 s, it took its own job's contigs for a stranger's: it refused, or with `--force` removed them. Now a serving job puts a
[mark](../crates/cluster/src/out.rs) in OUT before its contigs, a digest of its identity and options, and removes it when it
ends. A node that finds a mark decides only once a leader has named the job. So no node of the job is told to choose
another OUT, the exemption is gone, and the same command resumes a serving job that has lost all its nodes. The mark could
not go in the state folder, since a node may come back with an empty one. Nor could it be permanent: the refusal of a job
that ended long ago would then have to wait for a council.

At first the mark was read when the leader answered. The simulator failed that in 3 of 335 seeds, in which a node came back
as the job ended, found contigs with no mark any more, and refused them. It is now read as the node starts.

**What remains.** Of two nodes, if one brings the disk of another job with the same secret, nothing says which is right.
They find no leader, and fail.
