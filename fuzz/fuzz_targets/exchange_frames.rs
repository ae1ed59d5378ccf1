//! Whatever a member's links carry, its steps end or are interrupted, and deliver only what members could have sent.
#![no_main]

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use thresh_exchange::{Grid, Routing, Setup, Team, Threads};
use tokio::io::AsyncWriteExt;
use tokio::runtime::{Builder, Runtime};

const SIZE: usize = 4;
const PATIENCE: Duration = Duration::from_millis(3);

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_multi_thread().worker_threads(1).enable_time().build().unwrap());

/// The link that it comes on, its number there, its step, its kind, and its body.
type Frame<'a> = (u8, u8, u8, u8, &'a [u8]);

libfuzzer_sys::fuzz_target!(|input: (bool, u8, Vec<Frame>, &[u8])| {
    let (relays, rank, frames, tail) = input;
    let (grid, rank) = (Grid::new(SIZE, if relays { Routing::TwoHop } else { Routing::Direct }), rank as usize % SIZE);
    let _within = RUNTIME.enter();
    let (near, mut far): (Vec<_>, Vec<_>) = grid.peers(rank).iter().map(|_| tokio::io::duplex(1 << 20)).unzip();
    let links = far.len();
    RUNTIME.block_on(async {
        for (link, number, step, kind, body) in frames {
            let header = [9 + body.len() as u32, u32::from(number % 8), u32::from(step % 4)].map(u32::to_le_bytes);
            far[link as usize % links].write_all(&[header.as_flattened(), &[kind % 5], body].concat()).await.unwrap();
        }
        far[0].write_all(tail).await.unwrap();
    });
    let (scheduler, gauges) = (Arc::new(Threads), Arc::default());
    let team = Team::new(
        Setup {
            rank,
            grid,
            threads: 1,
            send_budget: 4096,
            link_timeout: PATIENCE,
            spans_hosts: false,
            dialler: None,
            link_readers: None,
            scheduler,
            pool: thresh_pool::Pool::unlimited(),
            gauges,
        },
        near,
    );
    // Links that wait for a later step no longer watch for silence.
    let interrupter = team.interrupter();
    team.spawn(async move {
        tokio::time::sleep(10 * PATIENCE).await;
        interrupter.interrupt(thresh_exchange::Interrupted::Dissolved);
    });
    for _ in 0..2 {
        let Ok(messages) = team.exchange(|post| post.send(0, 0, b"x")) else { return };
        assert!(messages.iter().all(|message| message.from < SIZE));
        let Ok(_) = team.all_gather(String::new()) else { return };
    }
});
