//! The one primitive by which the nodes of a team move data.
//!
//! A [`Team`] is a fixed set of nodes that run the same blocking program, one *step* after another. In an
//! [exchange](Team::exchange) step every node posts messages to any others, and the step ends as a barrier does. In an
//! [all-reduce](Team::all_reduce) step one value from each is merged along a tree. A [light
//! exchange](Team::exchange_light) sends its few messages along that tree too.
//!
//! A team does not outlive a fault. When a link breaks or falls silent, every call returns [`Interrupted`], and it is
//! for the caller to form a new team from what the survivors hold.
//!
//! # Invariants
//!
//! - A step that returns has delivered every message for this node exactly once, and delivers none afterwards.
//! - Messages that wait to be written never take more than [`Setup::send_budget`], however many peers there are.
//!   Those of a light exchange are bounded by its caller instead.
//! - Nothing queues at a receiver: it holds one frame for each link, and stops reading a link whose sender has run
//!   ahead to a later step. The stream's own flow control then holds the sender back.
//! - Back-pressure cannot deadlock. Relaying waits only for room on second hops, which have a budget of their own and
//!   wait only for a [`Sink`]; and on each link, all frames of a step precede those of the next.
//!
//! # Modules
//!
//! A `team` posts messages to its `switch`, which gathers them into an `outgoing` `frame` for their next hop on the
//! `grid`. Each `link` writes those with its `writer`, and puts the frames that it reads in `sequence`. `termination` says
//! when a full exchange is over, and `tree` is the light one.

mod frame;
mod gauges;
mod grid;
mod in_memory;
mod link;
mod outgoing;
mod scheduler;
mod sequence;
mod setup;
mod switch;
mod team;
mod termination;
mod tree;
mod writer;

pub use gauges::Gauges;
pub use grid::{Grid, Routing};
pub use scheduler::{Scheduler, Threads};
pub use setup::Setup;
pub use team::{Interrupter, Post, Team};

use tokio::io::{AsyncRead, AsyncWrite};

/// A connection to a peer.
pub trait Connection: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Connection for T {}

/// A message that has arrived.
#[derive(Debug)]
pub struct Message {
    /// The sender's rank.
    pub from: usize,
    /// Whatever the sender chose.
    pub tag: u64,
    /// The content.
    pub bytes: Vec<u8>,
}

/// Takes the messages of one step as they arrive, on several threads at once.
pub trait Sink: Send + Sync {
    /// A slow sink slows its senders. An error interrupts the team.
    fn accept(&self, from: usize, tag: u64, bytes: &[u8]) -> std::io::Result<()>;
}

/// Why a team cannot go on.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Interrupted {
    /// The team has been replaced, or the job is over.
    #[error("the team was dissolved")]
    Dissolved,
    /// A link broke, fell silent or carried nonsense.
    #[error("lost the link to member {peer}: {cause}")]
    Link {
        /// The rank at the other end.
        peer: usize,
        /// What was seen.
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
