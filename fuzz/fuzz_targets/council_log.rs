//! A damaged log counts as none, and the council that finds it still comes to lead. With a forged checksum, a log or
//! a message gets past that check, and must be decoded without a crash.
#![no_main]

use std::io;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use thresh_cluster::{Command, JobState};
use thresh_council::{BoxFuture, Config, Council, Peers, RaftCouncil, Rank, Slate};
use thresh_fuzz::hurried_runtime;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const JOB: u64 = 1;

static REAL_LOG: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let world = Arc::new(World::default());
    hurried_runtime().block_on(async { lead(&start(&world, 1)).await });
    world.load().unwrap().unwrap()
});

/// A disk, and no other node.
#[derive(Default)]
struct World(Mutex<Option<Vec<u8>>>);

impl Slate for World {
    fn load(&self) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.lock().unwrap().clone())
    }

    fn store(&self, blob: Vec<u8>) -> BoxFuture<io::Result<()>> {
        *self.0.lock().unwrap() = Some(blob);
        Box::pin(async { Ok(()) })
    }
}

impl Peers for World {
    fn call(&self, _: Rank, _: Vec<u8>) -> BoxFuture<io::Result<Vec<u8>>> {
        Box::pin(async { Err(io::ErrorKind::ConnectionRefused.into()) })
    }
}

fn start(world: &Arc<World>, nodes: u32) -> RaftCouncil<JobState> {
    let config = Config { rank: 0, incarnation: 1, nodes, seeds: (0..nodes).collect(), job: JOB };
    RaftCouncil::start(config, world.clone(), world.clone())
}

async fn lead(council: &RaftCouncil<JobState>) {
    let mut standing = council.watch();
    let elected = standing.wait_for(|standing| standing.leading.is_some());
    drop(tokio::time::timeout(Duration::from_secs(60), elected).await.expect("a lone node leads"));
    council.propose(Command::Found(JOB)).await.unwrap();
}

fn forge(body: &[u8]) -> Vec<u8> {
    [body, &xxh3_64_with_seed(body, JOB).to_le_bytes()].concat()
}

libfuzzer_sys::fuzz_target!(|input: (Vec<(u16, u8)>, u16, &[u8])| {
    let (flips, cut, made_up) = input;
    let mut log = REAL_LOG.clone();
    flips.iter().for_each(|&(place, flip)| log[usize::from(place) % REAL_LOG.len()] ^= flip);
    let world = |log: Vec<u8>| Arc::new(World(Mutex::new(Some(log))));
    hurried_runtime().block_on(async {
        lead(&start(&world(log[..log.len().min(cut.into())].to_vec()), 1)).await;
        // Raft trusts its own log, so forged ones are only read and reported: with two nodes gone, no seat is revived.
        for forged in [&log[..log.len() - 8], made_up].map(forge) {
            let council = start(&world(forged), 3);
            for message in [&[1, 0], made_up].map(forge) {
                let _ = tokio::time::timeout(Duration::ZERO, council.handle(message)).await;
            }
        }
    });
});
