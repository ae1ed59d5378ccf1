//! A connection between two processes of one host whose bytes pass through memory.
//!
//! Once TLS has shown that both hold the secret, each end offers the other a [`Segment`], into whose ring it will write. A byte
//! is then copied twice, and neither encrypted nor handed to the kernel. The socket stays open, and carries no data. A byte on it
//! wakes an end that waits, and its closing shows that the other end has gone.
//!
//! An end that finds its ring empty starts again at the front. So a connection that carries little touches few pages.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed, Ordering::SeqCst, fence};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker, ready};

use rustix::net::SendFlags;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::task::coop::poll_proceed;
use tokio_rustls::TlsStream;

use crate::Stream;
use crate::segment::{Offer, Segment};
use crate::socket::Socket;

/// What an end may wait for.
const BYTES: usize = 0;
const ROOM: usize = 1;

/// Has both ends of a connection share memory if they can, and otherwise leaves it as it is. Both must call this. An end without
/// `ring_bytes` declines.
pub(crate) async fn try_sharing(mut tls: TlsStream<Socket>, ring_bytes: Option<usize>) -> io::Result<Stream> {
    let (own, mut offer) = (ring_bytes.and_then(|bytes| Segment::create(bytes).ok()), Offer::default());
    tls.write_all(own.as_ref().map_or(offer, |(_, offer, _)| *offer).as_flattened()).await?;
    tls.flush().await?;
    tls.read_exact(offer.as_flattened_mut()).await?;
    let peers = own.as_ref().and_then(|_| Segment::open(offer).ok());
    tls.write_u8(peers.is_some().into()).await?;
    tls.flush().await?;
    let (1, Some((own, ..)), Some(peers)) = (tls.read_u8().await?, own, peers) else { return Ok(Box::new(tls)) };
    let socket = match tls {
        TlsStream::Client(tls) => tls.into_inner().0,
        TlsStream::Server(tls) => tls.into_inner().0,
    };
    Ok(Box::new(SharedStream { own, peers, socket, waiters: Arc::default(), ended_waits: [0; 2], is_peer_gone: false }))
}

pub(crate) struct SharedStream {
    own: Segment,
    peers: Segment,
    socket: Socket,
    waiters: Arc<Waiters>,
    /// The last of the peer's waits of each kind that this end has woken it from.
    ended_waits: [u64; 2],
    is_peer_gone: bool,
}

/// The tasks that wait for bytes and for room. The socket cannot say which of them is meant, so it wakes both.
#[derive(Default)]
struct Waiters(Mutex<[Option<Waker>; 2]>);

impl Wake for Waiters {
    fn wake(self: Arc<Self>) {
        let wakers = std::mem::take(&mut *self.0.lock().expect("nothing panics under this lock"));
        wakers.into_iter().flatten().for_each(Waker::wake);
    }
}

/// Loads a number of the peer's. Stronger loads are not defined for memory that cannot be written.
fn load(number: &AtomicU64) -> u64 {
    fence(SeqCst);
    let value = number.load(Relaxed);
    fence(SeqCst);
    value
}

impl SharedStream {
    /// The bytes that this end has yet to read.
    fn unread(&self) -> usize {
        (load(&self.peers.header().written) - self.own.header().read.load(Relaxed)) as usize
    }

    /// The bytes that it may write.
    fn room(&self) -> usize {
        self.own.ring_bytes - (self.own.header().written.load(Relaxed) - load(&self.peers.header().read)) as usize
    }

    /// Waits until a condition holds, or the peer has gone.
    fn poll_until(&mut self, context: &mut Context, kind: usize, holds: impl Fn(&Self) -> bool) -> Poll<()> {
        while !self.is_peer_gone && !holds(self) {
            // Either the peer sees this wait, or this end sees what the peer has done before it looked.
            self.own.header().waits[kind].fetch_add(1, SeqCst);
            if holds(self) {
                break;
            }
            self.waiters.0.lock().expect("nothing panics under this lock")[kind] = Some(context.waker().clone());
            let (both, mut bytes) = (Waker::from(self.waiters.clone()), [0; 64]);
            let mut bytes = ReadBuf::new(&mut bytes);
            let read = ready!(Pin::new(&mut self.socket.tcp).poll_read(&mut Context::from_waker(&both), &mut bytes));
            self.is_peer_gone = read.is_err() || bytes.filled().is_empty();
            // The byte may have been meant for the other task.
            self.waiters.0.lock().expect("nothing panics under this lock")[kind] = None;
            both.wake();
        }
        Poll::Ready(())
    }

    /// Wakes the peer if it waits for something of this kind.
    fn wake_peer(&mut self, kind: usize) {
        let wait = load(&self.peers.header().waits[kind]);
        if std::mem::replace(&mut self.ended_waits[kind], wait) != wait {
            // If the socket is full, the peer is woken anyway. If it has failed, the next wait shows that.
            let _ = rustix::net::send(&self.socket.tcp, &[0], SendFlags::NOSIGNAL | SendFlags::DONTWAIT);
        }
    }
}

impl AsyncRead for SharedStream {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let turn = ready!(poll_proceed(context));
        ready!(self.poll_until(context, BYTES, |it| load(&it.peers.header().has_ended) != 0 || it.unread() > 0));
        turn.made_progress();
        let (unread, read) = (self.unread(), self.own.header().read.load(Relaxed));
        let (bytes, origin) = (unread.min(buffer.remaining()), load(&self.peers.header().origin));
        for stretch in self.peers.stretches(read - origin, bytes) {
            // SAFETY: the peer has written these bytes, and moves neither them nor the origin until they are counted as read.
            buffer.put_slice(unsafe { stretch.as_ref() });
        }
        self.own.header().read.store(read + bytes as u64, SeqCst);
        // A writer that was woken for every few bytes would spend its time on that.
        if 2 * (unread - bytes) <= self.peers.ring_bytes {
            self.wake_peer(ROOM);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for SharedStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let turn = ready!(poll_proceed(context));
        ready!(self.poll_until(context, ROOM, |it| it.room() > 0));
        turn.made_progress();
        if self.is_peer_gone {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        }
        let (header, room, mut bytes) = (self.own.header(), self.room(), 0);
        let written = header.written.load(Relaxed);
        if room == self.own.ring_bytes {
            header.origin.store(written, SeqCst);
        }
        for part in parts {
            let (mut part, distance) = (&part[..part.len().min(room - bytes)], written - header.origin.load(Relaxed));
            let stretches = self.own.stretches(distance + bytes as u64, part.len());
            bytes += part.len();
            for mut stretch in stretches {
                // SAFETY: the peer has read what these bytes held, and does not look at them until they are counted as written.
                unsafe { stretch.as_mut() }.copy_from_slice(part.split_off(..stretch.len()).expect("they add up"));
            }
        }
        header.written.store(written + bytes as u64, SeqCst);
        self.socket.count_sent(bytes);
        self.wake_peer(BYTES);
        Poll::Ready(Ok(bytes))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.own.header().has_ended.store(1, SeqCst);
        self.wake_peer(BYTES);
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use std::any::Any;

    use super::*;
    use crate::{Endpoint, Secret};

    async fn connected_ends(ring_bytes: [Option<usize>; 2]) -> [Stream; 2] {
        let [client, server] = ring_bytes.map(|it| Endpoint::new(&Secret::from_bytes(b"job")).sharing_memory(it));
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, (admit, mut admitted)) = (listener.local_addr().unwrap(), tokio::sync::mpsc::unbounded_channel());
        let connect = async { [client.dial(&address.to_string()).await.unwrap(), admitted.recv().await.unwrap()] };
        tokio::select! {
            ends = connect => ends,
            failure = server.serve(listener, |stream| drop(admit.send(stream))) => panic!("{failure:?}"),
        }
    }

    /// Writes and reads the same random bytes at once, in two tasks and in pieces of any size.
    async fn talk(stream: Stream, seed: u64) {
        let (mut sent, (mut reader, mut writer)) = (vec![0; 1 << 20], tokio::io::split(stream));
        fastrand::Rng::with_seed(0).fill(&mut sent);
        let (expected, mut rng) = (sent.clone(), fastrand::Rng::with_seed(seed));
        let mut piece = move || 1 + (rng.usize(..20_000) >> rng.u8(..14));
        let mut written_piece = piece.clone();
        let write = tokio::spawn(async move {
            let mut rest = &sent[..];
            while !rest.is_empty() {
                let (first, second) = rest[..written_piece().min(rest.len())].split_at(1);
                rest = &rest[writer.write_vectored(&[first, second].map(IoSlice::new)).await.unwrap()..];
            }
            writer.shutdown().await.unwrap();
        });
        let mut received = Vec::new();
        while (&mut reader).take(piece() as u64).read_buf(&mut received).await.unwrap() > 0 {}
        write.await.unwrap();
        assert!(received == expected);
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn memory_is_shared_only_if_both_ends_want_that_and_the_bytes_arrive_either_way() {
        let sizes = [None, Some(1000), Some(64 << 10)];
        for ring_bytes in sizes.into_iter().flat_map(|client| sizes.map(|server| [client, server])) {
            let ends = connected_ends(ring_bytes).await;
            for end in &ends {
                assert_eq!((&**end as &dyn Any).is::<SharedStream>(), !ring_bytes.contains(&None));
            }
            let [client, server] = ends;
            tokio::try_join!(tokio::spawn(talk(client, 1)), tokio::spawn(talk(server, 2))).unwrap();
        }
    }

    #[tokio::test]
    async fn an_end_that_goes_leaves_its_bytes_and_stops_the_waiting() {
        let [mut client, mut server] = connected_ends([Some(1000); 2]).await;
        server.write_all(b"last words").await.unwrap();
        let (written, ()) = tokio::join!(client.write_all(&[0; 2000]), async move { drop(server) });
        assert_eq!(written.unwrap_err().kind(), ErrorKind::BrokenPipe);
        let mut received = Vec::new();
        client.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, b"last words");
    }

    #[test]
    fn only_the_segment_that_was_offered_is_opened() {
        let (_segment, [process, descriptor, identity], _file) = Segment::create(1000).unwrap();
        assert!(Segment::open([process, descriptor, identity]).is_ok());
        assert!(Segment::open([process, descriptor, [0; 8]]).is_err());
        assert!(Segment::open([process, 2_u64.to_le_bytes(), identity]).is_err());
    }
}
