//! A buffered TCP socket for TLS to run on.
//!
//! rustls reads 4 KiB at a time, which would cost one system call for every 4 KiB. This socket reads further ahead into
//! a buffer. It frees the buffer whenever no more data is waiting, so an idle connection holds no memory.

pub(crate) mod kernel_view;
pub(crate) mod send_buffer;

use std::any::Any;
use std::io::{self, ErrorKind, IoSlice};
use std::os::fd::AsRawFd;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::{SendBuffer, Stream, TcpWatch};

const READ_AHEAD_BYTES: usize = 64 << 10;
/// The most bytes that are accepted from a peer before it is authenticated. A real handshake takes under 1 KiB in each
/// direction.
const HANDSHAKE_BYTES_MAX: usize = 4 << 10;

pub(crate) struct Socket {
    pub tcp: TcpStream,
    ahead: Vec<u8>,
    consumed: usize,
    reads_ahead: bool,
    /// How many more bytes the peer may send before it is authenticated. It is `None` after authentication.
    allowance: Option<usize>,
    /// The bytes that all sockets of the endpoint have sent.
    sent: Arc<AtomicU64>,
    pub send_buffer: SendBuffer,
    pub watch: TcpWatch,
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.watch.close();
    }
}

impl Socket {
    pub(crate) fn new(tcp: TcpStream, sent: Arc<AtomicU64>) -> io::Result<Self> {
        tcp.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        {
            retransmit_soon(&tcp);
            avoid_bbr(&tcp);
        }
        let (send_buffer, watch) = (SendBuffer::default(), TcpWatch::new(tcp.as_raw_fd()));
        Ok(Self {
            tcp,
            ahead: Vec::new(),
            consumed: 0,
            reads_ahead: true,
            allowance: Some(HANDSHAKE_BYTES_MAX),
            sent,
            send_buffer,
            watch,
        })
    }

    /// Lifts the limit on what the peer may send.
    pub(crate) fn trust(&mut self) {
        self.allowance = None;
    }

    pub(crate) fn count_sent(&self, bytes: usize) {
        self.sent.fetch_add(bytes as u64, Relaxed);
    }

    fn poll_refill(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.ahead.clear();
        self.consumed = 0;
        ready!(self.tcp.poll_read_ready(context))?;
        let wanted = self.allowance.unwrap_or(READ_AHEAD_BYTES);
        if wanted == 0 {
            return Poll::Ready(Err(io::Error::new(ErrorKind::InvalidData, "the handshake is too long")));
        }
        self.ahead.reserve_exact(wanted);
        let received = ready!(pin!((&mut self.tcp).take(wanted as u64).read_buf(&mut self.ahead)).poll(context))?;
        self.allowance = self.allowance.map(|allowance| allowance - received);
        Poll::Ready(Ok(()))
    }
}

/// Leaves the bytes of a stream with the kernel until they are asked for. That suits one of very many, whose reader may pause.
pub fn forgo_read_ahead(stream: &mut Stream) {
    if let Some(stream) = (&mut **stream as &mut dyn Any).downcast_mut::<TlsStream<Socket>>() {
        stream.get_mut().0.reads_ahead = false;
    }
}

/// Lowers the least time for which TCP waits before it sends a lost packet again, from 200 ms to 20.
///
/// A step of a large team ends with one small packet on each of many thousands of connections, and no later packet
/// reveals the loss of one of those. The whole team then waits for that time-out. On a slow path the measured round trip
/// still decides. Kernels before 6.15 refuse these options, which costs only time.
///
/// A host that is starved of its cores both delays and drops packets, and TCP would then leave the link idle for many seconds
/// after the host has recovered. So the greatest time-out is the least that the kernel allows. That alone would also have
/// TCP give a connection up after a few seconds, in place of the usual quarter of an hour.
#[cfg(target_os = "linux")]
fn retransmit_soon(tcp: &TcpStream) {
    const TCP_RTO_MAX_MS: libc::c_int = 44;
    const TCP_RTO_MIN_US: libc::c_int = 45;
    let set = |option, value: libc::c_int| {
        let size = size_of_val(&value) as libc::socklen_t;
        // SAFETY: the descriptor is open, and the call only reads the `size` bytes of `value`.
        unsafe { libc::setsockopt(tcp.as_raw_fd(), libc::IPPROTO_TCP, option, (&raw const value).cast(), size) == 0 }
    };
    set(TCP_RTO_MIN_US, 20_000);
    if set(TCP_RTO_MAX_MS, 1000) {
        set(libc::TCP_USER_TIMEOUT, 15 * 60_000);
    }
}

/// Takes CUBIC for congestion control on a host whose default is BBR, if that is permitted.
///
/// BBR sends at the rate that it has lately measured. An exchange uses each of its connections in short bursts, and after
/// a burst of losses BBR can hold one of them at a hundredth of its speed for seconds, while the whole team waits.
#[cfg(target_os = "linux")]
fn avoid_bbr(tcp: &TcpStream) {
    use rustix::net::sockopt::{set_tcp_congestion, tcp_congestion};

    if tcp_congestion(tcp).is_ok_and(|name| name.starts_with("bbr")) {
        // If the system refuses, the connection only stays as it is.
        let _ = set_tcp_congestion(tcp, "cubic");
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.consumed == this.ahead.len() && !this.reads_ahead {
            (this.ahead, this.consumed) = (Vec::new(), 0);
            return Pin::new(&mut this.tcp).poll_read(context, buffer);
        }
        if this.consumed == this.ahead.len() && this.poll_refill(context)?.is_pending() {
            this.ahead = Vec::new();
            return Poll::Pending;
        }
        let length = buffer.remaining().min(this.ahead.len() - this.consumed);
        buffer.put_slice(&this.ahead[this.consumed..][..length]);
        this.consumed += length;
        // A short read means that the socket is empty. The buffer is freed now, because a caller that has received its
        // whole answer may not read again for a long time.
        if this.consumed == this.ahead.len() && this.consumed < READ_AHEAD_BYTES {
            (this.ahead, this.consumed) = (Vec::new(), 0);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.send_buffer.apply(&self.tcp);
        let written = ready!(Pin::new(&mut self.tcp).poll_write_vectored(context, parts))?;
        self.count_sent(written);
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(context)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;
    use crate::socket::send_buffer::socket_of;
    use crate::{Endpoint, Secret};

    pub async fn connected_ends() -> [Stream; 2] {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (endpoint, address) = (Endpoint::new(&Secret::from_bytes(b"job")), listener.local_addr().unwrap());
        let (admit, mut admitted) = tokio::sync::mpsc::unbounded_channel();
        let connect = async { [endpoint.dial(&address.to_string()).await.unwrap(), admitted.recv().await.unwrap()] };
        tokio::select! {
            ends = connect => ends,
            failure = endpoint.serve(listener, |stream| drop(admit.send(stream))) => panic!("{failure:?}"),
        }
    }

    #[tokio::test]
    async fn a_reader_without_read_ahead_holds_no_buffer_while_it_pauses() {
        let [mut client, mut server] = connected_ends().await;
        forgo_read_ahead(&mut server);
        let sent = Vec::from_iter((0..1 << 20).map(|at| (at % 251) as u8));
        let write = async {
            client.write_all(&sent).await.unwrap();
            client.flush().await.unwrap();
        };
        let read = async {
            for expected in sent.chunks(4096) {
                let mut found = [0; 4096];
                server.read_exact(&mut found).await.unwrap();
                assert!(found == expected && socket_of(&server).unwrap().ahead.capacity() == 0);
            }
        };
        tokio::join!(write, read);
    }
}
