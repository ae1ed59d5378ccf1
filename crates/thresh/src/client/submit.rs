//! `thresh submit`, which cuts reads into batches and streams them into a running job.

use std::io::{Read, Write, stdout};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use thresh_cluster::{BatchDigests, Submission};
use thresh_reads::Batch;
use tokio::runtime::Handle;

use super::Contact;

/// This many batches may await their acknowledgement at once.
const IN_FLIGHT: usize = 8;
/// The log gets a line this often while batches are being saved, and one at the end.
const LOG_INTERVAL: Duration = Duration::from_secs(5);

const DETAILS: &str = "\
It prints `saved ORDINAL READS` as each batch is acknowledged, and `closed BATCHES` at the end. If it is interrupted, \
run it again with the same reads from their start: what is already saved counts only once.";

#[derive(clap::Args)]
#[command(after_help = DETAILS)]
pub struct Args {
    /// One FASTQ or FASTA file, plain or compressed; `-` is standard input
    reads: PathBuf,

    /// The name that the job was given with its own --stream
    #[arg(long, value_name = "NAME")]
    stream: String,

    /// Leave the stream open. READS must still be all of it: a later submit can only repeat them
    #[arg(long)]
    no_close: bool,

    #[command(flatten)]
    contact: Contact,
}

pub fn run(args: &Args) -> Result<()> {
    let name = args.reads.display().to_string();
    let reads: Box<dyn Read + Send> = match name.as_str() {
        "-" => Box::new(std::io::stdin()),
        _ => Box::new(std::fs::File::open(&args.reads).with_context(|| format!("cannot read {name}; check the path"))?),
    };
    args.contact.with_client(async |client| {
        tokio::spawn(client.clone().keep_job_waiting());
        let (stream, runtime) = (client.stream(&args.stream).await?, Handle::current());
        let saved = |ordinal, batch: &Batch| Ok(writeln!(stdout(), "saved {ordinal} {}", batch.summary().reads)?);
        let digests = tokio::task::block_in_place(|| submit_all(&runtime, &stream, &name, reads, saved))?;
        if !args.no_close {
            stream.close(&digests).await?;
            writeln!(stdout(), "closed {}", digests.batches())?;
        }
        Ok(())
    })
}

/// Counts what has been saved of a stream, for the log.
struct Throughput {
    began: Instant,
    logged: Instant,
    batches: u64,
    reads: u64,
    bases: u64,
}

impl Throughput {
    fn add(&mut self, name: &str, batch: &Batch) {
        let summary = batch.summary();
        self.batches += 1;
        self.reads += summary.reads;
        self.bases += summary.bases;
        if self.logged.elapsed() >= LOG_INTERVAL {
            self.log(name, "so far");
        }
    }

    fn log(&mut self, name: &str, extent: &str) {
        let (Self { batches, reads, .. }, seconds) = (&self, self.began.elapsed().as_secs_f64());
        let rate = self.bases as f64 / 1e6 / seconds;
        tracing::info!(
            "{name}: {batches} batches with {reads} reads saved {extent}, in {seconds:.1} s at {rate:.1} Mbases/s"
        );
        self.logged = Instant::now();
    }
}

/// Submits all of `reads`, and calls `saved` for each batch as it is acknowledged. It blocks until all are.
pub fn submit_all(
    runtime: &Handle,
    stream: &Submission,
    name: &str,
    reads: impl Read + Send,
    saved: impl Fn(u64, &Batch) -> Result<()> + Sync,
) -> Result<BatchDigests> {
    let (source, began) = (stream.source(), Instant::now());
    let (label, throughput) = (source.to_string(), Throughput { began, logged: began, batches: 0, reads: 0, bases: 0 });
    let throughput = Mutex::new(throughput);
    let digests = measure(source.declared.batch_size, name, reads, |ordinal, batch| {
        runtime.block_on(stream.submit(ordinal, batch))?;
        throughput.lock().add(&label, batch);
        saved(ordinal, batch)
    })?;
    throughput.into_inner().log(&label, "in all");
    Ok(digests)
}

/// Cuts reads into batches, visits each, and returns their digests.
pub fn measure(
    batch_size: u64,
    name: &str,
    reads: impl Read + Send,
    visit: impl Fn(u64, &Batch) -> Result<()> + Sync,
) -> Result<BatchDigests> {
    let digests = Mutex::new(BatchDigests::default());
    thresh_reads::for_each_batch_of(name, reads, batch_size, IN_FLIGHT, |ordinal, batch| {
        digests.lock().insert(ordinal, batch.digest());
        visit(ordinal, &batch)
    })?;
    Ok(digests.into_inner())
}
