//! Mutually authenticated connections from one shared secret.
//!
//! Whoever holds the job's [`Secret`] can make a [`Endpoint`], which dials and accepts TLS 1.3 [`Stream`]s. Both ends
//! prove that they hold the secret; neither clocks nor host names play a part. A stream says nothing about *which*
//! holder is at the other end. [`write_frame`] and [`read_frame`] carry messages over it. Two processes of one host
//! may then [pass the bytes through memory](Endpoint::sharing_memory).

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod endpoint;
mod frame;
mod names;
mod secret;
mod segment;
mod shared;
mod socket;
mod stream;
mod tags;
mod tls;

pub use endpoint::{Endpoint, PortReservation, listen};
pub use frame::{read_frame, write_frame};
pub use secret::Secret;
pub use socket::forgo_read_ahead;
pub use socket::kernel_view::{TcpState, TcpWatch};
pub use socket::send_buffer::SendBuffer;
pub use stream::{Duplex, Stream};
