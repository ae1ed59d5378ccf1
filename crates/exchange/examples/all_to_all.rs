//! Measures an all-to-all between hosts: bare, as the limit that the network sets, and through the exchange.
//!
//! Run `all_to_all RANK PEERS MEGABYTES TRIAL...` on every host. PEERS is a list of `host:port`, with commas; the port
//! after each is used too. In each trial, every host sends MEGABYTES in all. A trial is one of these:
//!
//! - `bare,tcp|tls,FRAME_KIB,AT_ONCE` writes to so many peers at a time, with nothing between it and the connections.
//! - `direct|relayed,tcp|tls,MESSAGE_KIB,BUDGET_MIB` is one step of the exchange, in one hop or in two.
//!
//! Rank 0 prints the time of each trial, what it has cost the mean host on Linux, and the time of an empty step and of a reduction.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use thresh_exchange::{Grid, Routing, Setup, Sink, Team, Threads};
use thresh_transport::{Endpoint, Secret, Stream, listen};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;

const THREADS: usize = 4;
const EMPTY_STEPS: u32 = 10;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

struct Host {
    rank: usize,
    peers: Vec<(String, u16)>,
    endpoint: Endpoint,
    accepted: mpsc::UnboundedReceiver<Stream>,
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [rank, peers, megabytes, trials @ ..] = &arguments[..] else { return Err("see the top of the source".into()) };
    let runtime = Runtime::new()?;
    let _within = runtime.enter();
    let mut host = Host::start(rank.parse()?, peers)?;
    let (size, bytes) = (host.peers.len(), megabytes.parse::<usize>()? * 1_000_000);
    let clock = runtime.block_on(host.team(Routing::TwoHop, false, 1 << 20))?;
    let barrier = || clock.all_reduce((), |(), ()| ());
    for trial in trials {
        let [kind, security, kibibytes, limit] = trial.split(',').collect::<Vec<_>>()[..] else {
            return Err(format!("{trial} is no trial").into());
        };
        let (is_tls, piece, limit) = (security == "tls", kibibytes.parse::<usize>()? << 10, limit.parse::<usize>()?);
        let pieces = (bytes / (size - 1) / piece).max(1);
        let costs = std::cell::OnceCell::new();
        let time = |work: &mut dyn FnMut() -> Result<()>| -> Result<f64> {
            barrier()?;
            let (start, before) = (Instant::now(), counters());
            work()?;
            barrier()?;
            costs.get_or_init(|| Vec::from_iter(counters().into_iter().zip(before).map(|(now, before)| now - before)));
            Ok(start.elapsed().as_secs_f64())
        };
        barrier()?;
        let (seconds, steps) = if kind == "bare" {
            let mut links = runtime.block_on(host.connect(Grid::new(size, Routing::Direct), is_tls))?;
            // Each host begins with the one after it, so that they do not all write to the same one.
            links.rotate_left(host.rank % (size - 1));
            (
                time(&mut || Ok(runtime.block_on(bare(std::mem::take(&mut links), piece, pieces, limit))?))?,
                String::new(),
            )
        } else {
            let routing = if kind == "direct" { Routing::Direct } else { Routing::TwoHop };
            let team = runtime.block_on(host.team(routing, is_tls, limit << 20))?;
            let seconds = time(&mut || exchange(&team, piece, pieces))?;
            let empty = time(&mut || (0..EMPTY_STEPS).try_for_each(|_| exchange(&team, 0, 0)))?;
            let reduce = time(&mut || Ok((0..EMPTY_STEPS).try_for_each(|_| team.all_reduce((), |(), ()| ()))?))?;
            let [empty, reduce] = [empty, reduce].map(|seconds| 1e3 * seconds / f64::from(EMPTY_STEPS));
            (seconds, format!(", empty step {empty:.1} ms, reduction {reduce:.1} ms"))
        };
        let add = |a: Vec<f64>, b: Vec<f64>| Vec::from_iter(a.iter().zip(b).map(|(a, b)| a + b));
        let (costs, sent) =
            (clock.all_reduce(costs.into_inner().unwrap_or_default(), add)?, piece * pieces * (size - 1));
        if host.rank == 0 {
            let each = COUNTERS
                .iter()
                .zip(costs)
                .map(|(name, sum)| format!(" {name}={:.2}", sum * 1e9 / (size * sent) as f64));
            let (rate, each) = (sent as f64 / 1e6 / seconds, String::from_iter(each));
            println!("{trial}: {seconds:.2} s, {rate:.0} MB/s{steps}; for each GB:{each}");
        }
    }
    // A host that left at once would cut off the last barrier for the others.
    std::thread::sleep(Duration::from_millis(300));
    Ok(())
}

/// What [`counters`] gives.
const COUNTERS: [&str; 6] = ["own_cpu_s", "host_cpu_s", "stolen_s", "k_segments", "k_sent_again", "ip_gb"];

/// Running totals of this process and its host. Those that the system does not tell are zero.
fn counters() -> [f64; COUNTERS.len()] {
    let text = |path| std::fs::read_to_string(path).unwrap_or_default();
    let ticks = |path, fields: &[usize]| {
        let numbers = Vec::from_iter(text(path).split_whitespace().map(|it| it.parse().unwrap_or(0.0)));
        fields.iter().filter_map(|&at| numbers.get(at)).sum::<f64>() / 100.0
    };
    let named = |path, name| {
        let text = text(path);
        let mut fields = text.lines().zip(text.lines().skip(1)).flat_map(|(a, b)| a.split(' ').zip(b.split(' ')));
        fields.find(|it| it.0 == name).and_then(|it| it.1.parse().ok()).unwrap_or(0.0)
    };
    [
        ticks("/proc/self/stat", &[13, 14]),
        ticks("/proc/stat", &[1, 2, 3, 6, 7]),
        ticks("/proc/stat", &[8]),
        named("/proc/net/snmp", "OutSegs") / 1e3,
        named("/proc/net/snmp", "RetransSegs") / 1e3,
        named("/proc/net/netstat", "OutOctets") / 1e9,
    ]
}

impl Host {
    fn start(rank: usize, peers: &str) -> Result<Self> {
        let parse = |peer: &str| peer.rsplit_once(':').and_then(|(host, port)| Some((host.into(), port.parse().ok()?)));
        let peers: Vec<(String, u16)> = peers.split(',').map(parse).collect::<Option<_>>().ok_or("a bad address")?;
        let (secure, plain) = (listen(("0.0.0.0", peers[rank].1))?, listen(("0.0.0.0", peers[rank].1 + 1))?);
        plain.set_nonblocking(true)?;
        let endpoint = Endpoint::new(&Secret::from_bytes(b"benchmark"));
        let plain = TcpListener::from_std(plain)?;
        let (admit, accepted) = mpsc::unbounded_channel::<Stream>();
        let (server, admit_secure) = (endpoint.clone(), admit.clone());
        tokio::spawn(async move { server.serve(secure, move |stream| drop(admit_secure.send(stream))).await });
        tokio::spawn(async move {
            while let Ok((stream, _)) = plain.accept().await {
                drop((stream.set_nodelay(true), admit.send(Box::new(stream))));
            }
        });
        Ok(Self { rank, peers, endpoint, accepted })
    }

    /// Makes the links of the grid, in the order of the peers' ranks.
    async fn connect(&mut self, grid: Grid, is_tls: bool) -> io::Result<Vec<Stream>> {
        let (peers, mut dialled, mut links) = (grid.peers(self.rank), JoinSet::new(), Vec::new());
        for &peer in peers.iter().filter(|&&peer| peer > self.rank) {
            let (endpoint, address, rank) = (self.endpoint.clone(), self.peers[peer].clone(), self.rank as u64);
            dialled.spawn(async move {
                loop {
                    match dial(&endpoint, &address, is_tls, rank).await {
                        Ok(stream) => return (peer as u64, stream),
                        Err(_) => tokio::time::sleep(Duration::from_millis(200)).await,
                    }
                }
            });
        }
        while links.len() + dialled.len() < peers.len() {
            let mut stream = self.accepted.recv().await.expect("the listeners run");
            links.push((stream.read_u64().await?, stream));
        }
        links.extend(dialled.join_all().await);
        links.sort_by_key(|&(peer, _)| peer);
        Ok(links.into_iter().map(|(_, stream)| stream).collect())
    }

    async fn team(&mut self, routing: Routing, is_tls: bool, send_budget: usize) -> io::Result<Team> {
        let grid = Grid::new(self.peers.len(), routing);
        let setup = Setup {
            rank: self.rank,
            grid,
            threads: THREADS,
            send_budget,
            link_timeout: Duration::from_secs(60),
            spans_hosts: true,
            dialler: None,
            link_readers: None,
            scheduler: Arc::new(Threads),
            pool: thresh_pool::Pool::unlimited(),
            gauges: Arc::default(),
        };
        let links = self.connect(grid, is_tls).await?;
        links.iter().for_each(|link| thresh_transport::SendBuffer::of(link).share_among(links.len()));
        Ok(Team::new(setup, links))
    }
}

async fn dial(endpoint: &Endpoint, (host, port): &(String, u16), is_tls: bool, rank: u64) -> io::Result<Stream> {
    let mut stream: Stream = if is_tls {
        endpoint.dial(&format!("{host}:{port}")).await?
    } else {
        let stream = TcpStream::connect((&host[..], port + 1)).await?;
        stream.set_nodelay(true)?;
        Box::new(stream)
    };
    stream.write_u64(rank).await?;
    stream.flush().await?;
    Ok(stream)
}

async fn bare(links: Vec<Stream>, frame_bytes: usize, frames: usize, at_once: usize) -> io::Result<()> {
    let (mut tasks, turns, frame) = (JoinSet::new(), Arc::new(Semaphore::new(at_once)), Arc::new(vec![7; frame_bytes]));
    let (readers, writers): (Vec<_>, Vec<_>) = links.into_iter().map(tokio::io::split).unzip();
    for mut reader in readers {
        tasks.spawn(async move {
            let mut frame = vec![0; frame_bytes];
            for _ in 0..frames {
                reader.read_exact(&mut frame).await?;
            }
            Ok(())
        });
    }
    for mut writer in writers {
        let (turn, frame) = (turns.clone().acquire_owned().await, frame.clone());
        tasks.spawn(async move {
            for _ in 0..frames {
                writer.write_all(&frame).await?;
                writer.flush().await?;
            }
            drop(turn);
            Ok(())
        });
    }
    tasks.join_all().await.into_iter().collect()
}

#[derive(Default)]
struct ByteCount(AtomicU64);

impl Sink for ByteCount {
    fn accept(&self, _: usize, _: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.fetch_add(bytes.len() as u64, Relaxed);
        Ok(())
    }
}

fn exchange(team: &Team, message_bytes: usize, messages: usize) -> Result<()> {
    let (received, message, others) = (Arc::new(ByteCount::default()), vec![7; message_bytes], team.size() - 1);
    team.exchange_into(received.clone(), |post| {
        let send = |_: &mut (), task| post.send((team.rank() + 1 + task % others) % team.size(), 0, &message);
        team.for_each(messages * others, || (), send)
    })?;
    assert_eq!(received.0.load(Relaxed), (message_bytes * messages * others) as u64);
    Ok(())
}
