//! Decides which nodes are in the team, and whether the job is over.
//!
//! - The [`manifest`] is the only coordination state on disk. It holds the few facts that must outlive a run,
//!   such as the job's inputs, which streams are closed, and the last epoch.
//! - Three or five nodes form a [`raft`] group, in memory. It elects a leader and replicates the job state.
//! - When no group can elect a leader, as at the start of a run, [`discovery`] founds a new one.
//! - The [`leader`] runs the [`coordinator`], which starts a new *epoch* whenever the team has to change.
//! - Every node is a [`follower`]: it sends heartbeats with its [`progress`] and [`effort`], and is answered with updates.
//!
//! None of this is on the data path: the leader sees no batch, shard or barrier, and it cannot change a count or a
//! contig. Evicting a node by mistake, or having two leaders for a while, only has work done twice.

pub mod coordinator;
pub mod discovery;
pub mod effort;
pub mod ending;
pub mod follower;
mod invitations;
pub mod leader;
mod majority;
pub mod manifest;
mod poll;
pub mod progress;
pub mod raft;
mod search;
