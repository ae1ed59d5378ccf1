//! Measures what the transport costs on loopback, both ends together: CPU per byte and per handshake, and memory per
//! idle connection. Run it with `cargo run --release -p thresh-transport --example cost`.

use std::io;

use rustix::time::{ClockId, clock_gettime};
use thresh_transport::{Endpoint, Secret, Stream, listen, read_frame, write_frame};
use tokio::net::{TcpListener, TcpStream};

const CONNECTIONS: usize = 400;
const FRAME_BYTES: usize = 256 << 10;

#[tokio::main(flavor = "current_thread")]
async fn main() -> io::Result<()> {
    let endpoint = Endpoint::new(&Secret::from_bytes(b"benchmark"));
    let listener = listen("127.0.0.1:0")?;
    let address = listener.local_addr()?.to_string();
    let (admit, mut admitted) = tokio::sync::mpsc::unbounded_channel();
    let server = endpoint.clone();
    tokio::spawn(async move { server.serve(listener, move |stream| drop(admit.send(stream))).await });

    let (start, resident) = (cpu_seconds(), resident_kib()?);
    let mut pairs = Vec::new();
    for _ in 0..CONNECTIONS {
        pairs.push((endpoint.dial(&address).await?, admitted.recv().await.expect("the server runs")));
    }
    println!("handshake: {:.0} us", (cpu_seconds() - start) * 1e6 / CONNECTIONS as f64);
    for pair in &mut pairs {
        pump(pair, FRAME_BYTES, 2).await?;
    }
    println!("idle after use: {} KiB per end", (resident_kib()? - resident) / (2 * CONNECTIONS));

    let mut plain = plain_pair().await?;
    for frame_bytes in [FRAME_BYTES, 16 << 10] {
        for (name, pair) in [("TCP", &mut plain), ("TLS", &mut pairs[0])] {
            let start = cpu_seconds();
            pump(pair, frame_bytes, 2_000_000_000 / frame_bytes).await?;
            println!("{name}, frames of {} KiB: {:.2} CPU-s/GB", frame_bytes >> 10, (cpu_seconds() - start) / 2.0);
        }
    }
    Ok(())
}

async fn plain_pair() -> io::Result<(Stream, Stream)> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let near = TcpStream::connect(listener.local_addr()?).await?;
    near.set_nodelay(true)?;
    Ok((Box::new(near), Box::new(listener.accept().await?.0)))
}

async fn pump((near, far): &mut (Stream, Stream), frame_bytes: usize, frames: usize) -> io::Result<()> {
    let (sent, mut received) = (vec![7; frame_bytes], Vec::new());
    let parts = [&sent[..]];
    for _ in 0..frames {
        tokio::try_join!(write_frame(near, &parts), read_frame(far, frame_bytes, &mut received))?;
    }
    assert!(sent == received);
    Ok(())
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}

fn resident_kib() -> io::Result<usize> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let field = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next()?.parse().ok());
    field.ok_or_else(|| io::Error::other("/proc/self/status has no VmRSS"))
}
