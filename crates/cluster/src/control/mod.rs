//! Who is in the job, and whether it is over.
//!
//! The [job state](crate::protocol::job_state) holds the few facts that must outlive any node, and the council replicates it. The council's leader
//! runs the [`coordinator`], which hears every node's beat and starts a new *epoch* whenever the team has to change.
//! Each node [follows](follower) the leader's job updates.
//!
//! None of this is on the data path: the leader sees no batch, no shard and no barrier. Nor can it change an answer.
//! A wrong eviction, or two leaders at once, only has work done twice.

pub mod coordinator;
pub mod diary;
pub mod follower;
pub mod leader;
pub mod progress;
pub mod seat;
