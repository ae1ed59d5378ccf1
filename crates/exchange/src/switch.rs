//! One node's end of all its links. A message is either delivered on this node, or added to a frame for its next hop.
//!
//! Each link has a *port* here. A port collects small messages in a *staged* frame until that is full, and then queues
//! the frame for the link's writer. Every waiting byte holds a credit from the node's send budget.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, RwLock};
use tokio::sync::{Semaphore, mpsc, watch};

use crate::frame::{self, Envelope, Kind};
use crate::grid::{Grid, Hop};
use crate::outgoing::{Credit, Outgoing};
use crate::termination::{Effect, Event, Termination};
use crate::transit::Transit;
use crate::writer::Writer;
use crate::{Gauges, Interrupted, Result, Setup, Sink};

/// Larger frames than this save nothing, and fall out of the cache on their way through TLS.
const LARGEST_FRAME: usize = 256 << 10;
/// A frame that outgrows this is likely to be filled, so it is given its full size at once.
const SMALL_FRAME: usize = 4 << 10;

/// The sending side of the link to one peer.
pub(crate) struct Port {
    pub peer: usize,
    pub hop: Hop,
    pub transit: Transit,
    staged: Mutex<Option<Outgoing>>,
    /// The frames for the link's writer. The channel needs no bound of its own, since each frame of messages holds a
    /// credit.
    queue: mpsc::UnboundedSender<Outgoing>,
    /// The number of frames that have entered the queue and are not yet written.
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

    pub fn note_written(&self) {
        self.unwritten.fetch_sub(1, SeqCst);
    }

    /// Writes a message directly, on the calling thread. If another frame is waiting, which might belong to an earlier
    /// step, it writes nothing and gives the credit back.
    fn write(&self, step: u32, message: Envelope, credit: Credit) -> Option<Credit> {
        let _turn = self.turn.lock();
        let writer = self.writer.upgrade().and_then(|writer| writer.try_lock_owned().ok());
        let Some(mut writer) = writer.filter(|writer| writer.is_flushed() && self.unwritten.load(SeqCst) == 0) else {
            return Some(credit);
        };
        credit.gauges.count_frame(frame::OVERHEAD + message.size());
        writer.begin(step, message, credit, self.transit.stamp());
        if !writer.is_flushed() {
            // The link's task finishes a partly written frame before it writes the next, so a ping makes it do that.
            self.ping();
        }
        None
    }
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
    pub interrupted: watch::Sender<Option<Interrupted>>,
    /// The send budget for first hops, and that for second hops.
    room: [Arc<Semaphore>; 2],
    /// The most credit that one message takes, which is half of a hop's budget. Staged frames hold at most the other
    /// half, so such a request is always met in the end.
    largest_credit: usize,
    frame_size: usize,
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
        let port = |(&peer, writer)| {
            let (queue, drain) = mpsc::unbounded_channel();
            let (hop, writer) = (setup.grid.hop(setup.rank, peer), Arc::downgrade(writer));
            (
                Port {
                    peer,
                    hop,
                    transit: Transit::default(),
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
        let [first, second] = [Hop::First, Hop::Second].map(|hop| ports.iter().filter(|port| port.hop == hop).count());
        let hop_budget = setup.send_budget / if first > 0 && second > 0 { 2 } else { 1 };
        let switch = Self {
            rank: setup.rank,
            grid: setup.grid,
            ports,
            gauges: setup.gauges.clone(),
            opened: watch::Sender::new(0),
            finished: watch::Sender::new(0),
            interrupted: watch::Sender::new(None),
            room: [(); 2].map(|()| Arc::new(Semaphore::new(hop_budget))),
            largest_credit: hop_budget / 2,
            frame_size: (hop_budget / 2 / first.max(second).max(1)).min(LARGEST_FRAME),
            termination: Mutex::default(),
            sink: RwLock::default(),
        };
        (switch, drains)
    }

    pub fn port_of(&self, peer: usize) -> usize {
        self.ports.binary_search_by_key(&peer, |port| port.peer).expect("the grid links this peer")
    }

    pub fn open(&self, step: u32, sink: Arc<dyn Sink>) {
        let first_hops = self.ports.iter().filter(|port| port.hop == Hop::First).count();
        *self.termination.lock() = Termination::new(first_hops, self.ports.len() - first_hops);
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
        let port = &self.ports[self.port_of(self.grid.next(self.rank, message.to))];
        let bytes = message.size().min(self.largest_credit);
        let room = self.room[port.hop as usize].clone();
        let permit = room.acquire_many_owned(bytes as u32).await.expect("the budget is never closed");
        let credit = Credit::new(permit, &self.gauges);
        let fills_frame = 2 * message.size() > self.frame_size;
        let unwritten = if fills_frame { port.write(step, message, credit) } else { Some(credit) };
        if let Some(credit) = unwritten {
            self.stage(port, step, message, credit);
        }
        Ok(())
    }

    fn stage(&self, port: &Port, step: u32, message: Envelope, credit: Credit) {
        let lacks_room = |outgoing: &mut Outgoing| outgoing.frame.len() + message.size() > self.frame_size;
        let mut staged = port.staged.lock();
        if let Some(full) = staged.take_if(lacks_room) {
            port.send(full);
        }
        let outgoing = staged.get_or_insert_with(|| Outgoing::new(step, Kind::Messages, message.size()));
        if outgoing.frame.len() + message.size() > outgoing.frame.capacity().max(SMALL_FRAME) {
            // Growing the frame step by step would copy it each time, and leave the allocator with blocks of every
            // size.
            outgoing.frame.reserve_exact(self.frame_size.saturating_sub(outgoing.frame.len()));
        }
        message.write(&mut outgoing.frame);
        match &mut outgoing.credit {
            Some(held) => held.merge(credit),
            none => *none = Some(credit),
        }
        // If another message of this size would not fit, the frame need not wait for it.
        if let Some(full) = staged.take_if(lacks_room) {
            port.send(full);
        }
    }

    pub fn advance(&self, step: u32, event: Event) {
        // The lock is held while the effects are carried out. Otherwise a step could finish before another thread had
        // queued its end marks.
        let mut termination = self.termination.lock();
        for effect in termination.on(event) {
            match effect {
                Effect::End(hop, bytes) => {
                    for port in self.ports.iter().filter(|port| port.hop == hop) {
                        // Beside a short last row, some links carry messages in one direction only.
                        let bytes = if self.grid.next(self.rank, port.peer) == port.peer { bytes } else { 0 };
                        let mut last = port.staged.lock().take().unwrap_or_else(|| Outgoing::new(step, Kind::End, 0));
                        last.frame.reserve_exact(size_of::<u64>());
                        last.frame.extend_from_slice(&bytes.to_le_bytes());
                        port.send(Outgoing { kind: Kind::End, ..last });
                    }
                }
                Effect::Finish => drop(self.finished.send_replace(step)),
            }
        }
    }

    /// The bytes that the whole team has posted in the exchange step that has just ended.
    pub fn team_bytes(&self) -> u64 {
        self.termination.lock().team_bytes()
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
