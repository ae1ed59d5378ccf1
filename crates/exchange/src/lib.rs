//! The collective operations by which the nodes of a job move data, in the style of MPI.
//!
//! A [`Team`] is a fixed set of nodes that run the same blocking program, like an MPI communicator. Each node has a
//! *rank* in the team. The program takes one collective *step* after another, and there are five kinds.
//!
//! - In an [exchange](Team::exchange), every node sends messages to any others. It ends like a barrier, and can add up
//!   a few [numbers](Sums) on the way.
//! - In an [all-reduce](Team::all_reduce), one value from each node is merged along a tree, and all get the result.
//!   Values that are not needed yet [ride](Team::reduce_later) on the next one, or on an exchange.
//! - In a [gathering](Team::gather_and_scatter), one node gets all values along that tree, and answers each node. It may
//!   [consult](Team::gather_and_consult) some of them first, in any number of rounds.
//! - A [light exchange](Team::exchange_light) sends a few small messages through a few nodes, which takes fewer
//!   frames.
//! - In a [conversation](Team::converse), each message is handled as it comes, and may cause others. A [`Crew`] may hold one for the team.
//!
//! Between steps or within one, nodes that are ahead may [take over tasks](Team::share) from those that are behind.
//!
//! A team does not outlive a fault. When a link breaks or falls silent, and no new connection can take its place,
//! every call returns [`Interrupted`], and the caller has to form a new team from the nodes that are left.
//!
//! # Invariants
//!
//! - A step that returns has delivered every message for this node exactly once, and delivers none afterwards.
//! - The messages that wait to be written never take more than [`Setup::send_budget`], however many peers there are.
//!   Those of a light exchange are bounded by its caller instead.
//! - Nothing queues at a receiver, except in a conversation. It holds one frame for each link, or for every second thread if those are more, and stops reading a link whose sender has run
//!   ahead to a later step. The connection's own flow control then holds the sender back.
//! - Back-pressure cannot deadlock. Relaying waits only for room on second hops, which have a budget of their own and
//!   wait only for a [`Sink`]. On each link, all frames of a step precede those of the next.
//!
//! # Modules
//!
//! `team` is the interface. It hands each message to the node's `switch`, which adds it to an `outgoing` `frame` for
//! the next hop on the `grid`. Each `link` writes those frames with its `writer`, and checks the `sequence` of the
//! frames that it reads. If its connection fails, `renewal` makes another, and the frames that were `kept` go again.
//! `termination` decides when a full exchange is over, or in a large team `remainders`, and `light` routes a light one. `shares`
//! says which node owns a hash, `presence` tells a host's slow spells, `transit` measures how long frames take, and `steps` times the barriers.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod backlog;
mod frame;
mod gauges;
mod grid;
mod helpers;
mod in_memory;
mod kept;
mod light;
mod link;
mod outgoing;
mod presence;
mod remainders;
mod renewal;
mod scan;
mod scheduler;
mod sequence;
mod setup;
mod shares;
mod sink;
mod steps;
mod sums;
mod switch;
mod team;
mod termination;
mod transit;
mod watchman;
mod writer;

pub use backlog::{Backlog, Grant, Inputs, Plea, Task};
pub use gauges::Gauges;
pub use grid::{Grid, Routing};
pub use presence::Presence;
pub use renewal::{Dialler, KernelView, Request, Wire};
pub use scheduler::{Scheduler, ThreadTimes, Threads};
pub use setup::Setup;
pub use shares::{Capacity, Shares};
pub use sink::{Message, Sink};
pub use steps::Step;
pub use sums::Sums;
pub use switch::Interrupter;
pub use team::{Answer, Broker, Consult, Crew, Later, Leisure, Post, SharedTasks, TaskKind, Team, Urgency, Volume};
pub use transit::Inflow;

use tokio::io::{AsyncRead, AsyncWrite};

/// A connection to a peer.
pub trait Connection: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Connection for T {}

/// Why a team cannot go on.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Interrupted {
    /// The team has been replaced, or the job is over.
    #[error("the team was dissolved")]
    Dissolved,
    /// A link broke, fell silent or carried a malformed frame.
    #[error("lost the link to member {peer}: {cause}")]
    Link {
        /// The rank at the other end.
        peer: usize,
        /// What went wrong with the link.
        cause: String,
    },
    /// This node cannot do its part, for instance because its disk fails.
    #[error("{0}")]
    Local(String),
}

impl From<std::io::Error> for Interrupted {
    fn from(error: std::io::Error) -> Self {
        Self::Local(error.to_string())
    }
}

/// The result of anything that a team does.
pub type Result<T, E = Interrupted> = std::result::Result<T, E>;
