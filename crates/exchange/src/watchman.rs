//! The task that watches all connections of a node's links, and replaces those that fail.

use std::io::{self, Cursor};
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use crate::frame::{self, Frame, Kind, Stamp};
use crate::kept::Pledge;
use crate::link::{Halves, PINGS_PER_TIMEOUT, ReadHalf, WriteHalf};
use crate::renewal::{Dialler, Event, Generation, Request, Wire};
use crate::switch::{Port, Switch};
use crate::{Interrupted, Result};

/// All connections are looked at this often. One counts as stalled if it seems so twice running, since the readers may not have
/// had their turn when this process has been stopped.
const ROUND: Duration = Duration::from_millis(250);

/// What the watchman knows of one link.
#[derive(Default)]
struct Watched {
    generation: Generation,
    /// Why the connection is of no more use.
    broken: Option<String>,
    seemed_stalled: bool,
    /// Whether the present stall has been recorded as one that must be waited out.
    is_awaited: bool,
    /// How many dials of the peer are being answered.
    answers: usize,
    /// When the latest attempt at a new connection began, until one ends.
    attempted: Option<Instant>,
}

/// How an attempt at a new connection has ended.
enum Outcome {
    /// The peer has not been reached, or has gone away.
    Failed(io::Error),
    /// It has been reached, but one of the two has not kept enough, or it has no such team.
    Declined,
    /// It has answered a dial, and waits for the first bytes.
    Offered(Wire, Pledge),
    /// It has dialled, and has moved.
    Taken(Wire, Pledge),
}

pub(crate) struct Watchman {
    switch: Arc<Switch>,
    dialler: Arc<dyn Dialler>,
    link_timeout: Duration,
    links: Vec<(Watched, Halves)>,
    attempts: JoinSet<(usize, Generation, Outcome)>,
}

impl Watchman {
    /// For each port it takes the way to the link's two tasks.
    pub fn new(switch: Arc<Switch>, dialler: Arc<dyn Dialler>, link_timeout: Duration, links: Vec<Halves>) -> Self {
        let links = links.into_iter().map(|halves| (Watched::default(), halves)).collect();
        Self { switch, dialler, link_timeout, links, attempts: JoinSet::new() }
    }

    /// Ends when the team is interrupted.
    pub async fn run(mut self, mut events: mpsc::UnboundedReceiver<Event>) {
        let (mut rounds, mut interrupted) = (interval(ROUND), self.switch.interrupted.subscribe());
        rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let interruption = async { drop(interrupted.wait_for(Option::is_some).await) };
            tokio::select! {
                biased;
                () = interruption => return self.note_last_stall(),
                Some(attempt) = self.attempts.join_next() => {
                    let (port, generation, outcome) = attempt.expect("an attempt does not panic");
                    self.conclude(port, generation, outcome).unwrap_or_else(|cause| self.switch.interrupt(cause));
                }
                Some(event) = events.recv() => self.take(event),
                _ = rounds.tick() => (0..self.links.len()).for_each(|port| self.look_at(port)),
            }
        }
    }

    fn note_last_stall(&self) {
        let cause = self.switch.interrupted.borrow().clone();
        if let Some(Interrupted::Link { peer, .. }) = cause
            && let Some(port) = self.switch.ports.iter().position(|port| port.peer == peer)
            && let Some(stall) = self.stall(port)
        {
            self.note(port, "was given up", &stall);
        }
    }

    fn take(&mut self, event: Event) {
        match event {
            Event::Broken { port, generation, cause } if generation == self.links[port].0.generation => {
                let is_news = self.links[port].0.broken.replace(cause).is_none();
                // When a team is replaced, all of its links break. One refusal shows that, so the others wait for the next round.
                if is_news && self.attempts.is_empty() && generation.0 == 0 {
                    self.dial(port);
                }
            }
            Event::Broken { .. } => {}
            Event::Asked(request, wire) => {
                if let Ok(port) = self.switch.ports.binary_search_by_key(&request.generation.1, |port| port.peer) {
                    let switch = self.switch.clone();
                    self.attempt(
                        port,
                        request.generation,
                        async move { answer(&switch.ports[port], request, wire).await },
                    );
                }
            }
        }
    }

    fn look_at(&mut self, port: usize) {
        let is_stalled = self.stall(port).is_some();
        let link = &mut self.links[port].0;
        let is_due = std::mem::replace(&mut link.seemed_stalled, is_stalled) && is_stalled || link.broken.is_some();
        link.is_awaited &= is_stalled;
        // A new connection can stall as well.
        if is_due && link.attempted.is_none_or(|began| began.elapsed() > self.link_timeout / PINGS_PER_TIMEOUT) {
            link.seemed_stalled = false;
            self.dial(port);
        }
    }

    /// What shows that a connection is stalled, if anything does.
    fn stall(&self, port: usize) -> Option<String> {
        let inflow = self.switch.ports[port].transit.inflow();
        // A peer writes nothing until it has all its links.
        let since_met = || self.switch.met.get().map_or(Duration::ZERO, |met| met.elapsed());
        let silence = if inflow.frames == 0 { inflow.silence.min(since_met()) } else { inflow.silence };
        let interval = self.link_timeout / PINGS_PER_TIMEOUT;
        if silence > interval + (interval / 4).max(2 * ROUND) {
            Some(format!("it was silent for {silence:.1?}"))
        } else {
            self.switch.ports[port]
                .kernel
                .lock()
                .as_ref()?
                .is_stalled()
                .then(|| "its packets were not acknowledged".to_owned())
        }
    }

    fn dial(&mut self, port: usize) {
        let (switch, generation) = (self.switch.clone(), (self.links[port].0.generation.0 + 1, self.switch.rank));
        let Port { peer, transit, .. } = &switch.ports[port];
        let wire = self.dialler.dial(*peer, Request { generation, received: transit.received() });
        self.attempt(port, generation, async move { hear_answer(&switch.ports[port], wire.await?).await });
    }

    fn attempt(
        &mut self,
        port: usize,
        generation: Generation,
        attempt: impl Future<Output = io::Result<Outcome>> + Send + 'static,
    ) {
        let link = &mut self.links[port].0;
        (link.answers, link.attempted) =
            (link.answers + usize::from(generation.1 != self.switch.rank), Some(Instant::now()));
        let attempt = timeout(self.link_timeout, attempt);
        self.attempts.spawn(async move {
            (port, generation, attempt.await.unwrap_or_else(|late| Err(late.into())).unwrap_or_else(Outcome::Failed))
        });
    }

    fn conclude(&mut self, port: usize, generation: Generation, outcome: Outcome) -> Result<()> {
        let (link, is_own) = (&mut self.links[port].0, generation.1 == self.switch.rank);
        (link.answers, link.attempted) = (link.answers - usize::from(!is_own), None);
        let (link, peer) = (&self.links[port].0, self.switch.ports[port].peer);
        if generation <= link.generation {
            return Ok(());
        }
        let trouble = link.broken.clone().or_else(|| self.stall(port));
        let is_hopeless = link.broken.is_some() && is_own && link.answers == 0;
        let lost = |why: &dyn std::fmt::Display| {
            let cause =
                format!("{}, and no new connection could be made: {why}", trouble.as_deref().unwrap_or_default());
            Err(Interrupted::Link { peer, cause })
        };
        match (outcome, &trouble) {
            (Outcome::Failed(error), _) if is_hopeless => return lost(&error),
            (Outcome::Declined, _) if is_hopeless => return lost(&"its frames are gone"),
            (Outcome::Declined, Some(trouble)) => {
                self.switch.ports[port].transit.note_sign_of_life();
                if link.broken.is_none() && !std::mem::replace(&mut self.links[port].0.is_awaited, true) {
                    self.note(port, "is waited for, since the node answers", trouble);
                }
            }
            (Outcome::Offered(wire, pledge), Some(trouble)) => self.move_to(port, generation, wire, pledge, trouble),
            (Outcome::Taken(wire, pledge), _) => {
                let why = trouble.as_deref().unwrap_or("the other end asked for it");
                self.move_to(port, generation, wire, pledge, why);
            }
            (Outcome::Failed(_), _) | (Outcome::Declined | Outcome::Offered(..), None) => {}
        }
        Ok(())
    }

    fn move_to(
        &mut self,
        port: usize,
        generation: Generation,
        Wire { stream, kernel }: Wire,
        pledge: Pledge,
        why: &str,
    ) {
        self.note(port, "was replaced", why);
        *self.switch.ports[port].kernel.lock() = kernel;
        let (link, halves) = &mut self.links[port];
        *link = Watched { generation, answers: link.answers, ..Watched::default() };
        let (reader, writer) = tokio::io::split(stream);
        // A task that has ended has interrupted the team.
        let _ = halves.readers.send(ReadHalf { generation, stream: reader });
        let _ = halves.writers.send(WriteHalf { generation, stream: (writer, pledge) });
    }

    fn note(&self, port: usize, fate: &str, why: &str) {
        let view = self.switch.ports[port].kernel.lock().as_ref().and_then(|kernel| kernel.describe());
        let view = view.map(|view| format!(" ({view})")).unwrap_or_default();
        self.dialler.note(self.switch.ports[port].peer, format!("{fate}: {why}{view}"));
    }
}

fn pledge(port: &Port, received: u32) -> Option<Pledge> {
    port.kept.as_ref()?.pledge(received)
}

/// The answer is a ping that the dialler has had before, so it does no harm if it comes twice.
async fn answer(port: &Port, request: Request, Wire { mut stream, kernel }: Wire) -> io::Result<Outcome> {
    let Some(pledge) = pledge(port, request.received) else { return Ok(Outcome::Declined) };
    let (mut ping, stamp) = (frame::begin(0), Stamp { least_delay: None, ..port.transit.stamp() });
    frame::seal(&mut ping, frame::OVERHEAD, request.received.wrapping_sub(1), 0, Kind::Ping, stamp);
    stream.write_all(&ping).await?;
    stream.flush().await?;
    let first = stream.read_u8().await?;
    let (reader, writer) = tokio::io::split(stream);
    let stream = Box::new(tokio::io::join(Cursor::new([first]).chain(reader), writer));
    Ok(Outcome::Taken(Wire { stream, kernel }, pledge))
}

async fn hear_answer(port: &Port, mut wire: Wire) -> io::Result<Outcome> {
    let mut ping = [0; frame::OVERHEAD];
    let answer = wire.stream.read_exact(&mut ping).await.ok().and_then(|_| Frame::parse(&ping[frame::PREFIX..]));
    let pledge = answer.and_then(|answer| pledge(port, answer.stamp.received));
    Ok(pledge.map_or(Outcome::Declined, |pledge| Outcome::Offered(wire, pledge)))
}
