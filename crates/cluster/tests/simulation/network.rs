//! Connections in memory, between numbered *ports*: first the nodes', then the clients'.
//!
//! As in TCP, a partition holds frames back and loses none, and a machine without power tells its peers nothing.
//! Unlike TCP, it can duplicate and reorder whole frames.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use thresh_transport::Stream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::{mpsc, oneshot};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::entropy::{millis, one_in};

pub type Port = usize;

const PACKET_BYTES: usize = 9000;
const SMALL_PACKET_BYTES: usize = 1500;
/// As in Linux. It doubles each time that the same packet is lost.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// The longest that a packet waits in the queue of a congested port.
const LONGEST_QUEUE: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Network {
    now: Duration,
    /// The bytes that a pipe holds before its writer has to wait.
    window: usize,
    /// Pipes `2n` and `2n + 1` are the two ways of a connection.
    pipes: Vec<Pipe>,
    /// Those with something on its way.
    busy: BTreeSet<usize>,
    dials: Vec<(Port, Port, oneshot::Sender<io::Result<Stream>>)>,
    listeners: BTreeMap<Port, mpsc::UnboundedSender<Stream>>,
    /// Each fault that is in force, by its number.
    pub troubles: BTreeMap<usize, Trouble>,
    /// When each thin port will have sent, or received, all that is queued for it.
    queues: BTreeMap<(Port, bool), Duration>,
    /// The bytes that each congestible port has sent, or received.
    carried: BTreeMap<(Port, bool), usize>,
    pub unpowered: BTreeSet<Port>,
    /// The present address of each node that has moved. Nothing answers at its earlier ones.
    pub moved: BTreeMap<Port, String>,
    /// Of every frame that has arrived, and when.
    pub digest: u64,
}

#[derive(Clone, Debug)]
pub enum Trouble {
    /// Nothing passes from the first ports to the second.
    Cut(Vec<Port>, Vec<Port>),
    /// Connections from the first ports to the second are refused, as if no process were there.
    Firewall(Vec<Port>, Vec<Port>),
    /// No frame that fills a packet passes from the first ports to the second, nor anything that is sent after it.
    SmallPacketsOnly(Vec<Port>, Vec<Port>),
    /// Frames to and from these ports take up to this many milliseconds.
    Slow(Vec<Port>, u64),
    /// These ports lose so many percent of their packets, each of which is then sent again after a time-out.
    Lossy(Vec<Port>, u32),
    /// These ports send, and receive, so many bytes a second.
    Thin(Vec<Port>, u64),
    /// Each node's port carries so many bytes a second each way, which its connections share evenly. Once they fill it,
    /// even a lone packet waits in a queue, and is now and then lost. This is no fault: it is what real links are like.
    /// It cannot be combined with other troubles.
    Congestible(Vec<u64>),
    /// Frames are duplicated, and overtake each other.
    Jumbled,
}

#[derive(Default)]
struct Pipe {
    from: Port,
    to: Port,
    /// The start of the next frame.
    partial: Vec<u8>,
    /// Each with the time at which it is due.
    flying: VecDeque<(Duration, Packet)>,
    arrived: VecDeque<u8>,
    /// Flying or arrived.
    bytes: usize,
    /// The bytes that congestible ports would still let through.
    allowance: f64,
    has_greeted: bool,
    is_writer_gone: bool,
    has_ended: bool,
    is_reset: bool,
    /// Whether a firewall drops all of its packets, for good.
    is_forgotten: bool,
    /// Nothing passes before this time.
    stalled_until: Duration,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

enum Packet {
    Frame(Vec<u8>),
    End,
}

impl Pipe {
    fn flying_bytes(&self) -> usize {
        self.bytes - self.arrived.len()
    }

    fn wake(&mut self) {
        [self.reader.take(), self.writer.take()].into_iter().flatten().for_each(Waker::wake);
    }
}

impl Network {
    pub fn new(window: usize) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self { window, ..Self::default() }))
    }

    pub fn listen(&mut self, port: Port) -> mpsc::UnboundedReceiver<Stream> {
        let (listener, incoming) = mpsc::unbounded_channel();
        self.listeners.insert(port, listener);
        incoming
    }

    /// The process at a port has died. What it had written may or may not get out.
    pub fn close(&mut self, port: Port) {
        self.listeners.remove(&port);
        self.dials.retain(|&(from, ..)| from != port);
        for index in self.open_pipes_from(port) {
            let flying = &mut self.pipes[index].flying;
            flying.truncate(fastrand::usize(..=flying.len()));
            self.hang_up(index);
        }
    }

    /// Gives a port that has no process another address, on a host of another name.
    pub fn move_port(&mut self, port: Port) {
        self.moved.insert(port, format!("new{port}-{}:{port}", self.now.as_millis()));
        // These are never answered.
        self.dials.iter_mut().filter(|(_, to, _)| *to == port).for_each(|(_, to, _)| *to = Port::MAX);
        self.unpowered.insert(Port::MAX);
    }

    /// Breaks about half of a port's connections.
    pub fn reset(&mut self, port: Port) {
        self.open_pipes_from(port).into_iter().filter(|_| one_in(2)).for_each(|index| self.reset_connection(index));
    }

    /// Nothing passes any longer over the connections that are open, and nobody is told. New ones work.
    pub fn forget_connections(&mut self) {
        self.pipes.iter_mut().for_each(|pipe| pipe.is_forgotten = true);
    }

    /// Breaks the connections that are open between two ports.
    pub fn reset_between(&mut self, from: Port, to: Port) {
        self.open_pipes_between(from, to).into_iter().for_each(|index| self.reset_connection(index));
    }

    /// For a time, nothing passes one way over the connections that are open between two ports. New ones work.
    pub fn stall(&mut self, from: Port, to: Port, time: Duration) {
        self.open_pipes_between(from, to)
            .into_iter()
            .for_each(|index| self.pipes[index].stalled_until = self.now + time);
    }

    fn open_pipes_between(&self, from: Port, to: Port) -> Vec<usize> {
        self.open_pipes_from(from).into_iter().filter(|&index| self.pipes[index].to == to).collect()
    }

    fn open_pipes_from(&self, port: Port) -> Vec<usize> {
        (0..self.pipes.len())
            .filter(|&index| self.pipes[index].from == port && !self.pipes[index].is_writer_gone)
            .collect()
    }

    fn reset_connection(&mut self, index: usize) {
        for pipe in &mut self.pipes[index & !1..=index | 1] {
            pipe.is_reset = true;
            pipe.flying.clear();
            pipe.wake();
        }
    }

    fn hang_up(&mut self, index: usize) {
        if !std::mem::replace(&mut self.pipes[index].is_writer_gone, true) {
            self.pipes[index].flying.push_back((self.now, Packet::End));
            self.busy.insert(index);
        }
    }

    fn passes(&self, from: Port, to: Port) -> bool {
        let cuts = |it: &Trouble| matches!(it, Trouble::Cut(near, far) if near.contains(&from) && far.contains(&to));
        !self.unpowered.contains(&from) && !self.unpowered.contains(&to) && !self.troubles.values().any(cuts)
    }

    fn refuses(&self, from: Port, to: Port) -> bool {
        (self.troubles.values())
            .any(|it| matches!(it, Trouble::Firewall(near, far) if near.contains(&from) && far.contains(&to)))
    }

    /// How long a new packet waits behind those of other connections, at the fuller end of its pipe.
    fn queueing(&self, index: usize, rates: &[u64]) -> Duration {
        let queue_at = |end: fn(&Pipe) -> Port| {
            let others = self.busy.iter().filter(|&&other| other != index).map(|&other| &self.pipes[other]);
            let sharers = others.filter(|other| other.from != other.to && end(other) == end(&self.pipes[index]));
            let rate = rates.get(end(&self.pipes[index])).map_or(f64::INFINITY, |&rate| rate as f64);
            Duration::from_secs_f64(sharers.map(Pipe::flying_bytes).sum::<usize>() as f64 / rate)
        };
        let queue = queue_at(|pipe| pipe.from).max(queue_at(|pipe| pipe.to));
        queue.min(LONGEST_QUEUE) + RETRANSMISSION_TIMEOUT * u32::from(queue > LONGEST_QUEUE && one_in(20))
    }

    /// Shares out what the ports could carry in the time that has `passed`, evenly among the pipes that have a packet due.
    fn share_ports(&mut self, passed: Duration) {
        let Some(Trouble::Congestible(rates)) = self.troubles.values().next() else { return };
        let is_due = |&index: &usize| self.pipes[index].flying.front().is_some_and(|&(due, _)| due <= self.now);
        let (due, mut sharers) = (Vec::from_iter(self.busy.iter().copied().filter(is_due)), BTreeMap::<_, f64>::new());
        let ends = |pipe: &Pipe| [(pipe.from, true), (pipe.to, false)];
        due.iter().flat_map(|&index| ends(&self.pipes[index])).for_each(|end| *sharers.entry(end).or_default() += 1.0);
        for pipe in due {
            let pipe = &mut self.pipes[pipe];
            let [out, into] = ends(pipe).map(|end| rates.get(end.0).map_or(f64::MAX, |&it| it as f64 / sharers[&end]));
            pipe.allowance += out.min(into) * passed.as_secs_f64();
        }
    }

    /// The least time in which the congestible ports could have carried what they have.
    pub fn least_time(&self) -> Duration {
        let Some(Trouble::Congestible(rates)) = self.troubles.values().next() else { return Duration::ZERO };
        let times =
            self.carried.iter().filter_map(|(&(port, _), &bytes)| Some(bytes as f64 / *rates.get(port)? as f64));
        Duration::from_secs_f64(times.fold(0.0, f64::max))
    }

    fn launch(&mut self, index: usize, frame: Vec<u8>) {
        if let Some(Trouble::Congestible(rates)) = self.troubles.values().next() {
            // A large frame trickles in, as it would over TCP.
            let (due, pipe) = (self.now + self.queueing(index, rates), &mut self.pipes[index]);
            pipe.bytes += frame.len();
            for end in [(pipe.from, true), (pipe.to, false)].into_iter().filter(|_| pipe.from != pipe.to) {
                *self.carried.entry(end).or_default() += frame.len();
            }
            pipe.flying.extend(frame.chunks(PACKET_BYTES / 6).map(|packet| (due, Packet::Frame(packet.to_vec()))));
            self.busy.insert(index);
            return;
        }
        let pipe = &mut self.pipes[index];
        let (mut due, mut copies, mut place) = (self.now, 1, pipe.flying.len());
        for trouble in self.troubles.values() {
            match trouble {
                Trouble::Slow(ports, most) if ports.contains(&pipe.from) || ports.contains(&pipe.to) => {
                    due += millis(most / 4..=*most);
                }
                Trouble::SmallPacketsOnly(near, far) if near.contains(&pipe.from) && far.contains(&pipe.to) => {
                    due += Duration::from_secs(3600) * u32::from(frame.len() > SMALL_PACKET_BYTES);
                }
                Trouble::Lossy(ports, percent) if ports.contains(&pipe.from) != ports.contains(&pipe.to) => {
                    let losses = |_| (0..4).take_while(|_| fastrand::u32(..100) < *percent).count();
                    let most_losses = (0..frame.len().div_ceil(PACKET_BYTES)).map(losses).max().unwrap_or(0);
                    due += RETRANSMISSION_TIMEOUT * ((1 << most_losses) - 1);
                }
                Trouble::Thin(ports, rate) if ports.contains(&pipe.from) != ports.contains(&pipe.to) => {
                    let is_outward = ports.contains(&pipe.from);
                    let free =
                        self.queues.entry((if is_outward { pipe.from } else { pipe.to }, is_outward)).or_default();
                    *free = due.max(*free) + Duration::from_secs_f64(frame.len() as f64 / *rate as f64);
                    due = *free;
                }
                Trouble::Jumbled if pipe.has_greeted && one_in(3) => {
                    (copies, place) = (fastrand::usize(1..=2), fastrand::usize(..=place));
                    due += millis(0..=50);
                }
                _ => {}
            }
        }
        pipe.bytes += copies * frame.len();
        pipe.flying.extend((1..copies).map(|_| (due, Packet::Frame(frame.clone()))));
        pipe.flying.insert(place, (due, Packet::Frame(frame)));
        self.busy.insert(index);
    }

    /// Delivers all that is due.
    pub fn advance(shared: &Arc<Mutex<Self>>, now: Duration) {
        let mut network = shared.lock();
        let passed = now - std::mem::replace(&mut network.now, now);
        network.share_ports(passed);
        for index in std::mem::take(&mut network.busy) {
            network.deliver(index);
            if !network.pipes[index].flying.is_empty() {
                network.busy.insert(index);
            }
        }
        let mut answers = Vec::new();
        for (from, to, answer) in std::mem::take(&mut network.dials).into_iter().filter(|dial| !dial.2.is_closed()) {
            if network.refuses(from, to) {
                drop(answer.send(Err(ErrorKind::ConnectionRefused.into())));
            } else if !network.passes(from, to) || !network.passes(to, from) {
                network.dials.push((from, to, answer));
            } else if let Some(listener) = network.listeners.get(&to).cloned() {
                let [near, far] = [(from, to), (to, from)].map(|(from, to)| {
                    network.pipes.push(Pipe { from, to, ..Pipe::default() });
                    Box::new(Socket { network: shared.clone(), outward: network.pipes.len() - 1 })
                });
                answers.push((listener, far, answer, near));
            } else {
                drop(answer.send(Err(ErrorKind::ConnectionRefused.into())));
            }
        }
        // A socket that nobody takes needs the lock to hang up.
        drop(network);
        answers.into_iter().for_each(|(listener, far, answer, near)| drop((listener.send(far), answer.send(Ok(near)))));
    }

    fn deliver(&mut self, index: usize) {
        let (Pipe { from, to, .. }, now) = (&self.pipes[index], self.now);
        let (from, to, is_reader_gone) = (*from, *to, self.pipes[index ^ 1].is_writer_gone);
        if now < self.pipes[index].stalled_until {
            return;
        }
        if !self.passes(from, to) || self.pipes[index].is_forgotten {
            // The sender tries again, after a while.
            let next = self.pipes[index].flying.front_mut().filter(|(due, _)| *due <= now);
            return next.into_iter().for_each(|(due, _)| *due = now + millis(200..=3000));
        }
        if is_reader_gone {
            // The reset comes after whatever the other side had sent.
            if self.pipes[index ^ 1].flying.is_empty() && self.passes(to, from) {
                self.reset_connection(index);
            }
            return;
        }
        let is_limited = from != to && matches!(self.troubles.values().next(), Some(Trouble::Congestible(_)));
        let pipe = &mut self.pipes[index];
        while !is_limited || pipe.allowance > 0.0 {
            let Some((_, packet)) = pipe.flying.pop_front_if(|(due, _)| *due <= now) else {
                return pipe.allowance = 0.0;
            };
            match packet {
                Packet::Frame(frame) => {
                    self.digest =
                        xxh3_64_with_seed(&frame, self.digest ^ index as u64 ^ (now.as_millis() as u64) << 32);
                    pipe.allowance -= frame.len() as f64;
                    pipe.arrived.extend(frame);
                    pipe.has_greeted = true;
                }
                Packet::End => pipe.has_ended = true,
            }
            pipe.reader.take().into_iter().for_each(Waker::wake);
        }
    }
}

/// One port's way out. A node's address ends in its port.
/// It has the port of its process, and that of each node on the same machine.
pub struct Dialler(pub Arc<Mutex<Network>>, pub Port, pub Vec<Port>);

impl thresh_cluster::Network for Dialler {
    fn dial<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        if self.0.lock().moved.get(&port_of(address)).is_some_and(|present| present != address) {
            return Box::pin(std::future::pending());
        }
        let (answer, answered) = oneshot::channel();
        self.0.lock().dials.push((self.1, port_of(address), answer));
        Box::pin(async { answered.await.expect("dials are answered") })
    }

    fn may_be_local(&self, address: &str) -> bool {
        self.2.contains(&port_of(address))
    }
}

fn port_of(address: &str) -> Port {
    address.rsplit_once(':').unwrap().1.parse().unwrap()
}

struct Socket {
    network: Arc<Mutex<Network>>,
    outward: usize,
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let pipe = &mut self.network.lock().pipes[self.outward ^ 1];
        let taken = pipe.arrived.as_slices().0.len().min(buffer.remaining());
        if taken == 0 && pipe.is_reset {
            return Poll::Ready(Err(ErrorKind::ConnectionReset.into()));
        } else if taken == 0 && !pipe.has_ended {
            pipe.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        buffer.put_slice(&pipe.arrived.as_slices().0[..taken]);
        pipe.arrived.drain(..taken);
        pipe.bytes -= taken;
        pipe.writer.take().into_iter().for_each(Waker::wake);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let network = &mut *self.network.lock();
        let pipe = &mut network.pipes[self.outward];
        if pipe.is_reset {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        } else if pipe.bytes >= network.window {
            pipe.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        pipe.partial.extend_from_slice(bytes);
        while let Some(frame) = take_frame(&mut network.pipes[self.outward].partial) {
            network.launch(self.outward, frame);
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.network.lock().hang_up(self.outward);
    }
}

/// Every protocol's frames begin with the length of their rest.
fn take_frame(bytes: &mut Vec<u8>) -> Option<Vec<u8>> {
    let size = 4 + u32::from_le_bytes(*bytes.first_chunk()?) as usize;
    let rest = (size <= bytes.len()).then(|| bytes.split_off(size))?;
    Some(std::mem::replace(bytes, rest))
}
