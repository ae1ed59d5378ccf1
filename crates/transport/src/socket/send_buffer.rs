//! Bounds what the kernel holds for the links of a node that sends to many others at once.
//!
//! The kernel lets each connection have megabytes on their way. With hundreds of senders, a host that receives slowly
//! then has a queue of many seconds, in which its heartbeats wait too. But a connection carries at most one buffer in each round
//! trip, so the few that at times carry all of a node's bytes must not be bounded. See `journal/what-240-hosts-wait-for.md`.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use super::Socket;
use crate::Stream;

/// A node with more links than this divides so many bytes among their send buffers. Linux grants twice what is asked.
const UNBOUNDED_LINKS_MAX: usize = 32;
const SEND_BUFFERS_BYTES: usize = 32 << 20;
const SEND_BUFFER_BYTES_MIN: usize = 128 << 10;

/// A handle to the send buffer of a connection. It holds the size that the next write is to set, or zero.
#[derive(Clone, Default)]
pub struct SendBuffer(Arc<AtomicUsize>);

impl SendBuffer {
    /// That of a stream. It has no effect unless an [`Endpoint`](crate::Endpoint) has made the stream.
    pub fn of(stream: &Stream) -> Self {
        socket_of(stream).map(|socket| socket.send_buffer.clone()).unwrap_or_default()
    }

    /// Gives it its share as one of so many links. Until then the kernel chooses its size.
    pub fn share_among(&self, links: usize) {
        if links > UNBOUNDED_LINKS_MAX {
            self.0.store((SEND_BUFFERS_BYTES / links).max(SEND_BUFFER_BYTES_MIN), Relaxed);
        }
    }

    pub(crate) fn apply(&self, tcp: &TcpStream) {
        if let bytes @ 1.. = self.0.swap(0, Relaxed) {
            // If the system refuses, the buffer only stays as it is.
            let _ = socket2::SockRef::from(tcp).set_send_buffer_size(bytes);
        }
    }
}

pub(crate) fn socket_of(stream: &Stream) -> Option<&Socket> {
    Some((&**stream as &dyn Any).downcast_ref::<TlsStream<Socket>>()?.get_ref().0)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;
    use crate::socket::tests::connected_ends;

    #[tokio::test]
    async fn either_end_of_a_connection_is_bounded_only_as_one_of_many_links() {
        for stream in &mut connected_ends().await {
            socket2::SockRef::from(&socket_of(stream).unwrap().tcp).set_send_buffer_size(50_000).unwrap();
            for (links, bytes) in [(32, 50_000), (1000, SEND_BUFFER_BYTES_MIN)] {
                SendBuffer::of(stream).share_among(links);
                stream.write_u8(0).await.unwrap();
                stream.flush().await.unwrap();
                let socket = socket2::SockRef::from(&socket_of(stream).unwrap().tcp);
                assert_eq!(socket.send_buffer_size().unwrap(), 2 * bytes);
            }
        }
    }
}
