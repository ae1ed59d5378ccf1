//! A small replicated ledger, kept by a Raft group that replaces its lost members.
//!
//! Every node of a job starts a [`RaftCouncil`], but only the few that hold a *seat* run Raft, which is `openraft`.
//! A seat is a Raft identity with its vote and its log. The seeds take the founding seats. From then on the leader
//! gives a fresh seat to a live node whenever a voter is lost (`roster`, `recruit`).
//!
//! Raft is safe only while no voter forgets, and a restarted process cannot tell whether its disk is current. So the
//! seats that it finds there stay *dormant* while it asks around (`survey`), and it revives them only if no leader
//! could be elected without doing so (`verdict`). Otherwise it waits to be recruited like any other node.
//! A seat that is revived first catches up with those that it can reach (`revival`).
//!
//! Councils that follow one another at the same addresses are kept apart by their `charter`s.
//!
//! From the top down: a `node` runs its `seat`s, a seat runs one `member` at a time, and a member's `vigil` starts its
//! `election`s. `log`, `machine` and `link` are what `openraft` asks for, over the `archive` and the `wire`.
//!
//! # What is guaranteed
//!
//! Timing, partitions and pauses never cost a committed command. Nor does a crash, whatever becomes of the disk,
//! while a quorum keeps running; nor do any number of crashes that leave the disks intact. There is a leader whenever
//! a majority of the voters are up with their seats and can reach each other.
//!
//! In a job of two nodes, every committed command is on both disks, so one node may come back with an empty or an old
//! disk provided that the other has caught up since it last did so itself. Nothing is committed while either is down.
//!
//! # What is not
//!
//! - An old copy of a disk that is revived, because no quorum was running, may undo commands that no seat within its
//!   reach both has and could be elected with. Voters that had them then follow the new leader, and their ledgers go back.
//! - If a majority of the voters' disks are lost, or are another council's, and some seat survives, it waits for ever.
//! - A majority of the seeds, all with empty disks or logs, found a new ledger if none of those that they ask shows a
//!   trace of the old one in time. They ask the seeds and 32 more nodes, which are also the first to be recruited.

mod api;
mod archive;
mod bulletin;
mod charter;
mod election;
mod link;
mod log;
mod machine;
mod member;
mod node;
mod record;
mod recruit;
mod revival;
mod roster;
mod seat;
mod survey;
mod types;
mod verdict;
mod vigil;
mod wire;

pub use api::{BoxFuture, Candidate, Config, Council, Ledger, NotLeader, Peers, Rank, Slate, Standing};
pub use node::RaftCouncil;
