//! Tells which peer a waiting program is waiting for, so that the caller can find a node that holds up its team.
//!
//! A step needs one last frame from some of the node's peers: an end mark, or a value. Each port knows the latest step
//! that needs such a frame from it, and the latest for which one has come. A program also waits when frames that a
//! peer is slow to take have used up the send budget.

use std::sync::atomic::Ordering::Relaxed;

use crate::grid::Hop;
use crate::switch::Port;

/// A peer that has yet to do its part in the present step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Awaited {
    /// Its rank. Of several, it is the lowest, so that nodes which wait for the same peers name the same one.
    pub peer: usize,
    /// Whether it is behind the rest: at least half of the peers that this step needs have done their part, or it is
    /// the only one.
    pub is_behind: bool,
    /// The number of the step.
    pub step: u32,
}

/// Looks first for peers that do not take this node's frames, and then for those whose own frames are missing. Second
/// hops end only after first hops, so they come last.
pub(crate) fn awaited(ports: &[Port], step: u32) -> Option<Awaited> {
    let longest_queue = ports.iter().map(Port::unwritten).max()?;
    let is_backed_up = |port: &Port| longest_queue > 0 && 2 * port.unwritten() >= longest_queue;
    let missing_on = |hop| {
        let needed = ports.iter().filter(|port| port.hop == hop && port.last_frame.needed.load(Relaxed) == step);
        first_late(step, needed, |port| port.last_frame.arrived.load(Relaxed) < step)
    };
    first_late(step, ports.iter(), is_backed_up).or_else(|| missing_on(Hop::First)).or_else(|| missing_on(Hop::Second))
}

fn first_late<'a>(
    step: u32,
    ports: impl Iterator<Item = &'a Port>,
    is_late: impl Fn(&Port) -> bool,
) -> Option<Awaited> {
    let (late, prompt): (Vec<_>, Vec<_>) = ports.partition(|port| is_late(port));
    Some(Awaited { peer: late.first()?.peer, is_behind: late.len() <= prompt.len().max(1), step })
}
