//! Remote procedure calls between nodes, and from clients to nodes.
//!
//! After a connection's [`Greeting`], each frame holds the number of a call and its request or response. Many calls share
//! one connection, and their responses may come in any order.
//!
//! A server sends *signs of progress* while a request trickles in, and while a long one is worked on. So a caller can tell
//! a thin link or a slow disk from a node that is dead or hung, or that its large packets do not reach.
//!
//! A connection may stall while a new one would work, as when a firewall has lost its state. So a node's call is [made again](stalls)
//! on a new one, well before any limit of its caller.

mod persistent;
mod stalls;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use thresh_transport::{Stream, TcpWatch, forgo_read_ahead, read_frame, write_frame};
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf, WriteHalf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

use crate::addresses::Addresses;
use crate::config::Config;
use crate::greeting::{Greeting, Stranger};
use crate::platform::Network;
use crate::protocol::encoding::{ResponseEncoder, encode};
use crate::protocol::{Purpose, Request, Response};

/// No message may be larger. A batch that holds the longest known chromosome as one read still fits.
const LARGEST_MESSAGE: usize = 1 << 30;
/// A server reads no more from a connection while it is working on this many bytes of its requests. Each request counts
/// as at least `LEAST_REQUEST_BYTES`, which bounds their number too.
const SERVED_BYTES: usize = 8 << 20;
const LEAST_REQUEST_BYTES: usize = 32 << 10;
/// The size of a [`ClientsRoom`].
const MEMORY_PER_CLIENTS_BYTE: usize = 32;
const LEAST_CLIENTS_BYTES: usize = 3 << 20;
/// A client's request of up to this size needs none of that room.
const SMALL_REQUEST_BYTES: usize = 4 << 10;
/// A client that takes longer than this to send a request gives its room up meanwhile, so that a stopped one holds up no others.
const LONGEST_TURN: Duration = Duration::from_secs(2);
/// A connection that has owed an answer for this long, and given none, is replaced when it is next needed. After a
/// partition heals, a new connection works long before TCP retries on the old one. So no heartbeat is waited for any
/// longer, nor a forwarded request that shows no progress.
pub(crate) const CALL_LIMIT: Duration = Duration::from_secs(10);
/// A sign of progress is a response with this number, which no call has.
const SIGN: u64 = u64::MAX;
const SIGN_INTERVAL: Duration = Duration::from_millis(250);

/// Answers a connection's requests until it closes. Requests that have begun by then are still carried out. Their bytes are
/// added to `received` as they arrive, since one batch may take longer than the time over which speeds are measured. A client's
/// large requests also wait for the room that is `shared`.
pub(crate) async fn serve<F: Future<Output = Response> + Send + 'static>(
    mut stream: Stream,
    received: &AtomicU64,
    encoder: &Arc<ResponseEncoder>,
    shared: Option<&ClientsRoom>,
    answer: impl Fn(Request, Caller) -> F,
) {
    if shared.is_some() {
        forgo_read_ahead(&mut stream);
    }
    let (reader, writer) = tokio::io::split(stream);
    let mut reader = Watched(reader, |bytes| _ = received.fetch_add(bytes as u64, Relaxed));
    let caller = Caller(Arc::new(tokio::sync::Mutex::new(writer)));
    let room = Arc::new(Semaphore::new(SERVED_BYTES));
    while let Ok((((number, request), size), turn)) = receive_in_turn(&mut reader, &caller, shared).await {
        let claim = room.clone().acquire_many_owned(size.clamp(LEAST_REQUEST_BYTES, SERVED_BYTES) as u32).await;
        let (response, writer, encoder) = (answer(request, caller.clone()), caller.0.clone(), encoder.clone());
        tokio::spawn(async move {
            let parts = encoder.encode(number, response.await);
            drop(turn);
            // If sending fails, so does the next read, which ends the loop.
            let _ = write_frame(&mut *writer.lock().await, &parts.each_ref().map(|part| &part[..])).await;
            drop(claim);
        });
    }
}

/// Bounds the large requests of all clients of a node together, since there may be any number of those. Nodes have no part in it:
/// a client's batch waits for its copy on another node, so two full nodes would wait for each other.
pub(crate) struct ClientsRoom {
    bytes: usize,
    free: Arc<Semaphore>,
}

impl ClientsRoom {
    pub fn of(config: &Config) -> Self {
        let bytes = (config.memory as usize / MEMORY_PER_CLIENTS_BYTE).clamp(LEAST_CLIENTS_BYTES, LARGEST_MESSAGE);
        Self { bytes, free: Arc::new(Semaphore::new(bytes)) }
    }

    async fn claim(&self, bytes: usize, caller: &Caller) -> Option<OwnedSemaphorePermit> {
        caller.keep_waiting(|| true, self.free.clone().acquire_many_owned(bytes.min(self.bytes) as u32)).await.ok()
    }
}

/// Reads a request, and gives it with its size. A large one is read only once there is room for it, and comes with that room.
async fn receive_in_turn(
    stream: &mut (impl AsyncRead + Unpin),
    caller: &Caller,
    room: Option<&ClientsRoom>,
) -> io::Result<(((u64, Request), usize), Option<OwnedSemaphorePermit>)> {
    let size = stream.read_u32_le().await?;
    let (header, size) = (size.to_le_bytes(), size as usize);
    let mut frame = header.chain(stream);
    let mut request = pin!(receive(&mut frame, || caller.reassure()));
    let Some(room) = room.filter(|_| size > SMALL_REQUEST_BYTES) else { return Ok((request.await?, None)) };
    let turn = room.claim(size, caller).await;
    if let Ok(request) = timeout(LONGEST_TURN, &mut request).await {
        return Ok((request?, turn));
    }
    drop(turn);
    Ok((request.await?, room.claim(size, caller).await))
}

/// The other end of a connection that is being served.
#[derive(Clone)]
pub(crate) struct Caller(Arc<tokio::sync::Mutex<WriteHalf<Stream>>>);

impl Caller {
    /// Waits for work, and tells the caller whenever that `has_advanced`.
    pub async fn keep_waiting<T>(&self, mut has_advanced: impl FnMut() -> bool, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            match timeout(SIGN_INTERVAL, &mut work).await {
                Ok(done) => return done,
                Err(_) if has_advanced() => self.reassure(),
                Err(_) => {}
            }
        }
    }

    /// Waits for the work of a [persistent call](RpcClient::call_persistently), and keeps showing that the connection is sound.
    pub async fn show_work<T>(&self, work: impl Future<Output = T>) -> T {
        self.keep_waiting(|| true, work).await
    }

    /// Sends a sign of progress, unless something else is being sent, which is as good.
    fn reassure(&self) {
        if let Ok(mut writer) = self.0.clone().try_lock_owned() {
            tokio::spawn(async move { write_frame(&mut *writer, &[&encode(&(SIGN, Response::Done))]).await });
        }
    }
}

/// Reports the number of bytes whenever some are read.
struct Watched<R, F>(R, F);

impl<R: AsyncRead + Unpin, F: FnMut(usize) + Unpin> AsyncRead for Watched<R, F> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let result = Pin::new(&mut self.0).poll_read(context, buffer);
        if buffer.filled().len() > before {
            self.1(buffer.filled().len() - before);
        }
        result
    }
}

/// Calls nodes by their numbers. It keeps one connection to each, which it makes when that is first needed.
pub(crate) struct RpcClient {
    network: Arc<dyn Network>,
    greeting: Arc<Greeting>,
    pub addresses: Arc<Addresses>,
    connections: Mutex<BTreeMap<usize, Arc<Connection>>>,
    calls: AtomicU64,
    /// Only a [pair](Self::pair) has this: when one of its connections that used to work last fell silent for [`CALL_LIMIT`].
    doubted_before: Option<Arc<Mutex<Option<Instant>>>>,
    /// Only a node's clients have this: for how long a connection that used to work may be silent before another is tried.
    patience: Option<Duration>,
}

struct Connection {
    address: String,
    /// This queue holds one request besides the one that is being written. Further callers wait for room.
    requests: mpsc::Sender<Vec<u8>>,
    state: Arc<Mutex<ConnectionState>>,
    opened: Instant,
    _task: JoinSet<()>,
}

#[derive(Default)]
struct ConnectionState {
    /// The callers that are waiting for a response, by the number of their call.
    awaited: BTreeMap<u64, oneshot::Sender<Response>>,
    /// When the first call was made that came after the latest response, if there has been one.
    silent_since: Option<Instant>,
    /// When the latest response or sign of progress came.
    answered: Option<Instant>,
    /// When the latest sign of progress came, or a piece of a response that is trickling in.
    advanced: Option<Instant>,
    /// The connection on which its calls are made again, for as long as this one stays silent.
    spare: Option<Arc<Connection>>,
    failure: Option<io::Error>,
    watch: Option<TcpWatch>,
}

impl ConnectionState {
    fn note_progress(&mut self) {
        (self.advanced, self.spare) = (Some(Instant::now()), None);
        (self.silent_since, self.answered) = (self.silent_since.and(self.advanced), self.advanced);
    }
}

impl RpcClient {
    pub fn new(network: Arc<dyn Network>, greeting: Arc<Greeting>, peers: &[String]) -> Self {
        let (addresses, (connections, calls, doubted_before, patience)) =
            (Arc::new(Addresses::new(peers)), Default::default());
        Self { network, greeting, addresses, connections, calls, doubted_before, patience }
    }

    /// The client with which a node calls the others of its job.
    pub fn of_node(network: Arc<dyn Network>, config: &Config) -> Self {
        let client = Self::new(network, Arc::new(Greeting::of_node(config)), &config.spec.peers);
        client.addresses.note(config.node, config.address());
        Self { patience: Some(stalls::patience(config.spec.peers.len())), ..client }
    }

    /// A client for the same nodes, wherever they move, that shares none of this one's connections.
    pub fn unconnected(&self) -> Self {
        let (addresses, patience) = (self.addresses.clone(), self.patience);
        Self { addresses, patience, ..Self::new(self.network.clone(), self.greeting.clone(), &[]) }
    }

    /// Opens a new connection to the address that a node has now.
    pub fn connect(&self, node: usize, purpose: Purpose) -> impl Future<Output = io::Result<Stream>> + use<> {
        let (network, greeting, list) = (self.network.clone(), self.greeting.clone(), self.addresses.list());
        async move { greeting.connect(&*network, &list, node, purpose).await }
    }

    /// Two clients for a caller that uses one connection after another. A firewall that has forgotten one has often forgotten
    /// all. So once any is replaced for its silence, so are all that have given no answer since that began.
    pub fn pair(&self) -> [Self; 2] {
        let doubted_before = Some(Arc::default());
        [(); 2].map(|()| Self { doubted_before: doubted_before.clone(), ..self.unconnected() })
    }

    /// Sends a request and waits for its response, for as long as the connection lasts.
    pub async fn call(&self, node: usize, request: &Request) -> io::Result<Response> {
        self.call_despite_stall(node, &self.connection(node)?, request).await
    }

    async fn call_on(&self, connection: &Connection, request: &Request) -> io::Result<Response> {
        let number = self.calls.fetch_add(1, Relaxed);
        let (sender, response) = oneshot::channel();
        {
            let mut state = connection.state.lock();
            state.awaited.retain(|_, sender| !sender.is_closed());
            state.silent_since.get_or_insert_with(Instant::now);
            if state.failure.is_none() {
                state.awaited.insert(number, sender);
            } else {
                drop(sender);
            }
        }
        if let Ok(room) = connection.requests.reserve().await {
            room.send(encode(&(number, request)));
        }
        response
            .await
            .map_err(|_| connection.state.lock().failure.as_ref().map_or_else(|| io::Error::other("shut down"), copy))
    }

    pub async fn call_within(&self, limit: Duration, node: usize, request: &Request) -> io::Result<Response> {
        timeout(limit, self.call(node, request)).await.map_err(|_| late(limit))?
    }

    /// The same, but the `limit` begins anew whenever the connection shows progress. It is then at least [`CALL_LIMIT`], since a
    /// thin link delivers in bursts.
    pub async fn call_unless_still(&self, limit: Duration, node: usize, request: &Request) -> io::Result<Response> {
        let (connection, mut deadline) = (self.connection(node)?, Instant::now() + limit);
        let mut call = pin!(self.call_despite_stall(node, &connection, request));
        loop {
            if let Ok(answer) = timeout_at(deadline, &mut call).await {
                return answer;
            }
            let extended = connection.state.lock().advanced.map(|it| it + limit.max(CALL_LIMIT));
            deadline = extended.filter(|&it| it > deadline).ok_or_else(|| late(limit))?;
        }
    }

    /// Whether the connection to a node has lately shown progress with a slow call.
    pub fn is_advancing(&self, node: usize) -> bool {
        let Some(connection) = self.connections.lock().get(&node).cloned() else { return false };
        let state = connection.state.lock();
        state.failure.is_none() && state.advanced.is_some_and(|it| it.elapsed() < CALL_LIMIT)
    }

    fn connection(&self, node: usize) -> io::Result<Arc<Connection>> {
        let list = self.addresses.list();
        let address = list.get(node).ok_or_else(|| io::Error::other(format!("there is no node {node}")))?;
        let mut connections = self.connections.lock();
        if let Some(connection) = connections.get(&node).filter(|it| it.address == *address && self.is_sound(it)) {
            return Ok(connection.clone());
        }
        let connection = self.open(node, address);
        connections.insert(node, connection.clone());
        Ok(connection)
    }

    fn open(&self, node: usize, address: &str) -> Arc<Connection> {
        Arc::new(Connection::open(address.to_owned(), self.connect(node, self.greeting.purpose_of_calls)))
    }

    fn is_sound(&self, connection: &Connection) -> bool {
        let state = connection.state.lock();
        let overdue = state.silent_since.filter(|since| since.elapsed() >= CALL_LIMIT);
        let is_doubted = |doubted_before: &Mutex<Option<Instant>>| {
            let mut doubted_before = doubted_before.lock();
            *doubted_before = state.answered.and(overdue).max(*doubted_before);
            doubted_before.is_some_and(|it| state.answered.unwrap_or(connection.opened) <= it)
        };
        state.failure.is_none() && !self.doubted_before.as_deref().is_some_and(is_doubted) && overdue.is_none()
    }
}

impl Connection {
    fn open(address: String, stream: impl Future<Output = io::Result<Stream>> + Send + 'static) -> Self {
        let (requests, queue) = mpsc::channel(1);
        let state = Arc::<Mutex<ConnectionState>>::default();
        let mut task = JoinSet::new();
        let shared = state.clone();
        task.spawn(async move {
            let run = async { Self::run(stream.await?, queue, &shared).await };
            let Err(error) = run.await else { return };
            let mut state = shared.lock();
            state.failure = Some(error);
            state.awaited.clear();
        });
        Self { address, requests, state, opened: Instant::now(), _task: task }
    }

    async fn run(stream: Stream, mut queue: mpsc::Receiver<Vec<u8>>, state: &Mutex<ConnectionState>) -> io::Result<()> {
        state.lock().watch = TcpWatch::of(&stream);
        let (mut reader, mut writer) = tokio::io::split(stream);
        let write = async {
            while let Some(request) = queue.recv().await {
                write_frame(&mut writer, &[&request]).await?;
            }
            Ok(())
        };
        let read = async {
            loop {
                let ((number, response), _) = receive(&mut reader, || state.lock().note_progress()).await?;
                let mut state = state.lock();
                if number == SIGN {
                    state.note_progress();
                    continue;
                }
                (state.silent_since, state.answered, state.spare) = (None, Some(Instant::now()), None);
                if let Some(caller) = state.awaited.remove(&number) {
                    // The caller may have stopped waiting.
                    let _ = caller.send(response);
                }
            }
        };
        tokio::select! { biased; ended = read => ended, ended = write => ended }
    }
}

pub(crate) fn late(limit: Duration) -> io::Error {
    io::Error::new(ErrorKind::TimedOut, format!("no answer within {limit:.1?}"))
}

fn copy(error: &io::Error) -> io::Error {
    match Stranger::of(error) {
        Some(stranger) => io::Error::new(error.kind(), stranger.clone()),
        None => io::Error::new(error.kind(), error.to_string()),
    }
}

/// Reads one message, and returns it with its size. If it trickles in, `on_progress` hears of that now and then.
async fn receive<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
    on_progress: impl Fn(),
) -> io::Result<(T, usize)> {
    let (mut frame, mut since) = (Vec::new(), None);
    let on_bytes = |_| {
        if since.get_or_insert_with(Instant::now).elapsed() >= SIGN_INTERVAL {
            since = Some(Instant::now());
            on_progress();
        }
    };
    read_frame(&mut Watched(stream, on_bytes), LARGEST_MESSAGE, &mut frame).await?;
    let message = postcard::from_bytes(&frame).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
    Ok((message, frame.len()))
}
