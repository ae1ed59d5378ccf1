//! Times the packing of files, one after another: `cargo run --release --example pack -- THREADS FILE...`

use std::time::Instant;

use parking_lot::Mutex;
use thresh_reads::{InputError, Summary, for_each_batch};

const BATCH_BYTES: u64 = 8 << 20;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let threads = arguments.next().ok_or("usage: pack THREADS FILE...")?.parse()?;
    let (start, totals) = (Instant::now(), Mutex::new((Summary::default(), 0)));
    for path in arguments {
        for_each_batch(path, BATCH_BYTES, threads, |_, batch| {
            let (summary, mut totals) = (batch.summary(), totals.lock());
            totals.0.merge(&summary);
            totals.1 ^= batch.digest();
            Ok::<_, InputError>(())
        })
        .map_err(|error| error.to_string())?;
    }
    let ((summary, digest), seconds) = (totals.into_inner(), start.elapsed().as_secs_f64());
    let (reads, bases, kmers) = (summary.reads, summary.bases, summary.kmers(31));
    println!("{reads} reads, {bases} bases, {kmers} 31-mers, digest {digest:016x}, {seconds:.3} s");
    Ok(())
}
