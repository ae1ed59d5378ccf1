//! What the kernel knows of a TCP connection. It tells one whose packets are being lost from one whose reader is slow.

use std::fmt;
use std::os::fd::RawFd;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use super::send_buffer::socket_of;
use crate::Stream;

/// The time-out doubles with each loss, so it is about as long as the packet has been sent in vain.
const STALLED_FROM: Duration = Duration::from_millis(600);

/// A handle to a connection, which holds its descriptor for as long as that is open.
#[derive(Clone)]
pub struct TcpWatch(Arc<Mutex<Option<RawFd>>>);

/// Some of `TCP_INFO`, and the bytes that the kernel holds.
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpState {
    state: u8,
    /// How often the oldest packet has timed out.
    timeouts: u8,
    /// How often the peer has been asked in vain whether it has room again.
    probes: u8,
    timeout: Duration,
    round_trip: Duration,
    unacknowledged_packets: u32,
    window_packets: u32,
    all_retransmissions: u32,
    since_data: Duration,
    since_acknowledgement: Duration,
}

impl TcpWatch {
    /// That of a stream, if an [`Endpoint`](crate::Endpoint) has made it.
    pub fn of(stream: &Stream) -> Option<Self> {
        socket_of(stream).map(|socket| socket.watch.clone())
    }

    /// The descriptor must stay open until [`Self::close`] has returned.
    pub(crate) fn new(descriptor: RawFd) -> Self {
        Self(Arc::new(Mutex::new(Some(descriptor))))
    }

    pub(crate) fn close(&self) {
        *self.0.lock().expect("nothing panics with the lock") = None;
    }

    /// Gives nothing once the connection has been dropped.
    pub fn state(&self) -> Option<TcpState> {
        let descriptor = self.0.lock().expect("nothing panics with the lock");
        descriptor.and_then(TcpState::read)
    }
}

impl TcpState {
    #[cfg(target_os = "linux")]
    fn read(descriptor: RawFd) -> Option<Self> {
        let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: all zeros is a valid `tcp_info`, and the call writes at most `size` bytes of it.
        let info = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let failure =
                libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut size);
            (failure == 0).then_some(info)?
        };
        Some(Self {
            state: info.tcpi_state,
            timeouts: info.tcpi_retransmits,
            probes: info.tcpi_probes,
            timeout: Duration::from_micros(info.tcpi_rto.into()),
            round_trip: Duration::from_micros(info.tcpi_rtt.into()),
            unacknowledged_packets: info.tcpi_unacked,
            window_packets: info.tcpi_snd_cwnd,
            all_retransmissions: info.tcpi_total_retrans,
            since_data: Duration::from_millis(info.tcpi_last_data_recv.into()),
            since_acknowledgement: Duration::from_millis(info.tcpi_last_ack_recv.into()),
        })
    }

    #[cfg(not(target_os = "linux"))]
    fn read(_: RawFd) -> Option<Self> {
        None
    }

    /// Whether no packet is on its way.
    pub fn is_all_acknowledged(&self) -> bool {
        self.unacknowledged_packets == 0
    }

    /// Whether the same packet has been lost several times, over more than half a second.
    pub fn is_stalled(&self) -> bool {
        self.timeouts.max(self.probes) >= 2 && (self.timeout >= STALLED_FROM || self.probes >= 4)
    }
}

impl fmt::Display for TcpState {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { state, timeouts, probes, timeout, round_trip, since_data, since_acknowledgement, .. } = self;
        write!(
            out,
            "TCP state {state}, {} packets unacknowledged, {timeouts} time-outs running, the next after {timeout:.0?}, \
             {probes} probes unanswered, window {} packets, round trip {round_trip:.1?}, {} packets sent again in all, \
             last data {since_data:.1?} ago, last acknowledgement {since_acknowledgement:.1?} ago",
            self.unacknowledged_packets, self.window_packets, self.all_retransmissions,
        )
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;
    use crate::socket::tests::connected_ends;

    #[tokio::test]
    async fn a_connection_whose_peer_does_not_read_is_not_stalled_and_a_closed_one_has_no_state() {
        let [mut client, _server] = connected_ends().await;
        let (watch, bytes) = (TcpWatch::of(&client).unwrap(), vec![0; 64 << 20]);
        tokio::time::timeout(3 * STALLED_FROM, client.write_all(&bytes)).await.unwrap_err();
        assert!(
            watch.state().is_some_and(|state| !state.is_stalled() && state.to_string().starts_with("TCP state 1,"))
        );
        drop(client);
        assert!(watch.state().is_none());
    }
}
