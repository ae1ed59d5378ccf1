//! The endpoint on real loopback sockets.

use std::io::ErrorKind;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use thresh_transport::{Endpoint, PortReservation, Secret, listen, read_frame, write_frame};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

fn endpoint(secret: &str) -> Endpoint {
    Endpoint::new(&Secret::from_bytes(secret.as_bytes()))
}

fn start_echo() -> String {
    let listener = listen("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let echo = |mut stream| {
        tokio::spawn(async move {
            let mut frame = Vec::new();
            while read_frame(&mut stream, usize::MAX, &mut frame).await.is_ok() {
                write_frame(&mut stream, &[&frame]).await.unwrap();
            }
        });
    };
    tokio::spawn(async move { endpoint("job").serve(listener, echo).await });
    address
}

async fn assert_echoes(address: String, length: usize) {
    let mut stream = endpoint("job").dial(&address).await.unwrap();
    let (mut sent, mut received) = (vec![0; length], Vec::new());
    fastrand::Rng::with_seed(length as u64).fill(&mut sent);
    write_frame(&mut stream, &[&sent]).await.unwrap();
    read_frame(&mut stream, length, &mut received).await.unwrap();
    assert!(sent == received);
}

#[tokio::test]
async fn members_exchange_frames_of_any_size() {
    let address = start_echo();
    for length in [0, 1, 16_380, 16_381, 65_536, 9_000_001] {
        assert_echoes(address.clone(), length).await;
    }
}

#[tokio::test]
async fn a_stranger_and_an_absent_peer_are_told_apart() {
    assert_eq!(endpoint("other").dial(&start_echo()).await.err().unwrap().kind(), ErrorKind::PermissionDenied);
    // Bound, so that no other test takes the port, but not listening.
    let absent = tokio::net::TcpSocket::new_v4().unwrap();
    absent.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let refusal = endpoint("job").dial(&absent.local_addr().unwrap().to_string()).await.err().unwrap();
    assert_eq!(refusal.kind(), ErrorKind::ConnectionRefused);
}

/// The key exchange and the signature come before the server's first words, which are hundreds of bytes.
#[tokio::test]
async fn a_stranger_is_turned_away_before_the_key_exchange() {
    let (server, listener) = (endpoint("job"), listen("127.0.0.1:0").unwrap());
    let (stranger, address) = (endpoint("other"), listener.local_addr().unwrap().to_string());
    tokio::select! {
        _ = server.serve(listener, drop) => unreachable!(),
        dialled = stranger.dial(&address) => assert_eq!(dialled.err().unwrap().kind(), ErrorKind::PermissionDenied),
    }
    assert!(server.sent_bytes() < 16, "the server sent {} bytes, which is more than an alert", server.sent_bytes());
}

#[tokio::test]
async fn a_hello_that_is_replayed_gets_one_key_exchange_at_most() {
    let eavesdropper = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let overheard = eavesdropper.local_addr().unwrap().to_string();
    tokio::spawn(async move { endpoint("job").dial(&overheard).await.is_ok() });
    let (mut member, mut hello) = (eavesdropper.accept().await.unwrap().0, vec![0; 5]);
    member.read_exact(&mut hello).await.unwrap();
    hello.resize(5 + usize::from(u16::from_be_bytes([hello[3], hello[4]])), 0);
    member.read_exact(&mut hello[5..]).await.unwrap();

    let (address, [alert, handshake]) = (start_echo(), [21, 22]);
    for answer in [handshake, alert, alert] {
        let mut replay = TcpStream::connect(&address).await.unwrap();
        replay.write_all(&hello).await.unwrap();
        assert_eq!(replay.read_u8().await.unwrap(), answer);
    }
    assert_echoes(address, 10).await;
}

#[tokio::test]
async fn a_reserved_port_outlasts_its_listeners_and_refuses_dials_between_them() {
    let port = PortReservation::new().unwrap();
    let address = port.address().unwrap();
    for _ in 0..2 {
        drop(listen(&address).unwrap());
        assert_eq!(TcpStream::connect(&address).await.unwrap_err().kind(), ErrorKind::ConnectionRefused);
        let taken = tokio::net::TcpSocket::new_v4().unwrap().bind(address.parse().unwrap());
        assert_eq!(taken.unwrap_err().kind(), ErrorKind::AddrInUse);
    }
}

/// Returns once the server has hung up.
async fn await_hang_up(mut stream: TcpStream) {
    let _reset = stream.read_to_end(&mut Vec::new()).await;
}

#[tokio::test]
async fn garbage_and_endless_handshakes_are_hung_up_on() {
    let address = start_echo();
    let mut random = fastrand::Rng::with_seed(1);
    let huge_hello = [22, 3, 1, 0x40, 0, 1, 0, 0xff, 0];
    for prefix in (0..=huge_hello.len()).map(|length| &huge_hello[..length]) {
        let mut garbage = vec![0; 8192];
        random.fill(&mut garbage);
        let mut stream = TcpStream::connect(&address).await.unwrap();
        let _reset = stream.write_all(&[prefix, &garbage].concat()).await;
        await_hang_up(stream).await;
    }
    assert_echoes(address, 10).await;
}

#[tokio::test]
async fn a_thousand_members_get_in_past_thousands_of_idle_strangers() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum.or(Some(10_240)), ..limit }).unwrap();
    let address = start_echo();
    let mut idle = Vec::new();
    for _ in 0..3000 {
        idle.push(TcpStream::connect(&address).await.unwrap());
    }
    (0..1000).map(|length| assert_echoes(address.clone(), length)).collect::<JoinSet<_>>().join_all().await;
    await_hang_up(idle.swap_remove(0)).await;
}
