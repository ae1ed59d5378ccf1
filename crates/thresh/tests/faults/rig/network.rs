//! A network that is cut, and that doubles, delays, reorders and alters frames.
//!
//! Every protocol is length-prefixed frames inside TLS, so a relay at the dialling end can meddle with both directions.
//! A cut closes nothing: like a real one, it only keeps frames from arriving until it heals.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::{FuturesUnordered, StreamExt};
use thresh_cluster::Network;
use thresh_transport::{Stream, read_frame, write_frame};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, duplex, split};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::{Event, LinkFault, POLL, RIG, stepper};

const BUFFER_BYTES: usize = 64 << 10;
const FRAMES_IN_FLIGHT: usize = 16;
/// One frame in this many is doubled, and one in this many is delayed.
const ODDS: u32 = 4;
const LONGEST_DELAY_MILLIS: u64 = 8;

/// The tests' send buffers are a 64th of the usual size. So are these two, which
/// stand for packets of 60,000 bytes and a link of 20 Mbit/s.
const PACKET_BYTES: usize = 60_000 / 64;
const THIN_BYTES_PER_SECOND: f64 = 20e6 / 8.0 / 64.0;
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

pub struct Unreliable {
    sound: Arc<dyn Network>,
    dials: AtomicU64,
}

impl Unreliable {
    pub fn new(sound: Arc<dyn Network>) -> Self {
        Self { sound, dials: AtomicU64::new(0) }
    }
}

impl Network for Unreliable {
    fn dial<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(async move {
            // The tasks of `srun` draw their ports, and their links are left alone.
            if RIG.peers.is_empty() {
                return self.sound.dial(address).await;
            }
            let peer = RIG.peers.iter().position(|peer| peer.rsplit(':').next() == address.rsplit(':').next()).unwrap();
            let (out, back) = (Route { from: RIG.node, to: peer }, Route { from: peer, to: RIG.node });
            out.await_open().await;
            back.await_open().await;
            while peer != RIG.node && RIG.script().firewalled.contains(&peer) {
                sleep(5 * POLL).await;
            }
            let (far_reader, far_writer) = split(self.sound.dial(address).await?);
            let (given, near) = duplex(BUFFER_BYTES);
            let (mut near_reader, near_writer) = split(near);
            let mut chance = fastrand::Rng::with_seed(self.dials.fetch_add(1, Relaxed) << 8 | RIG.node as u64);
            tokio::spawn(async move {
                tokio::select! {
                    () = out.relay(&mut near_reader, far_writer, chance.fork()) => return,
                    () = back.relay(far_reader, near_writer, chance) => {}
                }
                if RIG.script().dying_silently.contains(&peer) {
                    drop(near_reader.read_u8().await);
                }
            });
            Ok(Box::new(given) as Stream)
        })
    }
}

/// One direction of a connection.
#[derive(Clone, Copy)]
struct Route {
    from: usize,
    to: usize,
}

impl Route {
    /// Holds a frame back, and all behind it, for as long as a faulty link at either end would.
    async fn suffer(self, bytes: usize, chance: &mut fastrand::Rng) {
        let links = RIG.script().links.clone();
        match links.get(&self.from).or(links.get(&self.to)).filter(|_| self.from != self.to) {
            Some(LinkFault::Thin) => sleep(Duration::from_secs_f64(bytes as f64 / THIN_BYTES_PER_SECOND)).await,
            Some(LinkFault::Lossy) if (0..bytes.div_ceil(PACKET_BYTES)).any(|_| chance.u32(..5) == 0) => {
                sleep(RETRANSMISSION_TIMEOUT).await;
            }
            _ => {}
        }
    }

    async fn await_open(self) {
        let is_cut = || RIG.script().cuts.contains(&(self.from, self.to));
        if is_cut() {
            RIG.record(Event::Blocked { from: self.from, to: self.to });
            while is_cut() {
                sleep(5 * POLL).await;
            }
        }
    }

    /// Forwards frames until the sender closes the connection. A cut delays the closing just as it delays frames.
    async fn relay(self, mut reader: impl AsyncRead + Unpin, writer: impl AsyncWrite + Unpin, chance: fastrand::Rng) {
        let (sender, frames) = mpsc::channel(1);
        let read = async move {
            let mut frame = Vec::new();
            while read_frame(&mut reader, usize::MAX, &mut frame).await.is_ok() {
                drop(sender.send(std::mem::take(&mut frame)).await);
            }
        };
        tokio::join!(read, self.deliver(frames, writer, chance));
        self.await_open().await;
    }

    async fn deliver(
        self,
        mut frames: mpsc::Receiver<Vec<u8>>,
        mut writer: impl AsyncWrite + Unpin,
        mut chance: fastrand::Rng,
    ) {
        let mut in_flight = FuturesUnordered::new();
        let (mut sent, mut latest, mut echo, mut phase) = (0, 0, None, stepper::phase());
        loop {
            tokio::select! {
                biased;
                Some((number, frame)) = in_flight.next() => {
                    // If each frame waits for an answer, delays reorder nothing. So each frame is also delivered again
                    // after the next one.
                    let is_echoed = number > latest && RIG.script().is_garbling;
                    let late = if is_echoed { echo.replace((number, Vec::clone(&frame))) } else { None };
                    for (number, frame) in [(number, frame)].into_iter().chain(late) {
                        if number < latest {
                            RIG.record(Event::Overtaken(stepper::phase()));
                        }
                        latest = latest.max(number);
                        self.await_open().await;
                        self.suffer(frame.len(), &mut chance).await;
                        // If the receiver has closed the connection, the relay of the other direction reports that.
                        drop(write_frame(&mut writer, &[&frame]).await);
                    }
                }
                Some(mut frame) = frames.recv(), if in_flight.len() < FRAMES_IN_FLIGHT => {
                    let script = RIG.script();
                    script.swaps.iter().for_each(|(right, wrong)| swap(&mut frame, right, wrong));
                    // The first frame is part of the handshake, and is left alone.
                    let is_garbled = sent > 0 && script.is_garbling;
                    let begins_phase = std::mem::replace(&mut phase, stepper::phase()) != phase;
                    let delays = if is_garbled { garble(&mut chance, begins_phase) } else { vec![None] };
                    in_flight.extend(delays.into_iter().map(|delay| fly(delay, (sent, frame.clone()))));
                    sent += 1;
                }
                else => return,
            }
        }
    }
}

fn swap(frame: &mut Vec<u8>, right: &[u8], wrong: &[u8]) {
    if let Some(at) = frame.windows(right.len()).position(|bytes| bytes == right) {
        frame.splice(at..at + right.len(), wrong.iter().copied());
    }
}

/// Decides whether a frame is doubled, and gives the delay of each copy. The first frame of a phase always is, since some
/// phases send only a few.
fn garble(chance: &mut fastrand::Rng, begins_phase: bool) -> Vec<Option<Duration>> {
    let copies = 1 + usize::from(chance.u32(..ODDS) == 0 || begins_phase);
    if copies > 1 {
        RIG.record(Event::Doubled(stepper::phase()));
    }
    let mut delay = || (chance.u32(..ODDS) == 0).then(|| Duration::from_millis(chance.u64(1..=LONGEST_DELAY_MILLIS)));
    (0..copies).map(|_| delay()).collect()
}

async fn fly<T>(delay: Option<Duration>, frame: T) -> T {
    if let Some(delay) = delay {
        sleep(delay).await;
    }
    frame
}
