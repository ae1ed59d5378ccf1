//! Measures the reading of one lane by a team in one process, with nothing saved:
//! `cargo run --release -p thresh-slices --example read -- NODES THREADS FILE [MATES]`
//!
//! With 0 nodes, one reader with so many threads makes the same batches instead.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use thresh_exchange::Team;
use thresh_reads::{Batch, InputError, Lane};
use thresh_slices::{AccessPoints, Node, Task};

const BATCH_BYTES: u64 = 8 << 20;

#[derive(Default)]
struct Totals {
    reads: AtomicU64,
    digest: AtomicU64,
}

impl Totals {
    fn add(&self, batch: &Batch) {
        self.reads.fetch_add(batch.read_count(), Relaxed);
        self.digest.fetch_xor(batch.digest(), Relaxed);
    }
}

impl Node for Totals {
    fn is_missing(&self, _: usize, _: u64) -> bool {
        true
    }

    fn ensure_unmodified(&self, _: usize) -> thresh_exchange::Result<()> {
        Ok(())
    }

    fn save(&self, _: usize, _: u64, batch: Batch) -> thresh_exchange::Result<()> {
        self.add(&batch);
        Ok(())
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let (nodes, threads, files) = match &arguments[..] {
        [nodes, threads, file] => (nodes.parse()?, threads.parse()?, Lane::Single(file.as_str())),
        [nodes, threads, file, mates] => (nodes.parse()?, threads.parse()?, Lane::Paired(file.as_str(), mates)),
        _ => return Err("usage: read NODES THREADS FILE [MATES]".into()),
    };
    let (start, totals) = (Instant::now(), Totals::default());
    if nodes == 0 {
        let add = |_, batch| {
            totals.add(&batch);
            Ok::<_, InputError>(())
        };
        files.for_each_batch(BATCH_BYTES, threads, || true, add).map_err(|error| error.to_string())?;
    } else {
        let tasks =
            [Task { id: 0, files, batch_bytes: BATCH_BYTES, readers: (0..nodes).collect(), missing: 0..u64::MAX }];
        let read = |team: &Team| thresh_slices::read(team, &tasks, 4 << 30, &mut AccessPoints::default(), &totals);
        println!("{:?}", Team::run_in_memory(nodes, threads, read).swap_remove(0)?);
    }
    let (reads, digest, seconds) =
        (totals.reads.into_inner(), totals.digest.into_inner(), start.elapsed().as_secs_f64());
    let io = std::fs::read_to_string("/proc/self/io").unwrap_or_default();
    println!("{reads} reads, digest {digest:016x}, {seconds:.3} s, {}", io.lines().next().unwrap_or_default());
    Ok(())
}
