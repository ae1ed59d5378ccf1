//! Loads a job that serves 31-mers with lookups, and prints their rate and latency. `bench/run lookups` runs it.
//!
//! Usage: `lookups STATE_DIR READS solid|rare [PID]`. The keys are k-mers of the reads, either seen at least twice or
//! seen once. Half are drawn evenly from those occurrences, so repeats are hot, and half by Zipf's law. Every answer
//! must equal the first that was given for its key. The process `PID` is killed under the load.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use thresh_cluster::Client;
use thresh_dna::Kmer;
use thresh_reads::InputError;
use thresh_transport::{Endpoint, Secret};

const K: usize = 31;
const POOL: usize = 1 << 24;
const BATCH: usize = 1 << 16;
const CLIENTS: u64 = 16;
const LOAD: Duration = Duration::from_secs(3);

type Known = (Kmer<1>, u64);

#[tokio::main]
async fn main() -> Result<()> {
    thresh_cluster::declare_version(thresh_version::VERSION);
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [state, reads, kind, victim @ ..] = &args[..] else { bail!("usage: lookups STATE_DIR READS solid|rare [PID]") };
    let endpoint = Arc::new(Endpoint::new(&Secret::load(&Path::new(state).join("secret"))?));
    let peers = std::fs::read_to_string(Path::new(state).join("peers"))?;
    let peers: Vec<String> = peers.lines().take_while(|line| !line.starts_with('#')).map(str::to_owned).collect();
    let connect = || Client::new(endpoint.clone(), None, &peers, Duration::from_secs(120));

    let pool = Arc::new(pool(&connect(), reads, kind == "solid").await?);
    let began = Instant::now();
    let clients: Vec<_> = (0..CLIENTS).map(|seed| tokio::spawn(load(connect(), pool.clone(), seed))).collect();
    if let [victim] = victim {
        tokio::time::sleep(LOAD / 3).await;
        ensure!(Command::new("sh").args(["-c", "kill -9 $0", victim]).status()?.success(), "no process {victim}");
    }
    let mut latencies = Vec::new();
    for client in clients {
        latencies.extend(client.await??);
    }
    let rate = (latencies.len() * BATCH) as f64 / began.elapsed().as_secs_f64();
    latencies.sort();
    let [median, p99, longest] =
        [50, 99, 100].map(|at| latencies[(latencies.len() - 1) * at / 100].as_secs_f64() * 1e3);
    let figures = serde_json::json!({
        "batch": BATCH, "kmers_per_second": rate, "median_ms": median, "p99_ms": p99, "longest_ms": longest,
    });
    println!("{figures}");
    Ok(())
}

/// Every third k-mer of the first reads that is of the kind wanted, with its count.
async fn pool(client: &Client, reads: &str, solid: bool) -> Result<Vec<Known>> {
    ensure!(client.k().await? == K, "the job must count {K}-mers");
    let mut kmers = Vec::new();
    thresh_reads::for_each_record(reads, |_, letters| {
        let room = POOL - kmers.len();
        kmers.extend(letters.windows(K).step_by(3).filter_map(Kmer::<1>::from_letters).take(room));
        Ok::<_, InputError>(())
    })?;
    let mut pool = Vec::new();
    for counts in futures_util::future::join_all(kmers.chunks(POOL / 8).map(|kmers| in_batches(client, kmers))).await {
        pool.extend(counts?.into_iter().filter(|&(_, count)| (count > 1) == solid));
    }
    ensure!(!pool.is_empty() && pool.iter().all(|&(_, count)| count > 0), "these are not the job's reads");
    Ok(pool)
}

async fn in_batches(client: &Client, kmers: &[Kmer<1>]) -> Result<Vec<Known>> {
    let mut known = Vec::new();
    for batch in kmers.chunks(BATCH) {
        known.extend(batch.iter().copied().zip(client.counts(batch).await?));
    }
    Ok(known)
}

/// Asks for one batch after another, and gives the time that each took.
async fn load(client: Client, pool: Arc<Vec<Known>>, seed: u64) -> Result<Vec<Duration>> {
    let (mut random, mut latencies) = (fastrand::Rng::with_seed(seed), Vec::new());
    // The load lasts for its time besides the longest wait, so that it outlasts a recovery.
    let (began, mut longest) = (Instant::now(), Duration::ZERO);
    while began.elapsed() < LOAD + longest {
        let mut draw = |is_even| match is_even {
            true => random.usize(..pool.len()),
            false => (pool.len() as f64).powf(random.f64()) as usize - 1,
        };
        let (kmers, expected): (Vec<_>, Vec<_>) = (0..BATCH).map(|at| pool[draw(at % 2 == 0)]).unzip();
        let asked = Instant::now();
        ensure!(client.counts(&kmers).await? == expected, "an answer has changed");
        latencies.push(asked.elapsed());
        longest = longest.max(asked.elapsed());
    }
    Ok(latencies)
}
