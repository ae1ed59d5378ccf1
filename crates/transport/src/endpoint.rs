//! Opens and accepts authenticated connections.
//!
//! Anyone can reach the port, so the resources that a connection takes before it is authenticated must be bounded. The
//! `socket` module bounds the bytes of one handshake, and this module bounds the number of handshakes.
//!
//! Handshakes have no time-out, because honest peers on an overloaded machine would miss it. Instead the oldest
//! handshake is dropped when there are too many. If that was an honest peer's, the peer dials again.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use rustls::ServerConfig;
use rustls::pki_types::ServerName;
use rustls::server::Acceptor;
use socket2::{Domain, Type};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, TlsStream};

use crate::names::Names;
use crate::shared::try_sharing;
use crate::socket::Socket;
use crate::stream::Stream;
use crate::tags::Tags;
use crate::{Secret, tls};

/// The most handshakes under way at once. All nodes of a job may dial at the same time, and this is twice the number of
/// nodes in the largest job.
const HANDSHAKES_MAX: u64 = 2048;
const DIAL_ATTEMPTS: usize = 3;
/// In TLS 1.3 the client finishes its handshake before the server has checked the client's key. The server sends this
/// byte once it has accepted the key, and the client waits for it, so that a refusal is reported by `dial`.
const WELCOME: u8 = 1;
/// A client that would like to share memory lists this after its tags.
const SHARING: &[u8] = b"memory";
/// The most encrypted bytes that a stream buffers for one system call. This is also the most that it holds while its
/// peer is slow to read. It fills two of the largest packets.
const WRITE_BYTES_MAX: usize = 116 << 10;
/// The length of the queue of connections that wait to be accepted. The kernel lowers it to its own limit.
const BACKLOG: i32 = 65_535;
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(2);

/// Opens and accepts connections between processes that hold the same secret. It is cheap to clone.
#[derive(Clone)]
pub struct Endpoint {
    connector: TlsConnector,
    server: Arc<ServerConfig>,
    tags: Arc<Tags>,
    names: Arc<Names>,
    sent: Arc<AtomicU64>,
    ring_bytes: Option<usize>,
}

impl Endpoint {
    /// An endpoint that admits exactly those who hold `secret`.
    pub fn new(secret: &Secret) -> Self {
        let tags = Arc::new(Tags::new(secret));
        let (client, server) =
            tls::configure(secret, tags.clone()).expect("any seed is an Ed25519 key, and ring has TLS 1.3");
        let (connector, names) = (Arc::new(client).into(), Arc::new(Names::of_system()));
        Self { connector, server: server.into(), tags, names, sent: Arc::default(), ring_bytes: None }
    }

    /// Given a size, it writes into a ring of that size in place of the socket, wherever the other end does so too and is on the
    /// same host. It must then dial only processes of the same build.
    pub fn sharing_memory(self, ring_bytes: Option<usize>) -> Self {
        Self { ring_bytes, ..self }
    }

    fn socket(&self, tcp: TcpStream) -> io::Result<Socket> {
        Socket::new(tcp, self.sent.clone())
    }

    /// The bytes that this endpoint and its clones have sent over all their connections, with those that TLS adds
    /// and those that have passed through memory.
    pub fn sent_bytes(&self) -> u64 {
        self.sent.load(Relaxed)
    }

    /// Looks these up in the background, so that they can be dialled even if the name servers fail later.
    pub fn look_up(&self, addresses: &[String]) {
        let names = addresses.iter().filter(|it| it.parse::<SocketAddr>().is_err());
        names.for_each(|name| drop(self.names.look_up(name)));
    }

    /// Connects to `host:port`, with no time-out.
    ///
    /// `ConnectionRefused` means that nobody listens there, and `PermissionDenied` that a stranger does.
    pub async fn dial(&self, address: &str) -> io::Result<Stream> {
        let mut attempts = 1;
        loop {
            match self.dial_once(address).await {
                Err(error) if was_dropped(&error) && attempts < DIAL_ATTEMPTS => attempts += 1,
                Err(error) if error.kind() == ErrorKind::InvalidData => {
                    let message = format!("{address} does not hold this job's secret; check the secret file ({error})");
                    return Err(io::Error::new(ErrorKind::PermissionDenied, message));
                }
                outcome => return outcome,
            }
        }
    }

    async fn dial_once(&self, address: &str) -> io::Result<Stream> {
        let socket = self.socket(TcpStream::connect(&*self.names.resolve(address).await?).await?)?;
        let unused_name = ServerName::try_from("thresh").expect("a valid host name");
        let mut tags = self.tags.for_new_connection();
        tags.extend(self.ring_bytes.map(|_| SHARING.into()));
        let mut stream = self.connector.with_alpn(tags).connect(unused_name, socket).await?;
        let (socket, session) = stream.get_mut();
        socket.trust();
        session.set_buffer_limit(Some(WRITE_BYTES_MAX));
        stream.read_u8().await?;
        self.finish(TlsStream::Client(stream), self.ring_bytes.is_some()).await
    }

    async fn finish(&self, stream: TlsStream<Socket>, may_share: bool) -> io::Result<Stream> {
        if may_share { Box::pin(try_sharing(stream, self.ring_bytes)).await } else { Ok(Box::new(stream)) }
    }

    /// Accepts connections until the future is dropped, and passes each authenticated one to `on_stream`, which must
    /// not block. It can fail only at the start, if the listener cannot be registered with the runtime.
    pub async fn serve(&self, listener: std::net::TcpListener, on_stream: impl Fn(Stream)) -> io::Result<Infallible> {
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener)?;
        let mut pending = PendingHandshakes::new();
        loop {
            tokio::select! {
                biased;
                Some(stream) = pending.next_admitted() => on_stream(stream),
                accepted = listener.accept() => match accepted {
                    Ok((tcp, _)) => pending.enter(admit(self.clone(), tcp)),
                    Err(error) => {
                        // The likely cause is a lack of file descriptors, which unauthenticated peers may be holding.
                        tracing::debug!(%error, "cannot accept a connection");
                        pending.drop_oldest();
                        tokio::time::sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
                    }
                },
            }
        }
    }
}

fn was_dropped(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe)
}

async fn admit(endpoint: Endpoint, tcp: TcpStream) -> io::Result<Stream> {
    // TLS state is allocated only once the peer has sent something, so idle connections cost little.
    tcp.readable().await?;
    let (mut stream, may_share) = Box::pin(shake_hands(&endpoint, tcp)).await?;
    let (socket, session) = stream.get_mut();
    socket.trust();
    session.set_buffer_limit(Some(WRITE_BYTES_MAX));
    stream.write_u8(WELCOME).await?;
    stream.flush().await?;
    endpoint.finish(TlsStream::Server(stream), may_share).await
}

/// Also gives whether the client would like to share memory.
async fn shake_hands(
    endpoint: &Endpoint,
    tcp: TcpStream,
) -> io::Result<(tokio_rustls::server::TlsStream<Socket>, bool)> {
    let begun = LazyConfigAcceptor::new(Acceptor::default(), endpoint.socket(tcp)?).await?;
    let tag = endpoint.tags.number_in(&begun.client_hello());
    let may_share = begun.client_hello().alpn().is_some_and(|mut tags| tags.any(|tag| tag == SHARING));
    let stream = begun.into_stream(endpoint.server.clone()).await?;
    tag.into_iter().for_each(|it| endpoint.tags.forget(it));
    Ok((stream, may_share))
}

/// The TLS handshakes that have begun and not yet ended, in their order of arrival.
struct PendingHandshakes {
    handshakes: JoinSet<(u64, io::Result<Stream>)>,
    by_arrival: BTreeMap<u64, AbortHandle>,
    arrivals: u64,
    capacity: usize,
}

impl PendingHandshakes {
    fn new() -> Self {
        // Unauthenticated peers may take at most half of the file descriptors, so that the job can go on working.
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let capacity = HANDSHAKES_MAX.min(descriptors / 2) as usize;
        Self { handshakes: JoinSet::new(), by_arrival: BTreeMap::new(), arrivals: 0, capacity }
    }

    fn enter(&mut self, handshake: impl Future<Output = io::Result<Stream>> + Send + 'static) {
        if self.by_arrival.len() >= self.capacity {
            self.drop_oldest();
        }
        let arrival = self.arrivals;
        self.arrivals += 1;
        self.by_arrival.insert(arrival, self.handshakes.spawn(async move { (arrival, handshake.await) }));
    }

    fn drop_oldest(&mut self) {
        if let Some((_, handshake)) = self.by_arrival.pop_first() {
            handshake.abort();
        }
    }

    /// Waits for the next handshake to succeed, and returns `None` if none is under way. It is safe to cancel.
    async fn next_admitted(&mut self) -> Option<Stream> {
        loop {
            let Ok((arrival, outcome)) = self.handshakes.join_next().await? else { continue };
            self.by_arrival.remove(&arrival);
            match outcome {
                Ok(stream) => return Some(stream),
                Err(error) => tracing::debug!(%error, "refused a connection"),
            }
        }
    }
}

/// Binds a port that a whole job can dial at once, and that a restarted node can bind again without waiting.
pub fn listen(address: impl ToSocketAddrs) -> io::Result<std::net::TcpListener> {
    let mut failure = io::Error::new(ErrorKind::InvalidInput, "the name has no address");
    for address in address.to_socket_addrs()? {
        match bind(address).and_then(|socket| socket.listen(BACKLOG).map(|()| socket)) {
            Ok(listener) => return Ok(listener.into()),
            Err(error) => failure = io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")),
        }
    }
    Err(failure)
}

fn bind(address: SocketAddr) -> io::Result<socket2::Socket> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.bind(&address.into())?;
    Ok(socket)
}

/// Reserves a loopback port, so that the kernel gives it to no other program while a node that listens on it is being
/// restarted.
///
/// The socket is bound but does not listen, so connections are still refused while the node is down.
pub struct PortReservation(socket2::Socket);

impl PortReservation {
    /// Reserves any free port.
    pub fn new() -> io::Result<Self> {
        bind((Ipv4Addr::LOCALHOST, 0).into()).map(Self)
    }

    /// Returns the reserved address as `host:port`.
    pub fn address(&self) -> io::Result<String> {
        Ok(self.0.local_addr()?.as_socket().expect("it is an IP socket").to_string())
    }
}
