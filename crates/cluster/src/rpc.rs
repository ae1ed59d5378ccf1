//! Remote procedure calls between nodes, and from clients to nodes.
//!
//! After a connection's [`Greeting`], each frame holds the number of a call and its request or response. Many calls share
//! one connection, and their responses may come in any order.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use thresh_transport::{Stream, read_frame, write_frame};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use crate::config::JobSpec;
use crate::greeting::{Greeting, Stranger};
use crate::platform::Network;
use crate::protocol::encoding::{ResponseEncoder, encode};
use crate::protocol::{Request, Response};

/// No message may be larger. A batch that holds the longest known chromosome as one read still fits.
const LARGEST_MESSAGE: usize = 1 << 30;
/// A server reads no more from a connection while it is working on this many bytes of its requests. Each request counts
/// as at least `LEAST_REQUEST_BYTES`, which bounds their number too.
const SERVED_BYTES: usize = 8 << 20;
const LEAST_REQUEST_BYTES: usize = 32 << 10;
/// A connection that has owed an answer for this long, and given none, is replaced when it is next needed. After a
/// partition heals, a new connection works long before TCP retries on the old one. So no heartbeat and no forwarded
/// request is waited for any longer.
pub(crate) const CALL_LIMIT: Duration = Duration::from_secs(10);

/// Answers a connection's requests until it closes. Requests that have begun by then are still carried out. Their bytes are
/// added to `received` as they arrive, since one batch may take longer than the time over which speeds are measured.
pub(crate) async fn serve<F: Future<Output = Response> + Send + 'static>(
    stream: Stream,
    received: &AtomicU64,
    encoder: &Arc<ResponseEncoder>,
    answer: impl Fn(Request) -> F,
) {
    let (reader, writer) = tokio::io::split(stream);
    let mut reader = Counted(reader, received);
    let writer = Arc::new(tokio::sync::Mutex::new(writer));
    let room = Arc::new(Semaphore::new(SERVED_BYTES));
    while let Ok(((number, request), size)) = receive::<(u64, Request)>(&mut reader, LARGEST_MESSAGE).await {
        let claim = room.clone().acquire_many_owned(size.clamp(LEAST_REQUEST_BYTES, SERVED_BYTES) as u32).await;
        let (response, writer, encoder) = (answer(request), writer.clone(), encoder.clone());
        tokio::spawn(async move {
            let parts = encoder.encode(number, response.await);
            // If sending fails, so does the next read, which ends the loop.
            let _ = write_frame(&mut *writer.lock().await, &parts.each_ref().map(|part| &part[..])).await;
            drop(claim);
        });
    }
}

/// Adds up the bytes that are read.
struct Counted<'a, R>(R, &'a AtomicU64);

impl<R: AsyncRead + Unpin> AsyncRead for Counted<'_, R> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let result = Pin::new(&mut self.0).poll_read(context, buffer);
        self.1.fetch_add((buffer.filled().len() - before) as u64, Relaxed);
        result
    }
}

/// Calls nodes by their numbers. It keeps one connection to each, which it makes when that is first needed.
pub(crate) struct RpcClient {
    network: Arc<dyn Network>,
    greeting: Arc<Greeting>,
    peers: Arc<[String]>,
    connections: Mutex<BTreeMap<usize, Arc<Connection>>>,
    calls: AtomicU64,
    /// Only a [pair](Self::pair) has this: when one of its connections that used to work last fell silent for [`CALL_LIMIT`].
    doubted_before: Option<Arc<Mutex<Option<Instant>>>>,
}

struct Connection {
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
    /// When the latest response came.
    answered: Option<Instant>,
    failure: Option<io::Error>,
}

impl RpcClient {
    pub fn new(network: Arc<dyn Network>, greeting: Arc<Greeting>, peers: &[String]) -> Self {
        let (connections, calls, doubted_before) = Default::default();
        Self { network, greeting, peers: peers.into(), connections, calls, doubted_before }
    }

    /// The client with which a node calls the others of its job.
    pub fn of_node(network: Arc<dyn Network>, spec: &JobSpec) -> Self {
        Self::new(network, Arc::new(Greeting::of_node(spec)), &spec.peers)
    }

    /// A client for the same nodes that shares none of this one's connections.
    pub fn unconnected(&self) -> Self {
        Self::new(self.network.clone(), self.greeting.clone(), &self.peers)
    }

    /// Two clients for a caller that uses one connection after another. A firewall that has forgotten one has often forgotten
    /// all. So once any is replaced for its silence, so are all that have given no answer since that began.
    pub fn pair(&self) -> [Self; 2] {
        let doubted_before = Some(Arc::default());
        [(); 2].map(|()| Self { doubted_before: doubted_before.clone(), ..self.unconnected() })
    }

    /// Sends a request and waits for its response, for as long as the connection lasts.
    pub async fn call(&self, node: usize, request: &Request) -> io::Result<Response> {
        let connection = self.connection(node)?;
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
        let late = || io::Error::new(ErrorKind::TimedOut, format!("no answer within {limit:.1?}"));
        timeout(limit, self.call(node, request)).await.map_err(|_| late())?
    }

    fn connection(&self, node: usize) -> io::Result<Arc<Connection>> {
        let address = self.peers.get(node).ok_or_else(|| io::Error::other(format!("there is no node {node}")))?;
        let mut connections = self.connections.lock();
        if let Some(connection) = connections.get(&node).filter(|it| self.is_sound(it)) {
            return Ok(connection.clone());
        }
        let connection = Arc::new(Connection::open(self.network.clone(), self.greeting.clone(), address.clone()));
        connections.insert(node, connection.clone());
        Ok(connection)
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
    fn open(network: Arc<dyn Network>, greeting: Arc<Greeting>, address: String) -> Self {
        let (requests, queue) = mpsc::channel(1);
        let state = Arc::<Mutex<ConnectionState>>::default();
        let mut task = JoinSet::new();
        let shared = state.clone();
        task.spawn(async move {
            let run = async {
                Self::run(greeting.connect(&*network, &address, greeting.purpose_of_calls).await?, queue, &shared).await
            };
            let Err(error) = run.await else { return };
            let mut state = shared.lock();
            state.failure = Some(error);
            state.awaited.clear();
        });
        Self { requests, state, opened: Instant::now(), _task: task }
    }

    async fn run(stream: Stream, mut queue: mpsc::Receiver<Vec<u8>>, state: &Mutex<ConnectionState>) -> io::Result<()> {
        let (mut reader, mut writer) = tokio::io::split(stream);
        let write = async {
            while let Some(request) = queue.recv().await {
                write_frame(&mut writer, &[&request]).await?;
            }
            Ok(())
        };
        let read = async {
            loop {
                let ((number, response), _): ((u64, Response), _) = receive(&mut reader, LARGEST_MESSAGE).await?;
                let mut state = state.lock();
                (state.silent_since, state.answered) = (None, Some(Instant::now()));
                if let Some(caller) = state.awaited.remove(&number) {
                    // The caller may have stopped waiting.
                    let _ = caller.send(response);
                }
            }
        };
        tokio::select! { biased; ended = read => ended, ended = write => ended }
    }
}

fn copy(error: &io::Error) -> io::Error {
    match Stranger::of(error) {
        Some(stranger) => io::Error::new(error.kind(), stranger.clone()),
        None => io::Error::new(error.kind(), error.to_string()),
    }
}

/// Reads one message of at most `limit` bytes, and returns it with its size.
async fn receive<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin), limit: usize) -> io::Result<(T, usize)> {
    let mut frame = Vec::new();
    read_frame(stream, limit, &mut frame).await?;
    let message = postcard::from_bytes(&frame).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
    Ok((message, frame.len()))
}
