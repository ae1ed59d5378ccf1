//! What a team is formed with.

use std::sync::Arc;
use std::time::Duration;

use thresh_pool::Pool;

use crate::{Gauges, Grid, Scheduler};

/// What a node needs to take its place in a team.
#[derive(Clone)]
pub struct Setup {
    /// Its place, from 0.
    pub rank: usize,
    /// The team's links.
    pub grid: Grid,
    /// The threads that its program may keep busy.
    pub threads: usize,
    /// The bytes that may wait to be written, to all peers together.
    pub send_budget: usize,
    /// How long a link may be silent.
    pub link_timeout: Duration,
    /// Holds the program while it waits.
    pub scheduler: Arc<dyn Scheduler>,
    /// The memory of the node, in which the program keeps what it receives.
    pub pool: Arc<Pool>,
    /// Where traffic is counted.
    pub gauges: Arc<Gauges>,
}
