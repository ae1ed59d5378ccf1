//! `thresh query`, which prints the exact counts of k-mers from a job that was started with `--serve`.

use std::io::Write;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread::ScopedJoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use thresh_cluster::Client;
use thresh_dna::{Kmer, base_of, spell_word, with_width};
use tokio::runtime::Handle;

use super::Contact;

/// This many k-mers are looked up together.
const BATCH: usize = 1 << 17;
/// So many batches are under way at once, as long as each is answered within this time. A job that is slower than that has no
/// threads or bandwidth to spare, and gets one batch after another. Those are as large as so many, since
/// each batch may have the whole table read from disk.
const BATCHES_AT_ONCE: usize = 8;
const QUICK_BATCH: Duration = Duration::from_millis(500);

const DETAILS: &str = "It waits until counting is over, unless the job makes no progress for --timeout. Then it prints each \
                       k-mer and its count, with a tab between them.";

#[derive(clap::Args)]
#[command(after_help = DETAILS)]
pub struct Args {
    /// K-mers of the job's first k, on either strand
    #[arg(value_name = "KMER", required_unless_present = "fasta")]
    kmers: Vec<String>,

    /// Look up every k-mer of this FASTA or FASTQ file, in order; those with letters other than ACGT are left out
    #[arg(long, value_name = "FILE")]
    fasta: Option<PathBuf>,

    #[command(flatten)]
    contact: Contact,
}

pub fn run(args: &Args) -> Result<()> {
    args.contact.with_client(async |client| {
        let k = client.k().await?;
        tokio::task::block_in_place(|| with_width!(k, W => query::<W>(args, &client, k)))
    })
}

/// Each batch is looked up and spelt on a thread of its own, and one more thread prints them in order.
fn query<const W: usize>(args: &Args, client: &Client, k: usize) -> Result<()> {
    let (runtime, is_quick, is_slow) = (Handle::current(), AtomicBool::new(false), AtomicBool::new(false));
    let answer = |kmers: Vec<Kmer<W>>| -> Result<Vec<u8>> {
        let began = Instant::now();
        let counts = runtime.block_on(client.counts(&kmers));
        is_quick.store(counts.is_ok() && began.elapsed() < QUICK_BATCH, Relaxed);
        is_slow.store(began.elapsed() >= QUICK_BATCH, Relaxed);
        Ok(lines(&kmers, &counts?, k))
    };
    std::thread::scope(|scope| {
        // The printer holds one batch, and the reader another.
        let (queue, batches) = mpsc::sync_channel::<ScopedJoinHandle<Result<Vec<u8>>>>(BATCHES_AT_ONCE - 2);
        let printer = scope.spawn(move || {
            let mut out = std::io::stdout().lock();
            batches.into_iter().try_for_each(|batch| Ok(out.write_all(&joined(batch)?).and_then(|()| out.flush())?))
        });
        let asked = for_each_batch(
            args,
            k,
            || if is_slow.load(Relaxed) { BATCHES_AT_ONCE * BATCH } else { BATCH },
            |kmers| {
                let batch = if is_quick.load(Relaxed) {
                    scope.spawn(move || answer(kmers))
                } else {
                    let lines = answer(kmers)?;
                    scope.spawn(|| Ok(lines))
                };
                queue.send(batch).ok().context("the printer has stopped")
            },
        );
        drop(queue);
        joined::<Result<()>>(printer).and(asked)
    })
}

fn joined<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

fn lines<const W: usize>(kmers: &[Kmer<W>], counts: &[u64], k: usize) -> Vec<u8> {
    let mut lines = Vec::with_capacity(kmers.len() * (k + 4));
    for (kmer, &count) in kmers.iter().zip(counts) {
        lines.extend_from_slice(&kmer.0.map(spell_word).as_flattened().as_flattened()[..k]);
        lines.push(b'\t');
        lines.extend_from_slice(itoa::Buffer::new().format(count).as_bytes());
        lines.push(b'\n');
    }
    lines
}

/// Visits the k-mers that are asked about, in order.
fn for_each_batch<const W: usize>(
    args: &Args,
    k: usize,
    batch_size: impl Fn() -> usize,
    mut visit: impl FnMut(Vec<Kmer<W>>) -> Result<()>,
) -> Result<()> {
    let mut kmers = Vec::new();
    for given in &args.kmers {
        ensure!(given.len() == k, "`{given}` has {} letters, but the job counts {k}-mers", given.len());
        kmers.push(
            Kmer::from_letters(given.as_bytes()).with_context(|| format!("`{given}` has a letter other than ACGT"))?,
        );
    }
    if let Some(path) = &args.fasta {
        thresh_reads::for_each_record(crate::args::lanes::absolute(path)?, |_, letters| {
            kmers_of(letters, k).try_for_each(|kmer| {
                kmers.push(kmer);
                if kmers.len() < batch_size() { Ok(()) } else { visit(std::mem::take(&mut kmers)) }
            })
        })?;
    }
    visit(kmers)
}

/// The k-mers of some letters in order, without those that have any other than ACGT.
fn kmers_of<const W: usize>(letters: &[u8], k: usize) -> impl Iterator<Item = Kmer<W>> {
    let (mut kmer, mut bases) = (Kmer([0; W]), 0);
    letters.iter().filter_map(move |&letter| {
        (kmer, bases) = base_of(letter).map_or((kmer, 0), |base| (kmer.successor(base, k), bases + 1));
        (bases >= k).then_some(kmer)
    })
}
