//! Dialling and accepting.
//!
//! Anyone can reach the port, so whatever a connection costs before it has proved itself is bounded: in bytes by its
//! socket, and in number here. There is no time-out, which an overloaded machine would make honest peers miss.
//! Instead the oldest handshake gives way when there are too many, and an honest peer that it happens to dials again.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use rustls::pki_types::ServerName;
use socket2::{Domain, Type};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::socket::Socket;
use crate::{Secret, tls};

/// Twice the nodes of the largest job, which may all dial at once.
const HANDSHAKES_MAX: u64 = 2048;
const DIAL_ATTEMPTS: usize = 3;
/// A TLS 1.3 client is done before the server has judged it. It waits for this byte, so that it knows that it is in.
const WELCOME: u8 = 1;
/// How much ciphertext a stream gathers for one system call, and so holds while its peer is slow.
const WRITE_BYTES_MAX: usize = 128 << 10;
/// The kernel lowers this to its own limit.
const BACKLOG: i32 = 65_535;
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(2);

/// A two-way stream of bytes.
pub trait Duplex: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Duplex for T {}

/// A connection to another holder of the secret. What is written may wait until it is flushed.
pub type Stream = Box<dyn Duplex>;

/// Makes connections between holders of one secret. Cheap to clone.
#[derive(Clone)]
pub struct Endpoint {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Endpoint {
    /// An endpoint that admits exactly those who hold `secret`.
    pub fn new(secret: &Secret) -> Self {
        let (client, server) = tls::configure(secret).expect("any seed is an Ed25519 key, and ring has TLS 1.3");
        Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() }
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
        let socket = Socket::new(TcpStream::connect(address).await?)?;
        let unused_name = ServerName::try_from("thresh").expect("a valid host name");
        let mut stream = self.connector.connect(unused_name, socket).await?;
        let (socket, session) = stream.get_mut();
        socket.trust();
        session.set_buffer_limit(Some(WRITE_BYTES_MAX));
        stream.read_u8().await?;
        Ok(Box::new(stream))
    }

    /// Hands every caller that holds the secret to `on_stream`, which must not block, until the future is dropped.
    /// Fails only at the start, if the runtime cannot take the listener.
    pub async fn serve(&self, listener: std::net::TcpListener, on_stream: impl Fn(Stream)) -> io::Result<Infallible> {
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener)?;
        let mut pending = PendingHandshakes::new();
        loop {
            tokio::select! {
                biased;
                Some(stream) = pending.next_admitted() => on_stream(stream),
                accepted = listener.accept() => match accepted {
                    Ok((tcp, _)) => pending.enter(admit(self.acceptor.clone(), tcp)),
                    Err(error) => {
                        // Most likely we are out of descriptors, and a stranger may be holding them.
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

async fn admit(acceptor: TlsAcceptor, tcp: TcpStream) -> io::Result<Stream> {
    // A silent caller gets no TLS state at all.
    tcp.readable().await?;
    let mut stream = Box::pin(acceptor.accept(Socket::new(tcp)?)).await?;
    let (socket, session) = stream.get_mut();
    socket.trust();
    session.set_buffer_limit(Some(WRITE_BYTES_MAX));
    stream.write_u8(WELCOME).await?;
    stream.flush().await?;
    Ok(Box::new(stream))
}

/// The handshakes under way.
struct PendingHandshakes {
    handshakes: JoinSet<(u64, io::Result<Stream>)>,
    by_arrival: BTreeMap<u64, AbortHandle>,
    arrivals: u64,
    capacity: usize,
}

impl PendingHandshakes {
    fn new() -> Self {
        // Strangers must leave the job descriptors for its own work.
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

    /// `None` if the pending is empty. Safe to cancel.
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
    socket.bind(&address.into())?;
    Ok(socket)
}

/// A loopback port that the kernel hands out to nobody else, even between one [`listen`] on it and the next.
///
/// It is bound but does not listen, so a dial is still refused while there is no listener.
pub struct PortReservation(socket2::Socket);

impl PortReservation {
    /// Takes any free port.
    pub fn new() -> io::Result<Self> {
        bind((Ipv4Addr::LOCALHOST, 0).into()).map(Self)
    }

    /// As `host:port`.
    pub fn address(&self) -> io::Result<String> {
        Ok(self.0.local_addr()?.as_socket().expect("it is an IP socket").to_string())
    }
}
