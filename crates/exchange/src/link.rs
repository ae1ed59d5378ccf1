//! The two asynchronous tasks that serve the connection to one peer. One writes frames, and the other reads them.
//!
//! Unpacking messages takes about as long as making them. So on a node with many threads and few links, the reader hands large
//! frames to further tasks, its *helpers*.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::{Mutex, mpsc};
use tokio::task::{JoinError, JoinSet};
use tokio::time::{Instant, timeout};

use crate::frame::{self, Envelope, Frame, Kind};
use crate::outgoing::Outgoing;
use crate::sequence::{Arrival, Sequence};
use crate::switch::Switch;
use crate::termination::Event;
use crate::writer::Writer;
use crate::{Interrupted, Result, Sums};

/// An idle link is pinged this many times within the time after which its reader would give it up.
const PINGS_PER_TIMEOUT: u32 = 4;
/// On a network, the last frame of a step is followed by a ping after this long, unless another frame has followed it.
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
}

impl Link {
    /// Writes the port's frames, until the team is dropped or the connection breaks.
    pub async fn write(self, writer: Arc<Mutex<Writer>>, mut queue: mpsc::UnboundedReceiver<Outgoing>) {
        let port = &self.switch.ports[self.port];
        let mut ends_step = false;
        loop {
            let idle =
                if self.pings_tails && ends_step { TAIL_PING_DELAY } else { self.link_timeout / PINGS_PER_TIMEOUT };
            let Ok(outgoing) = timeout(idle, queue.recv()).await else {
                port.ping();
                continue;
            };
            let mut outgoing = outgoing.expect("the switch outlives its links");
            ends_step = matches!(outgoing.kind, Kind::End | Kind::Value);
            if outgoing.kind != Kind::Ping {
                self.switch.gauges.count_frame(outgoing.frame.len());
            }
            if let Err(error) = writer.lock().await.write(&mut outgoing, port.transit.stamp()).await {
                return self.switch.interrupt(self.broken(error));
            }
            port.note_written();
        }
    }

    /// Handles the peer's frames, until the team is dropped or the connection breaks.
    pub async fn read(self, stream: impl AsyncRead + Unpin, values: mpsc::Sender<Vec<u8>>) {
        let Err(cause) = self.read_frames(stream, &values).await;
        self.switch.interrupt(cause);
    }

    async fn read_frames(
        &self,
        mut stream: impl AsyncRead + Unpin,
        values: &mpsc::Sender<Vec<u8>>,
    ) -> Result<std::convert::Infallible> {
        let (mut sequence, mut ended, mut ready_since) = (Sequence::default(), 0, Instant::now());
        // The peer writes nothing until it has all its links, and may wait a time-out for one that is not this.
        let (mut patience, mut helpers) = (2 * self.link_timeout, JoinSet::new());
        loop {
            let prefix = self.receive(&mut stream, frame::PREFIX, false, patience).await?;
            patience = self.link_timeout;
            let (len, arrived) =
                (u32::from_le_bytes(prefix.try_into().expect("a prefix is four bytes")), Instant::now());
            let bytes = self.receive(&mut stream, len as usize, true, patience).await?;
            let Frame { number, kind, stamp, .. } = self.parse(&bytes)?;
            self.switch.ports[self.port].transit.arrive(stamp, arrived, arrived - ready_since, kind == Kind::Ping);
            match sequence.arrive(number, &bytes) {
                Arrival::Due => {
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
                self.handle(bytes, &mut ended, values, &mut helpers).await?;
            }
        }
    }

    /// Reads `len` bytes. The `limit` applies to each read separately, so a slow link is not taken for a dead one.
    async fn receive(
        &self,
        stream: &mut (impl AsyncRead + Unpin),
        len: usize,
        is_body: bool,
        limit: Duration,
    ) -> Result<Vec<u8>> {
        let (mut bytes, transit) = (Vec::new(), &self.switch.ports[self.port].transit);
        while bytes.len() < len {
            let wanted = (len - bytes.len()).min(LARGEST_READ);
            bytes.reserve(wanted);
            transit.listen();
            match timeout(limit, stream.take(wanted as u64).read_buf(&mut bytes)).await {
                Ok(Ok(0)) => return Err(self.broken("the peer closed it")),
                Ok(Ok(count)) => {
                    transit.hear(count, is_body);
                    self.switch.gauges.count_received(count);
                    // On a slow link, frames may go on arriving for minutes after the last was sent. A ping is shorter.
                    if len > frame::OVERHEAD {
                        self.switch.gauges.count_task();
                    }
                }
                Ok(Err(error)) => return Err(self.broken(error)),
                Err(_) => return Err(self.broken(format!("silent for {limit:.1?}"))),
            }
        }
        Ok(bytes)
    }

    /// Delivers or relays the content of one frame. `ended` is the last step whose end mark has come on this link.
    async fn handle(
        &self,
        bytes: Vec<u8>,
        ended: &mut u32,
        values: &mpsc::Sender<Vec<u8>>,
        helpers: &mut JoinSet<Result<()>>,
    ) -> Result<()> {
        let Frame { step, kind, body, .. } = self.parse(&bytes)?;
        match kind {
            Kind::Ping => return Ok(()),
            Kind::Value => return values.send(body.to_vec()).await.map_err(|_| Interrupted::Dissolved),
            Kind::Messages | Kind::End => {}
        }
        if step <= *ended {
            return Err(self.broken("a frame after the end of its step"));
        }
        let mut opened = self.switch.opened.subscribe();
        if *opened.wait_for(|&opened| opened >= step).await.expect("the switch outlives its links") != step {
            return Err(self.broken("the peer is at another step"));
        }
        let outcome = |helped: Result<_, JoinError>| helped.map_err(|error| Interrupted::Local(error.to_string()))?;
        std::iter::from_fn(|| helpers.try_join_next()).try_for_each(outcome)?;
        if kind == Kind::End {
            let (messages, sums) = body.split_last_chunk().ok_or_else(|| self.broken("a malformed end mark"))?;
            self.deliver(step, messages).await?;
            while let Some(helped) = helpers.join_next().await {
                outcome(helped)?;
            }
            *ended = step;
            let hop = self.switch.hop_of(self.port).ok_or_else(|| self.broken("an end mark on an unused link"))?;
            self.switch.advance(step, Event::Ended(hop, Sums::from_bytes(sums)));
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
    use crate::{Grid, Routing, Setup, Team, Threads};

    fn first_of(nodes: usize, spans_hosts: bool) -> Setup {
        Setup {
            rank: 0,
            grid: Grid::new(nodes, Routing::Direct),
            threads: 1,
            send_budget: 4096,
            link_timeout: Duration::from_secs(3600),
            spans_hosts,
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
    async fn a_peer_that_waits_for_its_other_links_is_not_taken_for_silent() {
        let ((near, mut far), setup) = (tokio::io::duplex(1024), first_of(2, false));
        let (limit, team) = (setup.link_timeout, Team::new(setup, vec![near]));
        timeout(limit * 3 / 2, team.interruption()).await.unwrap_err();
        let mut ping = vec![0; frame::OVERHEAD];
        frame::seal(&mut ping, frame::OVERHEAD, 0, 0, Kind::Ping, Default::default());
        far.write_all(&ping).await.unwrap();
        assert!(matches!(timeout(limit * 9 / 8, team.interruption()).await, Ok(Interrupted::Link { peer: 1, .. })));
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
