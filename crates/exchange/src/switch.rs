//! One node's end of all its links. A message is either delivered on this node, or added to a frame for its next hop.
//!
//! Each link has a *port* here. A port collects small messages in a *staged* frame until that is full, and then writes
//! the frame, or queues it if the link is busy. Every waiting byte holds a credit from the node's send budget.

use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::{Mutex, RwLock};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::Instant;

use crate::frame::{self, Envelope, Kind};
use crate::grid::{Grid, Hop};
use crate::kept::Kept;
use crate::outgoing::{Credit, Outgoing};
use crate::remainders::{Mark, Remainders, Rest};
use crate::termination::{Effect, Event, Termination};
use crate::transit::Transit;
use crate::writer::Writer;
use crate::{Gauges, Interrupted, KernelView, Result, Setup, Sink, Sums};

/// A kernel sends up to about 60 kB in one piece, be that to a network card or to a tunnel, and each piece costs about as much whatever its
/// size. So a frame is not to overflow into another. See `journal/packets.md`.
const PACKET_BYTES: usize = 58 << 10;
/// Larger frames than this save nothing, and fall out of the cache on their way through TLS.
const LARGEST_FRAME: usize = 4 * PACKET_BYTES;
/// A frame that outgrows this is likely to be filled, so it is given its full size at once.
const SMALL_FRAME: usize = 4 << 10;
/// A remainder of up to so many bytes is relayed, since that takes less time than a frame of its own.
const LARGEST_REMAINDER: usize = 8 << 10;
/// It is also no more than this part of a frame, so that what a relay holds is little beside the send budget.
const REMAINDERS_PER_FRAME: usize = 8;

/// The sending side of the link to one peer.
pub(crate) struct Port {
    pub peer: usize,
    pub transit: Transit,
    /// There are none unless the link can be renewed.
    pub kept: Option<Arc<Kept>>,
    /// Its view of the present connection.
    pub kernel: Mutex<Option<Box<dyn KernelView>>>,
    staged: Mutex<Option<Outgoing>>,
    /// The latest step in which the link has carried messages.
    used_in: AtomicU32,
    /// The frames for the link's writer. The channel needs no bound of its own, since each frame of messages holds a
    /// credit.
    queue: mpsc::UnboundedSender<Outgoing>,
    /// The number of frames that have entered the queue and have yet to be given to the writer.
    unwritten: AtomicUsize,
    /// The link's task owns the writer, so that dropping a team closes its connections.
    writer: Weak<tokio::sync::Mutex<Writer>>,
    /// Lets one thread at a time write directly. Such a thread never waits for the peer, so the others can afford to
    /// wait for it.
    turn: Mutex<()>,
    /// When that was last done.
    pub written_directly: Mutex<Option<Instant>>,
}

impl Port {
    pub fn send(&self, outgoing: Outgoing) {
        self.used_in.fetch_max(outgoing.step, SeqCst);
        self.unwritten.fetch_add(1, SeqCst);
        // A writer that is gone has already interrupted the team.
        let _ = self.queue.send(outgoing);
    }

    pub fn ping(&self) {
        self.send(Outgoing::new(0, Kind::Ping, 0));
    }

    pub fn note_taken(&self) {
        self.unwritten.fetch_sub(1, SeqCst);
    }

    /// Writes a message directly, on the calling thread. If another frame is waiting, which might belong to an earlier
    /// step, it writes nothing and gives the credit back.
    fn write(&self, step: u32, message: Envelope, credit: Credit) -> Option<Credit> {
        let _turn = self.turn.lock();
        let Some(mut writer) = self.idle_writer() else { return Some(credit) };
        self.used_in.store(step, SeqCst);
        credit.gauges.count_frame(frame::OVERHEAD + message.size());
        writer.begin(step, message, credit, self.transit.stamp());
        if !writer.is_flushed() {
            // The link's task finishes a partly written frame before it writes the next, so a ping makes it do that.
            self.ping();
        }
        None
    }

    /// Writes a frame in the same way, or else queues it.
    pub fn write_or_send(&self, outgoing: Outgoing, gauges: &Gauges) {
        let Some(mut writer) = self.idle_writer() else { return self.send(outgoing) };
        self.used_in.fetch_max(outgoing.step, SeqCst);
        gauges.count_frame(outgoing.frame.len());
        writer.begin_frame(outgoing, self.transit.stamp());
        if !writer.is_flushed() {
            self.ping();
        }
    }

    /// The caller must write a frame with it.
    fn idle_writer(&self) -> Option<tokio::sync::OwnedMutexGuard<Writer>> {
        let writer = self.writer.upgrade()?.try_lock_owned().ok();
        let writer = writer.filter(|writer| writer.is_flushed() && self.unwritten.load(SeqCst) == 0)?;
        *self.written_directly.lock() = Some(Instant::now());
        Some(writer)
    }
}

/// How the messages of a full exchange use this node's links.
struct Paths {
    /// The hop that each port serves.
    hops: Vec<Hop>,
    /// The send budget for first hops, and that for second hops.
    room: [Arc<Semaphore>; 2],
    /// The most credit that one message takes, which is half of a hop's budget. Staged frames hold at most the other
    /// half, so such a request is always met in the end.
    largest_credit: usize,
    frame_size: usize,
}

impl Paths {
    fn new(setup: &Setup, peers: &[usize]) -> Self {
        let hops = Vec::from_iter(peers.iter().map(|&peer| setup.grid.hop(setup.rank, peer)));
        let [first, second] = count_hops(&hops);
        let largest_credit = setup.send_budget.min(u32::MAX as usize) / if first > 0 && second > 0 { 4 } else { 2 };
        let most = (largest_credit / first.max(second).max(1)).min(LARGEST_FRAME);
        Self {
            hops,
            room: [(); 2].map(|()| Arc::new(Semaphore::new(2 * largest_credit))),
            largest_credit,
            frame_size: if most < PACKET_BYTES { most } else { most - most % PACKET_BYTES },
        }
    }
}

/// The numbers of ports for first and for second hops.
fn count_hops(hops: &[Hop]) -> [usize; 2] {
    [Hop::First, Hop::Second].map(|hop| hops.iter().filter(|&&served| served == hop).count())
}

/// How the present exchange ends.
enum Ending {
    OnEveryLink(Termination),
    ByRelays(Remainders),
}

pub(crate) struct Switch {
    pub rank: usize,
    pub grid: Grid,
    /// One port for each peer, in ascending order of their ranks.
    pub ports: Vec<Port>,
    pub gauges: Arc<Gauges>,
    /// The latest exchange step that the program has entered.
    pub opened: watch::Sender<u32>,
    /// The latest exchange step that is over.
    pub finished: watch::Sender<u32>,
    /// When the first step ended, which shows that all nodes have all their links.
    pub met: OnceLock<Instant>,
    pub interrupted: watch::Sender<Option<Interrupted>>,
    paths: Paths,
    /// The lock is held while end marks are queued. Otherwise a step could finish before another thread had queued them.
    ending: Mutex<Ending>,
    sink: RwLock<Option<Arc<dyn Sink>>>,
}

impl Switch {
    /// Makes the switch, and gives for each port the queue that its writer must drain.
    pub fn new(
        setup: &Setup,
        peers: &[usize],
        writers: &[Arc<tokio::sync::Mutex<Writer>>],
    ) -> (Self, Vec<mpsc::UnboundedReceiver<Outgoing>>) {
        let port = |(&peer, writer): (_, &Arc<tokio::sync::Mutex<Writer>>)| {
            let kept = writer.try_lock().expect("nothing has been written yet").kept.clone();
            let (queue, drain) = mpsc::unbounded_channel();
            let writer = Arc::downgrade(writer);
            (
                Port {
                    peer,
                    transit: Transit::default(),
                    kept,
                    kernel: Mutex::default(),
                    staged: Mutex::default(),
                    used_in: AtomicU32::new(0),
                    queue,
                    unwritten: AtomicUsize::new(0),
                    writer,
                    turn: Mutex::default(),
                    written_directly: Mutex::default(),
                },
                drain,
            )
        };
        let (ports, drains): (Vec<_>, _) = peers.iter().zip(writers).map(port).unzip();
        let switch = Self {
            rank: setup.rank,
            grid: setup.grid,
            ports,
            gauges: setup.gauges.clone(),
            opened: watch::Sender::new(0),
            finished: watch::Sender::new(0),
            met: OnceLock::new(),
            interrupted: watch::Sender::new(None),
            paths: Paths::new(setup, peers),
            ending: Mutex::new(Ending::OnEveryLink(Termination::default())),
            sink: RwLock::default(),
        };
        (switch, drains)
    }

    pub fn port_of(&self, peer: usize) -> usize {
        self.ports.binary_search_by_key(&peer, |port| port.peer).expect("the grid links this peer")
    }

    pub fn open(&self, step: u32, sink: Arc<dyn Sink>) {
        let [first_hops, second_hops] = count_hops(&self.paths.hops);
        *self.ending.lock() = match self.grid.for_remainders() {
            Some(grid) => Ending::ByRelays(Remainders::new(grid, self.rank, step)),
            None => Ending::OnEveryLink(Termination::new(first_hops, second_hops)),
        };
        *self.sink.write() = Some(sink);
        self.opened.send_replace(step);
    }

    /// Waits for deliveries that are under way, and allows no more.
    pub fn close(&self) {
        *self.sink.write() = None;
    }

    /// Delivers a message, or sends it on its next hop as soon as the budget has room.
    pub async fn route(&self, step: u32, message: Envelope<'_>) -> Result<()> {
        if message.to == self.rank {
            let sink = self.sink.read();
            return Ok(sink.as_ref().ok_or(Interrupted::Dissolved)?.accept(
                message.from,
                message.tag,
                message.bytes,
            )?);
        }
        if message.from != self.rank
            && !self.grid.is_relayed()
            && let Ending::ByRelays(remainders) = &mut *self.ending.lock()
        {
            remainders.hold(message);
            return Ok(());
        }
        let (paths, port) = (&self.paths, self.port_of(self.grid.next(self.rank, message.to)));
        let room = paths.room[paths.hops[port] as usize].clone();
        let (port, bytes) = (&self.ports[port], message.size().min(paths.largest_credit));
        let permit = room.acquire_many_owned(bytes as u32).await.expect("the budget is never closed");
        let credit = Credit::new(permit, &self.gauges);
        let fills_frame = 2 * message.size() > paths.frame_size;
        let unwritten = if fills_frame { port.write(step, message, credit) } else { Some(credit) };
        if let Some(credit) = unwritten {
            self.stage(port, step, message, credit);
        }
        Ok(())
    }

    fn stage(&self, port: &Port, step: u32, message: Envelope, credit: Credit) {
        let frame_size = self.paths.frame_size;
        let lacks_room = |outgoing: &mut Outgoing| outgoing.frame.len() + message.size() > frame_size;
        let mut staged = port.staged.lock();
        if let Some(full) = staged.take_if(lacks_room) {
            port.write_or_send(full, &self.gauges);
        }
        let outgoing = staged.get_or_insert_with(|| Outgoing::new(step, Kind::Messages, message.size()));
        if outgoing.frame.len() + message.size() > outgoing.frame.capacity().max(SMALL_FRAME) {
            // Growing the frame step by step would copy it each time, and leave the allocator with blocks of every
            // size.
            outgoing.frame.reserve_exact(frame_size.saturating_sub(outgoing.frame.len()));
        }
        message.write(&mut outgoing.frame);
        outgoing.add_credit(credit);
        // If another message of this size would not fit, the frame need not wait for it.
        if let Some(full) = staged.take_if(|outgoing| lacks_room(outgoing) || message.tag >= frame::LEAST_URGENT_TAG) {
            port.write_or_send(full, &self.gauges);
        }
    }

    /// Queues every staged frame, however little it holds. The receivers may be waiting for what follows too, so none of that is
    /// left to a relay.
    pub fn flush(&self, step: u32) {
        for port in &self.ports {
            port.used_in.store(step, SeqCst);
            let mut staged = port.staged.lock();
            staged.take().into_iter().for_each(|frame| port.send(frame));
        }
    }

    /// Is told that this node has sent its last message, and gives these numbers.
    pub fn post(&self, step: u32, sums: Sums) {
        match &mut *self.ending.lock() {
            Ending::OnEveryLink(termination) => self.advance(step, termination.on(Event::Posted(sums))),
            Ending::ByRelays(remainders) => {
                let most = frame::OVERHEAD + LARGEST_REMAINDER.min(self.paths.frame_size / REMAINDERS_PER_FRAME);
                let rest = |port: &Port| {
                    let staged = port.staged.lock().take();
                    let is_small = port.used_in.load(SeqCst) != step && staged.iter().all(|it| it.frame.len() <= most);
                    Rest { peer: port.peer, staged, is_small }
                };
                let frames = remainders.post(sums, self.ports.iter().map(rest));
                self.relay(step, frames, remainders.is_over());
            }
        }
    }

    /// Takes the end mark that has come at a port, once its messages have been routed. Gives nothing if it cannot be right.
    pub fn take_mark(&self, step: u32, port: usize, kind: Kind, mark: &Mark) -> Option<()> {
        match &mut *self.ending.lock() {
            Ending::OnEveryLink(termination) => (kind == Kind::End)
                .then(|| self.advance(step, termination.on(Event::Ended(self.paths.hops[port], mark.sums)))),
            Ending::ByRelays(remainders) => {
                let frames = remainders.take(self.ports[port].peer, kind, mark)?;
                self.relay(step, frames, remainders.is_over());
                Some(())
            }
        }
    }

    fn relay(&self, step: u32, frames: Vec<(usize, Outgoing)>, is_over: bool) {
        frames.into_iter().for_each(|(peer, frame)| self.ports[self.port_of(peer)].send(frame));
        if is_over {
            self.finished.send_replace(step);
        }
    }

    fn advance(&self, step: u32, effects: Vec<Effect>) {
        for effect in effects {
            match effect {
                Effect::End(hop, sums) => {
                    for (port, _) in self.ports.iter().zip(&self.paths.hops).filter(|&(_, &served)| served == hop) {
                        // Beside a short last row, some links carry messages in one direction only.
                        let sums =
                            if self.grid.next(self.rank, port.peer) == port.peer { sums } else { Sums::default() };
                        let last = port.staged.lock().take().unwrap_or_else(|| Outgoing::new(step, Kind::End, 0));
                        port.send(last.ending(Kind::End, &[], sums));
                    }
                }
                Effect::Finish => drop(self.finished.send_replace(step)),
            }
        }
    }

    /// The sums of the whole team in the exchange step that has just ended.
    pub fn team_sums(&self) -> Sums {
        match &*self.ending.lock() {
            Ending::OnEveryLink(termination) => termination.team_sums(),
            Ending::ByRelays(remainders) => remainders.sums,
        }
    }

    /// Stops the team. The first cause is the one that is kept.
    pub fn interrupt(&self, cause: Interrupted) {
        self.interrupted.send_if_modified(|known| {
            let is_first = known.is_none();
            known.get_or_insert(cause);
            is_first
        });
    }
}

/// Stops a team from outside its program.
pub struct Interrupter(pub(crate) Arc<Switch>);

impl Interrupter {
    /// Makes the program's present or next call fail.
    pub fn interrupt(&self, cause: Interrupted) {
        self.0.interrupt(cause);
    }
}
