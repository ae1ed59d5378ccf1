//! A connection, whatever carries it.

use std::any::Any;

use tokio::io::{AsyncRead, AsyncWrite};

/// A two-way stream of bytes.
pub trait Duplex: Any + AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: Any + AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

/// A connection to another holder of the secret. What is written may wait until it is flushed.
pub type Stream = Box<dyn Duplex>;
