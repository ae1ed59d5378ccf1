//! One node's end of all its links. A message is either delivered on this node, or added to a frame for its next hop.
//!
//! Each link has a *port* here. A port collects small messages in a *staged* frame until that is full, and then queues
//! the frame for the link's writer. Every waiting byte holds a credit from the node's send budget.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::{Mutex, RwLock};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::Instant;

use crate::frame::{self, Envelope, Kind};
use crate::grid::{Grid, Hop};
use crate::kept::Kept;
use crate::outgoing::{Credit, Outgoing};
use crate::termination::{Effect, Event, Termination};
use crate::transit::Transit;
use crate::writer::Writer;
use crate::{Gauges, Interrupted, Result, Setup, Sink, Sums};

/// Larger frames than this save nothing, and fall out of the cache on their way through TLS.
const LARGEST_FRAME: usize = 256 << 10;
/// A frame that outgrows this is likely to be filled, so it is given its full size at once.
const SMALL_FRAME: usize = 4 << 10;

/// The sending side of the link to one peer.
pub(crate) struct Port {
    pub peer: usize,
    pub transit: Transit,
    /// There are none unless the link can be renewed.
    pub kept: Option<Arc<Kept>>,
    staged: Mutex<Option<Outgoing>>,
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
}

impl Port {
    pub fn send(&self, outgoing: Outgoing) {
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
        credit.gauges.count_frame(frame::OVERHEAD + message.size());
        writer.begin(step, message, credit, self.transit.stamp());
        if !writer.is_flushed() {
            // The link's task finishes a partly written frame before it writes the next, so a ping makes it do that.
            self.ping();
        }
        None
    }

    /// Writes a frame without a credit in the same way, or else queues it.
    pub fn write_or_send(&self, outgoing: Outgoing, gauges: &Gauges) {
        let Some(mut writer) = self.idle_writer() else { return self.send(outgoing) };
        gauges.count_frame(outgoing.frame.len());
        writer.begin_frame(outgoing, self.transit.stamp());
        if !writer.is_flushed() {
            self.ping();
        }
    }

    fn idle_writer(&self) -> Option<tokio::sync::OwnedMutexGuard<Writer>> {
        let writer = self.writer.upgrade()?.try_lock_owned().ok();
        writer.filter(|writer| writer.is_flushed() && self.unwritten.load(SeqCst) == 0)
    }
}

/// How the messages of a full exchange use this node's links.
struct Paths {
    grid: Grid,
    /// The hop that each port serves, if it is used.
    hops: Vec<Option<Hop>>,
    /// The send budget for first hops, and that for second hops.
    room: [Arc<Semaphore>; 2],
    /// The most credit that one message takes, which is half of a hop's budget. Staged frames hold at most the other
    /// half, so such a request is always met in the end.
    largest_credit: usize,
    frame_size: usize,
}

impl Paths {
    fn new(setup: &Setup, grid: Grid, peers: &[usize]) -> Self {
        let used = grid.peers(setup.rank);
        let hops: Vec<_> =
            peers.iter().map(|&peer| used.binary_search(&peer).ok().map(|_| grid.hop(setup.rank, peer))).collect();
        let [first, second] = count_hops(&hops);
        let largest_credit = setup.send_budget.min(u32::MAX as usize) / if first > 0 && second > 0 { 4 } else { 2 };
        Self {
            grid,
            hops,
            room: [(); 2].map(|()| Arc::new(Semaphore::new(2 * largest_credit))),
            largest_credit,
            frame_size: (largest_credit / first.max(second).max(1)).min(LARGEST_FRAME),
        }
    }
}

/// The numbers of ports for first and for second hops.
fn count_hops(hops: &[Option<Hop>]) -> [usize; 2] {
    [Hop::First, Hop::Second].map(|hop| hops.iter().filter(|&&served| served == Some(hop)).count())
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
    /// The paths of most exchanges, and then those of small ones if they differ.
    paths: Vec<Paths>,
    /// The position there of the paths of the latest exchange step that the program has entered.
    present_paths: AtomicUsize,
    termination: Mutex<Termination>,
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
                    staged: Mutex::default(),
                    queue,
                    unwritten: AtomicUsize::new(0),
                    writer,
                    turn: Mutex::default(),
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
            paths: [setup.grid]
                .into_iter()
                .chain(setup.grid.for_small_exchanges())
                .map(|grid| Paths::new(setup, grid, peers))
                .collect(),
            present_paths: AtomicUsize::new(0),
            termination: Mutex::default(),
            sink: RwLock::default(),
        };
        (switch, drains)
    }

    pub fn port_of(&self, peer: usize) -> usize {
        self.ports.binary_search_by_key(&peer, |port| port.peer).expect("the grid links this peer")
    }

    fn paths(&self) -> &Paths {
        &self.paths[self.present_paths.load(SeqCst)]
    }

    /// The hop that a port serves in the present exchange, if it is used.
    pub fn hop_of(&self, port: usize) -> Option<Hop> {
        self.paths().hops[port]
    }

    /// Chooses the paths of the next exchange. Each kind has the whole budget, so a change waits until the frames of
    /// the earlier steps have been written. Their receivers have entered those steps, and will take them.
    pub async fn choose_paths(&self, is_small: bool) {
        let (before, chosen) = (self.paths(), if is_small { self.paths.len() - 1 } else { 0 });
        if self.present_paths.load(SeqCst) != chosen {
            for room in &before.room {
                drop(room.acquire_many(2 * before.largest_credit as u32).await);
            }
            self.present_paths.store(chosen, SeqCst);
        }
    }

    pub fn open(&self, step: u32, sink: Arc<dyn Sink>) {
        let [first_hops, second_hops] = count_hops(&self.paths().hops);
        *self.termination.lock() = Termination::new(first_hops, second_hops);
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
        let paths = self.paths();
        let port = self.port_of(paths.grid.next(self.rank, message.to));
        let room = paths.room[paths.hops[port].expect("the grid uses this link") as usize].clone();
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
        let frame_size = self.paths().frame_size;
        let lacks_room = |outgoing: &mut Outgoing| outgoing.frame.len() + message.size() > frame_size;
        let mut staged = port.staged.lock();
        if let Some(full) = staged.take_if(lacks_room) {
            port.send(full);
        }
        let outgoing = staged.get_or_insert_with(|| Outgoing::new(step, Kind::Messages, message.size()));
        if outgoing.frame.len() + message.size() > outgoing.frame.capacity().max(SMALL_FRAME) {
            // Growing the frame step by step would copy it each time, and leave the allocator with blocks of every
            // size.
            outgoing.frame.reserve_exact(frame_size.saturating_sub(outgoing.frame.len()));
        }
        message.write(&mut outgoing.frame);
        match &mut outgoing.credit {
            Some(held) => held.merge(credit),
            none => *none = Some(credit),
        }
        // If another message of this size would not fit, the frame need not wait for it.
        if let Some(full) = staged.take_if(|outgoing| lacks_room(outgoing) || message.tag >= frame::LEAST_URGENT_TAG) {
            port.send(full);
        }
    }

    /// Queues every staged frame, however little it holds.
    pub fn flush(&self) {
        for port in &self.ports {
            let mut staged = port.staged.lock();
            staged.take().into_iter().for_each(|frame| port.send(frame));
        }
    }

    /// Whether no message of the present exchange is relayed.
    pub fn is_direct(&self) -> bool {
        !self.paths().grid.is_relayed()
    }

    pub fn advance(&self, step: u32, event: Event) {
        // The lock is held while the effects are carried out. Otherwise a step could finish before another thread had
        // queued its end marks.
        let (mut termination, paths) = (self.termination.lock(), self.paths());
        for effect in termination.on(event) {
            match effect {
                Effect::End(hop, sums) => {
                    for (port, _) in self.ports.iter().zip(&paths.hops).filter(|&(_, &served)| served == Some(hop)) {
                        // Beside a short last row, some links carry messages in one direction only.
                        let sums =
                            if paths.grid.next(self.rank, port.peer) == port.peer { sums } else { Sums::default() };
                        let mut last = port.staged.lock().take().unwrap_or_else(|| Outgoing::new(step, Kind::End, 0));
                        last.frame.reserve_exact(Sums::BYTES);
                        last.frame.extend_from_slice(&sums.to_bytes());
                        port.send(Outgoing { kind: Kind::End, ..last });
                    }
                }
                Effect::Finish => drop(self.finished.send_replace(step)),
            }
        }
    }

    /// The sums of the whole team in the exchange step that has just ended.
    pub fn team_sums(&self) -> Sums {
        self.termination.lock().team_sums()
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
