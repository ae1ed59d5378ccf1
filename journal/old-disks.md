# When old disks set the ledger back

**This mechanism is gone.** Raft keeps nothing on disk any more: see [the simpler coordination](coordination.md).

**Problem.** A seat is revived when no quorum runs, and its disk may be an old copy. I had filed what follows as a limit
that cannot be helped. [The checker](audit.md#an-epoch-that-went-back) showed two consequences that could: a client waited
in silence for an epoch that the job had forgotten, and a voter that had stayed up tripped an assertion of `openraft`. In
a release build it would have spliced two histories.

Writing the cases down showed a third, and the worst, since it needs only one old disk. A and B have a command, C lags, the
power fails, and B returns with an old disk. B and C can elect each other while A, which knows better, is in plain sight.

## Options

| Option | Verdict |
|---|---|
| Never revive a seat that some log shows to be behind | Safe, but a job whose input was piped is then lost with all its batches on disk. Not built |
| Number each team above those noted on any disk (565c30c) | Left the client's hang whenever all disks that knew were old, and did nothing for the other two. Removed |
| Mend the council, and let nodes restore the ledger's few irreplaceable facts | Chosen |

**In the council** (`revival.rs`), a revived seat copies the latest electable log in sight, and then leaps up to 2^32 terms.
After the leap no entry has the name of a forgotten one, so a voter can tell that its committed entries have been undone.
It then gives up its log and follows.

**In the job** (`diary.rs`), every node remembers the last epoch, the last trusted team and the closed streams, and tells
each new leader. This covers what the council cannot: the node that knows may be no voter, or may come late. Jobs that read
only files write nothing more than before.

**The client** prefers a bulletin as recent as its last, but after 6 s takes any. Insisting was never needed for safety.

## What I got wrong

I thought the leap alone made names unique. A seeded test that takes any nodes back to any earlier disk found four errors.

| Seen | Cause |
|---|---|
| Two histories with the same entry ids | A survivor outvoted the new leader with a vote *for that leader*, from its forgotten past. `openraft` resumed that term |
| An assertion in most seeds | My vote "for nobody" was a vote for seed 0, which may have been leading |
| An assertion in seeds 564 and 897 | I looked for other entries only at or below the committed index. One above it with an earlier term is as telling |
| An assertion in seed 247 | A follower remembers a commit beyond its own log, and acts on it once it leads. Leaders now name no commit beyond what they send |

The test world had also swallowed panics in Raft's own tasks. It now fails on them. And its test of garbage had stopped
reaching the decoder when the format's version rose, which is corrected.

## Evidence

Three tests of the council and three on real processes, all named `old_disks`, fail on 292e5c5 and pass now. One of the
latter fails there with the very assertion that the checker met. They passed 80 times of 80, run 40 at once.

Of 4,800 seeds of `whatever_old_disks_undo_the_voters_come_to_agree`, none panicked or disagreed. Three ended with no
leader, which the test allows, since a seat that is younger than every disk is lost.

## What remains

What no node within reach remembers is undone. If the old voters and their successors are disjoint and cannot see each
other, each can elect a leader; that wastes work and changes no answer.

## A leader that removed itself

Seed 100881 of the simulator then ran for ever, with its clock stopped. A new leader had finished a change of voters that left
out its own seat. While `openraft` handed over, it refused each proposal at once but still counted as leading, and the coordinator
proposed again without a pause. A real node would have spun and flooded its log until the handover ended. A proposal now
fails only once the standing shows that the term is over, which the test world checks for every refusal.
