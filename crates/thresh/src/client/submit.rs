//! `thresh submit`, which cuts reads into batches and streams them into a running job.

use std::io::{Seek, Write, stdout};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;
use thresh_cluster::{BATCHES_IN_FLIGHT, BatchDigests, SavedBatch, Submission};
use thresh_reads::{Batch, Input, InputError, Lane, ReadFiles, STANDARD_INPUT, SoundFile, Stream, open_file};
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, watch};

use super::Contact;
use super::probation::Probation;
use crate::args::lanes::{distinct_paths, ensure_no_index};

/// Batches are kept until they are acknowledged, so reading gets only this many bytes of text ahead of that.
const MOST_TEXT_KEPT: u64 = 1 << 30;
/// A pipe may pass a checksum and then fall silent, so the batches that wait for one are looked at this often.
const CHECKSUM_POLL: Duration = Duration::from_millis(100);
/// The log gets a line this often while batches are being saved, and one at the end.
const LOG_INTERVAL: Duration = Duration::from_secs(5);

const DETAILS: &str = "\
It prints `saved ORDINAL READS` as each batch is acknowledged, in order, and `closed BATCHES` at the end. If it is interrupted, \
run it again with the same reads from their start: what is already saved counts only once.";

#[derive(clap::Args)]
#[command(after_help = DETAILS, group = clap::ArgGroup::new("lane").required(true))]
pub struct Args {
    /// One FASTQ or FASTA file of single reads, plain or compressed; `-` is standard input
    #[arg(group = "lane")]
    reads: Option<PathBuf>,

    /// First mates, in place of READS
    #[arg(short = '1', value_name = "FILE", group = "lane", requires = "second_mates")]
    first_mates: Option<PathBuf>,

    /// Second mates
    #[arg(short = '2', value_name = "FILE", requires = "first_mates", conflicts_with_all = ["reads", "interleaved"])]
    second_mates: Option<PathBuf>,

    /// A file in which each first mate is followed by its second, in place of READS
    #[arg(long, value_name = "FILE", group = "lane")]
    interleaved: Option<PathBuf>,

    /// The name that the job was given with its own --stream
    #[arg(long, value_name = "NAME")]
    stream: String,

    // It saves the reads while counting is put off; no gain was measured. It is off because a job waits for an open
    // stream, and fails if nobody closes it. Turn it on if a later submit of the same reads is to start the count. See
    // journal/black-box-checker.md.
    /// Make the job wait until the same reads are submitted again without this option. No more reads can be added
    #[arg(long)]
    no_close: bool,

    #[command(flatten)]
    contact: Contact,
}

impl Args {
    fn files(&self) -> Result<ReadFiles> {
        let given = match [&self.reads, &self.interleaved, &self.first_mates, &self.second_mates].map(Option::as_deref)
        {
            [Some(file), ..] => Lane::Single(file),
            [_, Some(file), ..] => Lane::Interleaved(file),
            [.., Some(first), Some(second)] => Lane::Paired(first, second),
            _ => unreachable!("the parser of the command line demands one of these"),
        };
        let mut paths = distinct_paths(given.files().copied())?.into_iter();
        Ok(given.map(|_| paths.next().expect("there is a path for each file")))
    }
}

pub fn run(args: &Args) -> Result<()> {
    let files = args.files()?;
    for path in files.files().filter(|&path| path != STANDARD_INPUT) {
        thresh_reads::look_at(path).with_context(|| format!("cannot read {}; check the path", path.display()))?;
    }
    if let Lane::Paired(first, second) = &files {
        ensure_no_index([first, second])?;
    }
    args.contact.with_client(async |client| {
        tokio::spawn(client.clone().keep_job_waiting());
        let (stream, runtime) = (client.stream(&args.stream).await?, Handle::current());
        let mut sound = tokio::task::block_in_place(|| ensure_sound(&files))?.into_iter();
        let reads = files.open(stream.source().declared.batch_size, Duration::from_secs(args.contact.timeout))?;
        let reads = reads.map(|it| Stream { sound_file: sound.next().flatten(), ..it });
        let saved: Report = |batch| Ok(writeln!(stdout(), "saved {} {}", batch.ordinal, batch.reads)?);
        let digests = tokio::task::block_in_place(|| save_all(&runtime, &stream, reads, Some(saved)))?;
        if !args.no_close {
            stream.close(&digests).await?;
            writeln!(stdout(), "closed {}", digests.batches())?;
        }
        Ok(())
    })
}

/// A batch binds its stream, but the checksum that vouches for it comes only at the end of the file. So a compressed file is
/// read through first, unless it can be read only once.
fn ensure_sound(files: &ReadFiles) -> Result<Vec<Option<SoundFile>>, InputError> {
    // Standard input may be a file too, unless it stands in the middle of that, or this user may not open it anew.
    let is_at_start = |path: &Path| open_file(path).and_then(|mut it| it.stream_position()).is_ok_and(|at| at == 0);
    let is_regular = |path: &Path| {
        thresh_reads::url::is_url(path) || path.is_file() && thresh_files::open_input(path).is_ok() && is_at_start(path)
    };
    let threads = crate::host::machine::cores() / files.files().count();
    let check = |path: &PathBuf| is_regular(path).then(|| SoundFile::new(Input::open(path)?, threads)).transpose();
    Vec::from_iter(files.files()).into_par_iter().map(check).collect()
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
    fn add(&mut self, name: &str, batch: &SavedBatch) {
        self.batches += 1;
        self.reads += batch.reads;
        self.bases += batch.bases;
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

/// Tells the user that a batch is acknowledged.
type Report = fn(&SavedBatch) -> Result<()>;

/// Submits all of `reads`, and blocks until they bind the stream. Nobody is promised anything of single batches.
pub fn submit_all(runtime: &Handle, stream: &Submission, reads: Lane<Stream>) -> Result<BatchDigests> {
    save_all(runtime, stream, reads, None)
}

/// Saves all of `reads`, and calls `report` for each batch as it is acknowledged, in order. Only with a report are batches kept
/// in memory for a later team. If too many have waited for a checksum to be kept, they and all later ones are acknowledged at the end.
fn save_all(
    runtime: &Handle,
    stream: &Submission,
    reads: Lane<Stream>,
    report: Option<Report>,
) -> Result<BatchDigests> {
    let (source, began) = (stream.source(), Instant::now());
    let reads = reads.map(|it| Stream { reading: stream.reading(), ..it });
    let (label, mut throughput) =
        (source.to_string(), Throughput { began, logged: began, batches: 0, reads: 0, bases: 0 });
    let ((sender, saved), failure) = (mpsc::unbounded_channel(), Notify::new());
    let most_kept = (MOST_TEXT_KEPT / source.declared.batch_size).max(2 * BATCHES_IN_FLIGHT as u64);
    // Batches below this ordinal may be saved. After a failure no acknowledgement may come to raise it.
    let limit = &watch::Sender::new(if report.is_some() { most_kept } else { u64::MAX });
    let probation = Mutex::new(Probation::of(&reads, *limit.borrow(), sender));
    let lift_limit = || limit.send_modify(|limit| *limit = u64::MAX);
    let acknowledge = async {
        let all = stream.acknowledge_in_order(saved, |batch| {
            limit.send_modify(|limit| *limit = limit.saturating_add(1));
            throughput.add(&label, batch);
            report.map_or(Ok(()), |report| report(batch))
        });
        let until_failure = async {
            while tokio::time::timeout(CHECKSUM_POLL, failure.notified()).await.is_err() {
                probation.lock().pass_on()?;
            }
            Ok(Vec::new())
        };
        tokio::select! { biased; result = all => result, result = until_failure => result }
    };
    let (digests, mut rest) = std::thread::scope(|scope| {
        let acknowledging = scope.spawn(|| runtime.block_on(acknowledge).inspect_err(|_| lift_limit()));
        // The channel is closed only if acknowledging has failed, and that error is the one that counts.
        let digests = measure(source.declared.batch_size, reads, |ordinal, batch| {
            ensure!(
                probation.lock().admit(ordinal, batch) || ordinal < most_kept,
                "the first {ordinal} batches of the interleaved reads have no pairs; submit single reads without --interleaved, or put \
                 the pairs first"
            );
            drop(runtime.block_on(limit.subscribe().wait_for(|&limit| ordinal < limit)));
            let saved = runtime.block_on(stream.save(ordinal, batch)).inspect_err(|_| lift_limit())?;
            if saved.is_in_doubt {
                lift_limit();
            }
            let saved = match (report, *limit.borrow()) {
                (None, _) => saved.unpromised(),
                (_, u64::MAX) => saved.unkept(),
                _ => saved,
            };
            let mut probation = probation.lock();
            probation.take(saved)?;
            if probation.has_given_up() {
                lift_limit();
            }
            Ok(())
        });
        let rest = probation.lock().end();
        if digests.is_err() {
            failure.notify_one();
        }
        acknowledging.join().expect("a panic ends the process").and_then(|left| Ok((digests?, [left, rest].concat())))
    })?;
    if let Some(report) = report {
        rest.sort_by_key(|batch| batch.ordinal);
        runtime.block_on(stream.acknowledge_rest(&rest, &digests))?;
        rest.iter().inspect(|batch| throughput.add(&label, batch)).try_for_each(report)?;
    }
    throughput.log(&label, "in all");
    Ok(digests)
}

/// Cuts reads into batches, visits each, and returns their digests.
pub fn measure(
    batch_size: u64,
    reads: Lane<Stream>,
    visit: impl Fn(u64, &Batch) -> Result<()> + Sync,
) -> Result<BatchDigests> {
    let digests = Mutex::new(BatchDigests::default());
    reads.cut(batch_size, BATCHES_IN_FLIGHT, |ordinal, batch| {
        digests.lock().insert(ordinal, batch.digest());
        visit(ordinal, &batch)
    })?;
    Ok(digests.into_inner())
}
