//! The two asynchronous tasks that serve the connection to one peer. One writes frames, and the other reads them.
//!
//! Unpacking messages takes about as long as making them. So on a node with many threads and few links, the reader hands large
//! frames to further tasks, its *helpers*.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::sync::{Mutex, mpsc};
use tokio::task::{JoinError, JoinSet};
use tokio::time::{Instant, timeout};

use crate::frame::{self, Envelope, Frame, Kind};
use crate::kept::Pledge;
use crate::outgoing::Outgoing;
use crate::remainders::Mark;
use crate::renewal::{self, Generation};
use crate::sequence::{Arrival, Sequence};
use crate::switch::Switch;
use crate::writer::Writer;
use crate::{Connection, Interrupted, Result};

/// An idle link is pinged this many times within the time after which its reader would give it up.
pub(crate) const PINGS_PER_TIMEOUT: u32 = 4;
/// The same for the link to a [watcher](crate::Grid::watchers).
const WATCHED_PINGS_PER_TIMEOUT: u32 = 24;
/// A silent link that cannot be renewed gets this many time-outs, as long as its peer answers over other connections.
const TIMEOUTS_WHILE_ALIVE: u32 = 4;
/// On a network, the last frame of a step is followed by a ping after this long, unless another frame has followed it or
/// the kernel knows that it has arrived.
///
/// TCP notices a lost packet quickly only if a later one arrives. Otherwise it waits for a time-out, and the whole team
/// waits with it. On 240 hosts that cost 0.3 s in one step of 13.
const TAIL_PING_DELAY: Duration = Duration::from_millis(25);
/// A reader's buffer grows by at most this much at a time, so a damaged length cannot make it allocate gigabytes.
const LARGEST_READ: usize = 1 << 20;
/// A smaller frame is delivered sooner than a helper is woken. Of larger ones, a link holds only one.
const HELPED_FRAME_BYTES: std::ops::Range<usize> = 16 << 10..2 << 20;

/// What the two tasks of one connection share: the node's switch, and the number of their port in it.
#[derive(Clone)]
pub(crate) struct Link {
    pub switch: Arc<Switch>,
    pub port: usize,
    pub link_timeout: Duration,
    /// Whether the last frame of each step is followed by a ping.
    pub pings_tails: bool,
    /// The most frames that helpers may be delivering at one time.
    pub helpers: usize,
    pub watchman: mpsc::UnboundedSender<renewal::Event>,
}

/// One direction of a connection.
pub(crate) struct Half<S> {
    pub generation: Generation,
    pub stream: S,
}

pub(crate) type ReadHalf = Half<tokio::io::ReadHalf<Box<dyn Connection>>>;
pub(crate) type WriteHalf = Half<(tokio::io::WriteHalf<Box<dyn Connection>>, Pledge)>;

/// Hands new connections to the two tasks. If it is dropped, they make do with what they have.
pub(crate) struct Halves {
    pub readers: mpsc::UnboundedSender<ReadHalf>,
    pub writers: mpsc::UnboundedSender<WriteHalf>,
}

/// What the reading task reads from.
pub(crate) struct Source {
    pub half: ReadHalf,
    pub renewed: mpsc::UnboundedReceiver<ReadHalf>,
}

/// Why a read has failed.
enum Failure {
    Broken(String),
    Silent(Duration),
}

impl Link {
    /// Writes the port's frames, until the team is dropped or the link fails.
    pub async fn write(
        self,
        writer: Arc<Mutex<Writer>>,
        mut queue: mpsc::UnboundedReceiver<Outgoing>,
        mut renewed: mpsc::UnboundedReceiver<WriteHalf>,
    ) {
        let (mut generation, mut stream, mut taken) = (Generation::default(), None, None);
        loop {
            let half = tokio::select! {
                biased;
                Some(half) = renewed.recv() => Ok(half),
                Err(error) = self.write_frames(&writer, stream.take(), &mut queue, &mut taken) => {
                    self.await_renewal(generation, error.to_string(), &mut renewed).await
                }
            };
            match half {
                Ok(half) => (generation, stream) = (half.generation, Some(half.stream)),
                Err(cause) => return self.switch.interrupt(cause),
            }
        }
    }

    /// It may be cancelled. A frame is in the `queue`, then in `taken`, and then the writer has kept it.
    async fn write_frames(
        &self,
        writer: &Mutex<Writer>,
        new_stream: Option<(impl AsyncWrite + Send + 'static, Pledge)>,
        queue: &mut mpsc::UnboundedReceiver<Outgoing>,
        taken: &mut Option<Outgoing>,
    ) -> io::Result<Infallible> {
        let port = &self.switch.ports[self.port];
        if let Some((stream, _pledge)) = new_stream {
            writer.lock().await.resume(stream, || port.transit.stamp()).await?;
            // The peer waits for the first bytes.
            port.ping();
        }
        let interval = self.ping_interval();
        let (mut ends_step, mut quiet) = (false, Duration::ZERO);
        loop {
            let left = interval.saturating_sub(std::mem::take(&mut quiet));
            let idle = if self.pings_tails && ends_step { TAIL_PING_DELAY } else { left };
            if taken.is_none() {
                let Ok(outgoing) = timeout(idle, queue.recv()).await else {
                    // A frame that another thread has written meanwhile has served as a ping.
                    if let Some(written) = port.written_directly.lock().take().filter(|_| !ends_step) {
                        quiet = written.elapsed();
                        continue;
                    }
                    let has_arrived =
                        ends_step && port.kernel.lock().as_ref().is_some_and(|it| it.is_all_acknowledged());
                    if !(self.pings_tails && has_arrived) {
                        port.ping();
                    }
                    ends_step = false;
                    continue;
                };
                *taken = outgoing;
            }
            let mut writer = writer.lock().await;
            let mut outgoing = taken.take().expect("the switch outlives its links");
            port.note_taken();
            ends_step = !matches!(outgoing.kind, Kind::Messages | Kind::Ping);
            if outgoing.kind != Kind::Ping {
                self.switch.gauges.count_frame(outgoing.frame.len());
            }
            writer.write(&mut outgoing, port.transit.stamp()).await?;
        }
    }

    fn ping_interval(&self) -> Duration {
        let (grid, rank, peer) = (self.switch.grid, self.switch.rank, self.switch.ports[self.port].peer);
        if grid.watchers(rank).any(|watcher| watcher == peer) {
            return self.link_timeout / WATCHED_PINGS_PER_TIMEOUT;
        }
        (self.link_timeout / PINGS_PER_TIMEOUT).mul_f64(grid.part_of_ping_interval(rank, peer))
    }

    /// Reports a broken connection, and waits for the next. The watchman interrupts the team if there is to be none.
    async fn await_renewal<S>(
        &self,
        generation: Generation,
        cause: String,
        renewed: &mut mpsc::UnboundedReceiver<Half<S>>,
    ) -> Result<Half<S>> {
        // Without a watchman, the channel of new connections is closed too.
        let _ = self.watchman.send(renewal::Event::Broken { port: self.port, generation, cause: cause.clone() });
        timeout(2 * self.link_timeout, renewed.recv()).await.ok().flatten().ok_or_else(|| self.broken(cause))
    }

    /// Handles the peer's frames, until the team is dropped or the link fails.
    pub async fn read(self, source: Source, values: mpsc::Sender<Vec<u8>>) {
        let Err(cause) = self.read_frames(source, &values).await;
        self.switch.interrupt(cause);
    }

    async fn read_frames(&self, mut source: Source, values: &mpsc::Sender<Vec<u8>>) -> Result<Infallible> {
        let (mut sequence, mut ended, mut ready_since) = (Sequence::default(), [0; 2], Instant::now());
        // The peer writes nothing until it has all its links, and may wait a time-out for one that is not this.
        let (mut patience, mut helpers) = (2 * self.link_timeout, JoinSet::new());
        let (port, mut renewed_in_vain) = (&self.switch.ports[self.port], None::<Instant>);
        loop {
            let Source { half, renewed } = &mut source;
            let received = tokio::select! {
                biased;
                Some(half) = renewed.recv() => Err(half),
                received = self.receive_frame(&mut half.stream, patience) => match received {
                    Ok(received) => Ok(received),
                    Err(Failure::Broken(cause)) => Err(self.await_renewal(half.generation, cause, renewed).await?),
                    Err(Failure::Silent(time)) => return Err(self.broken(format!("silent for {time:.1?}"))),
                },
            };
            patience = self.link_timeout;
            let (bytes, arrived) = match received {
                Ok(received) => received,
                // A path that loses only large packets lets any number of connections be made.
                Err(_) if renewed_in_vain.is_some_and(|since| since.elapsed() > self.link_timeout / 2) => {
                    return Err(self.broken("new connections deliver nothing either"));
                }
                Err(half) => {
                    (source.half, ready_since) = (half, Instant::now());
                    renewed_in_vain.get_or_insert(ready_since);
                    continue;
                }
            };
            let Frame { number, kind, stamp, .. } = self.parse(&bytes)?;
            port.transit.arrive(stamp, arrived, arrived - ready_since, kind == Kind::Ping);
            port.kept.iter().for_each(|kept| kept.acknowledge(stamp.received));
            match sequence.arrive(number, &bytes) {
                Arrival::Due => {
                    renewed_in_vain = None;
                    port.transit.set_received(sequence.received());
                    // A slow sink is this host's doing, so it counts against the link. Waiting for another node does not.
                    let mut handling = pin!(self.handle(bytes, &mut ended, values, &mut helpers));
                    poll_fn(|context| {
                        ready_since = Instant::now();
                        handling.as_mut().poll(context)
                    })
                    .await?;
                }
                Arrival::NotDue => continue,
                Arrival::Lost => return Err(self.broken("a frame went missing")),
            }
            while let Some(bytes) = sequence.release() {
                port.transit.set_received(sequence.received());
                self.handle(bytes, &mut ended, values, &mut helpers).await?;
            }
        }
    }

    /// Gives a frame without its prefix, and the time at which that came.
    async fn receive_frame(
        &self,
        stream: &mut (impl AsyncRead + Unpin),
        patience: Duration,
    ) -> Result<(Vec<u8>, Instant), Failure> {
        let prefix = self.receive(stream, frame::PREFIX, false, patience).await?;
        let (len, arrived) = (u32::from_le_bytes(prefix.try_into().expect("a prefix is four bytes")), Instant::now());
        Ok((self.receive(stream, len as usize, true, self.link_timeout).await?, arrived))
    }

    /// Reads `len` bytes. The `limit` applies to each read separately, so a slow link is not taken for a dead one.
    async fn receive(
        &self,
        stream: &mut (impl AsyncRead + Unpin),
        len: usize,
        is_body: bool,
        limit: Duration,
    ) -> Result<Vec<u8>, Failure> {
        let (mut bytes, transit, mut silences) = (Vec::new(), &self.switch.ports[self.port].transit, 0);
        while bytes.len() < len {
            let wanted = (len - bytes.len()).min(LARGEST_READ);
            bytes.reserve(wanted);
            if silences == 0 {
                transit.listen();
            }
            match timeout(limit, transit.attend(stream.take(wanted as u64).read_buf(&mut bytes))).await {
                Ok(Ok(0)) => return Err(Failure::Broken("the peer closed it".to_owned())),
                Ok(Ok(count)) => {
                    silences = 0;
                    transit.hear(count, is_body);
                    self.switch.gauges.count_received(count);
                    // On a slow link, frames may go on arriving for minutes after the last was sent. A ping is shorter.
                    if len > frame::OVERHEAD {
                        self.switch.gauges.count_task();
                    }
                }
                Ok(Err(error)) => return Err(Failure::Broken(error.to_string())),
                Err(_) if silences + 1 < TIMEOUTS_WHILE_ALIVE && transit.has_sign_of_life(limit / 2) => silences += 1,
                Err(_) => return Err(Failure::Silent(limit * (silences + 1))),
            }
        }
        Ok(bytes)
    }

    /// Delivers or relays the content of one frame. `ended` has the last step whose end mark has come on this link, for the
    /// peer's own messages and for those that it relays.
    async fn handle(
        &self,
        bytes: Vec<u8>,
        ended: &mut [u32; 2],
        values: &mpsc::Sender<Vec<u8>>,
        helpers: &mut JoinSet<Result<()>>,
    ) -> Result<()> {
        let Frame { step, kind, body, .. } = self.parse(&bytes)?;
        match kind {
            Kind::Ping => return Ok(()),
            Kind::Value => return values.send(body.to_vec()).await.map_err(|_| Interrupted::Dissolved),
            Kind::Messages | Kind::End | Kind::Bundle | Kind::Relayed => {}
        }
        let ended = &mut ended[usize::from(kind == Kind::Relayed)];
        if step <= *ended {
            return Err(self.broken("a frame after the end of its step"));
        }
        let mut opened = self.switch.opened.subscribe();
        if *opened.wait_for(|&opened| opened >= step).await.expect("the switch outlives its links") != step {
            return Err(self.broken("the peer is at another step"));
        }
        let outcome = |helped: Result<_, JoinError>| helped.map_err(|error| Interrupted::Local(error.to_string()))?;
        std::iter::from_fn(|| helpers.try_join_next()).try_for_each(outcome)?;
        if kind != Kind::Messages {
            let mark = Mark::parse(kind, body).ok_or_else(|| self.broken("a malformed end mark"))?;
            self.deliver(step, mark.messages).await?;
            while let Some(helped) = helpers.join_next().await {
                outcome(helped)?;
            }
            *ended = step;
            self.switch.take_mark(step, self.port, kind, &mark).ok_or_else(|| self.broken("a misplaced end mark"))?;
        } else if helpers.len() < self.helpers && HELPED_FRAME_BYTES.contains(&bytes.len()) {
            let (link, start) = (self.clone(), bytes.len() - body.len());
            helpers.spawn(async move {
                link.deliver(step, &bytes[start..]).await.inspect_err(|cause| link.switch.interrupt(cause.clone()))
            });
        } else {
            self.deliver(step, body).await?;
        }
        Ok(())
    }

    async fn deliver(&self, step: u32, mut messages: &[u8]) -> Result<()> {
        while !messages.is_empty() {
            let message = Envelope::read(&mut messages).filter(|it| it.from.max(it.to) < self.switch.grid.size());
            self.switch.route(step, message.ok_or_else(|| self.broken("a malformed message"))?).await?;
        }
        Ok(())
    }

    fn parse<'a>(&self, bytes: &'a [u8]) -> Result<Frame<'a>> {
        Frame::parse(bytes).ok_or_else(|| self.broken("a malformed frame"))
    }

    fn broken(&self, cause: impl ToString) -> Interrupted {
        Interrupted::Link { peer: self.switch.ports[self.port].peer, cause: cause.to_string() }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;
    use crate::{Grid, Routing, Setup, Sums, Team, Threads};

    fn first_of(nodes: usize, spans_hosts: bool) -> Setup {
        Setup {
            rank: 0,
            grid: Grid::new(nodes, Routing::Direct),
            threads: 1,
            send_budget: 4096,
            link_timeout: Duration::from_secs(3600),
            spans_hosts,
            dialler: None,
            link_readers: None,
            scheduler: Arc::new(Threads),
            pool: thresh_pool::Pool::unlimited(),
            gauges: Arc::default(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_ping_follows_the_last_frame_of_a_step_but_only_between_hosts() {
        for spans_hosts in [false, true] {
            let ((near, mut far), mut bytes) = (tokio::io::duplex(1024), Vec::new());
            let team = Team::new(first_of(2, spans_hosts), vec![near]);
            team.send_value(1, 1, &[]);
            timeout(10 * TAIL_PING_DELAY, far.read_to_end(&mut bytes)).await.unwrap_err();
            let kinds = bytes.chunks(frame::OVERHEAD).map(|it| Frame::parse(&it[frame::PREFIX..]).unwrap().kind);
            assert_eq!(Vec::from_iter(kinds), [Kind::Value, Kind::Ping][..1 + usize::from(spans_hosts)]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_frame_that_is_written_directly_puts_the_next_ping_off_by_one_interval() {
        let ((near, mut far), setup) = (tokio::io::duplex(1024), first_of(2, false));
        let (interval, team) = (setup.link_timeout / PINGS_PER_TIMEOUT, Team::new(setup, vec![near]));
        tokio::time::sleep(interval * 2 / 3).await;
        team.switch.ports[0].write_or_send(Outgoing::new(1, Kind::Messages, 0), team.gauges());
        let written = Instant::now();
        far.read_exact(&mut [0; 2 * frame::OVERHEAD]).await.unwrap();
        assert_eq!(written.elapsed().as_secs(), interval.as_secs());
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_waits_for_its_other_links_is_not_taken_for_silent() {
        let ((near, mut far), setup) = (tokio::io::duplex(1024), first_of(2, false));
        let (limit, team) = (setup.link_timeout, Team::new(setup, vec![near]));
        timeout(limit * 3 / 2, team.interruption()).await.unwrap_err();
        let mut ping = vec![0; frame::OVERHEAD];
        frame::seal(&mut ping, frame::OVERHEAD, 0, 0, Kind::Ping, Default::default());
        far.write_all(&ping).await.unwrap();
        assert!(matches!(timeout(limit * 9 / 8, team.interruption()).await, Ok(Interrupted::Link { peer: 1, .. })));
    }

    #[tokio::test(start_paused = true)]
    async fn the_idle_links_of_a_large_team_are_pinged_one_after_another_and_none_late() {
        let (near, far): (Vec<_>, Vec<_>) = (1..100).map(|_| tokio::io::duplex(1024)).unzip();
        let (setup, began) = (first_of(100, true), Instant::now());
        let (interval, _team) = (setup.link_timeout / PINGS_PER_TIMEOUT, Team::new(setup, near));
        let first_ping =
            |mut far: tokio::io::DuplexStream| async move { (far.read_u8().await.map(|_| began.elapsed()), far) };
        let pinged = JoinSet::from_iter(far.into_iter().map(first_ping)).join_all().await;
        let seconds =
            std::collections::BTreeSet::from_iter(pinged.iter().map(|(it, _)| it.as_ref().unwrap().as_secs()));
        assert!(seconds.len() > 90 && seconds.last() <= Some(&interval.as_secs()), "{seconds:?}");
    }

    #[test]
    fn a_link_is_not_silent_while_its_bytes_wait_for_a_busy_thread() {
        let runtime = || tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let ((near, mut far), main, readers) = (tokio::io::duplex(1024), runtime(), runtime());
        let setup = Setup { link_readers: Some(readers.handle().clone()), ..first_of(2, false) };
        let team = main.block_on(async { Team::new(setup, vec![near]) });
        let give_readers_a_turn = || readers.block_on(async { tokio::time::sleep(TAIL_PING_DELAY).await });
        let is_silent = || team.inflows().all(|(_, inflow)| !inflow.silence.is_zero());
        give_readers_a_turn();
        assert!(is_silent());
        main.block_on(far.write_all(&[1])).unwrap();
        assert!(!is_silent());
        give_readers_a_turn();
        assert!(is_silent());
    }

    #[test]
    fn one_link_cannot_end_a_step_for_another() {
        let runtime = tokio::runtime::Builder::new_multi_thread().enable_time().build().unwrap();
        let _within = runtime.enter();
        let (near, mut far): (Vec<_>, Vec<_>) = (0..2).map(|_| tokio::io::duplex(1024)).unzip();
        for number in 0..2 {
            let mut end = vec![0; frame::OVERHEAD + Sums::BYTES];
            frame::seal(&mut end, frame::OVERHEAD + Sums::BYTES, number, 1, Kind::End, Default::default());
            runtime.block_on(far[0].write_all(&end)).unwrap();
        }
        let setup = first_of(3, false);
        assert!(matches!(Team::new(setup, near).exchange(|_| Ok(())), Err(Interrupted::Link { peer: 1, .. })));
    }
}
