//! The settings with which a node joins a team.

use std::sync::Arc;
use std::time::Duration;

use thresh_pool::Pool;
use tokio::runtime::Handle;

use crate::{Dialler, Gauges, Grid, Scheduler};

/// What a node needs to take its place in a team.
#[derive(Clone)]
pub struct Setup {
    /// The node's place in the team, counted from 0.
    pub rank: usize,
    /// The team's links.
    pub grid: Grid,
    /// The number of threads that the node's program may keep busy.
    pub threads: usize,
    /// The bytes that may wait to be written, to all peers together.
    pub send_budget: usize,
    /// How long a link may be silent before it is taken to be broken.
    pub link_timeout: Duration,
    /// Whether the links cross a network, which may lose packets.
    pub spans_hosts: bool,
    /// What replaces a connection that fails. Without it, that ends the team.
    pub dialler: Option<Arc<dyn Dialler>>,
    /// What blocks the program while it waits for other nodes.
    pub scheduler: Arc<dyn Scheduler>,
    /// Where the links are read, if not on the current runtime. A sink may wait for a disk, and with it the thread that
    /// reads its link. That must not be a thread which sends pings and heartbeats.
    pub link_readers: Option<Handle>,
    /// The memory of the node, in which the program keeps what it receives.
    pub pool: Arc<Pool>,
    /// Where traffic is counted.
    pub gauges: Arc<Gauges>,
}
