//! Gives a link a new connection when its own has broken or stalled, so that the team can go on within the step.
//!
//! A connection can stall between two sound hosts: TCP backs off after losses, a path fails for one flow, or a firewall forgets it.
//! Either end may then dial the other, and each writes again the frames that it has [kept](crate::kept). The
//! [`Sequence`](crate::sequence::Sequence) drops those that had arrived after all.
//!
//! 1. The dialler sends a [`Request`], which says how many frames it has received.
//! 2. The other end hangs up unless it has kept all later ones. Otherwise it answers with its own count.
//! 3. The dialler hangs up unless it has kept enough too, or if the old connection has recovered. Otherwise it moves to the new one.
//! 4. The other end moves when the first bytes come.
//!
//! Each connection has a [`Generation`], and an end moves only to a greater one. So both end up on the same, even if both have dialled.
//!
//! A link whose peer cannot be dialled fails as soon as it would without all this.

pub(crate) enum Event {
    /// A reader or a writer has met an error.
    Broken { port: usize, generation: Generation, cause: String },
    /// A peer has dialled.
    Asked(Request, Wire),
}

#[cfg(test)]
mod tests;

use std::io;
use std::pin::Pin;

use serde::{Deserialize, Serialize};

use crate::Connection;

/// How often a link had been renewed when a connection was made, and the rank that dialled it.
pub(crate) type Generation = (u32, usize);

/// What a node says when it dials a member of its team again. The member must be [given](crate::Team::accept_renewal) it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub(crate) generation: Generation,
    pub(crate) received: u32,
}

/// What the kernel knows of a connection.
pub trait KernelView: Send + Sync {
    /// Whether it has for some time been sending the same packet in vain.
    fn is_stalled(&self) -> bool;
    /// Whether the other kernel has all that was written.
    fn is_all_acknowledged(&self) -> bool;
    /// Its figures, for the record.
    fn describe(&self) -> Option<String>;
}

/// A connection to a member of the team.
pub struct Wire {
    /// What carries the frames.
    pub stream: Box<dyn Connection>,
    /// Without this, a stall shows only by the silence that follows.
    pub kernel: Option<Box<dyn KernelView>>,
}

impl<C: Connection> From<C> for Wire {
    fn from(stream: C) -> Self {
        Self { stream: Box::new(stream), kernel: None }
    }
}

/// Makes the new connections of a team.
pub trait Dialler: Send + Sync {
    /// Connects to the member with this rank, and takes the request there.
    fn dial(&self, peer: usize, request: Request) -> Pin<Box<dyn Future<Output = io::Result<Wire>> + Send>>;
    /// Is told in words what has become of the connection to that member.
    fn note(&self, peer: usize, what: String);
}
