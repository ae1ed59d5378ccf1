//! Times the table's steps on simulated reads, and says how evenly they load the owners.
//!
//! `cargo run --release -p thresh-table --example measure -- skew --owners 1000 --off split`

mod job;

use std::time::{Duration, Instant};

use clap::Parser;
use thresh_simulate::{Profile, Recipe};
use thresh_table::{Bins, Remedies, Tally};

#[derive(Parser)]
struct Args {
    profile: Profile,
    #[arg(long, default_value_t = 100)]
    megabases: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(short, default_value_t = 31)]
    k: usize,
    #[arg(long, default_value_t = 8)]
    owners: usize,
    /// Remedies for hot k-mers to do without
    #[arg(long, value_delimiter = ',', value_parser = ["combine", "split", "weigh"])]
    off: Vec<String>,
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (work(), start.elapsed())
}

fn main() -> std::io::Result<()> {
    let args = Args::parse();
    let [combine, split, weigh] = ["combine", "split", "weigh"].map(|name| !args.off.iter().any(|off| off == name));
    let batches = job::batches(&Recipe::new(args.profile, args.megabases * 1_000_000, args.seed));
    let (plan, planning) =
        timed(|| job::plan(&batches, args.k, args.owners, Remedies { combine, split, weigh, group_shards: None }));
    let placed = job::place(&plan, args.owners);

    let lost = [(0..plan.shards() as u32).step_by(16).collect()];
    let (rescanned, rescanning) = timed(|| job::scatter(&plan, &batches, &lost, |_, _| Ok(())));
    rescanned?;
    let mut binning = Duration::ZERO;
    let deliver = |bins: &Bins, message: &[u8]| {
        let (added, time) = timed(|| bins.add(message));
        binning += time;
        added
    };
    let (all_bins, scattering) = timed(|| job::scatter(&plan, &batches, &placed, deliver));
    let all_bins = all_bins?;
    let (tallies, counting) = timed(|| job::count(&plan, &all_bins, &placed));
    let (tallies, mut total) = (tallies?, Tally::default());
    tallies.iter().for_each(|tally| total.merge(tally));

    let (kmers, cutting) = (total.spectrum.occurrences(), scattering - binning);
    let bytes_per_kmer = all_bins.iter().map(Bins::bytes).sum::<u64>() as f64 / kmers as f64;
    let bytes = job::imbalance(all_bins.iter().map(Bins::bytes));
    let inserts = job::imbalance(tallies.iter().map(|tally| tally.inserts));
    println!(
        "{kmers} k-mers, {} distinct, {} solid, {} inserts",
        total.spectrum.at_least(1),
        total.solid,
        total.inserts
    );
    println!(
        "plan {planning:.1?}, cut {cutting:.1?}, bins {binning:.1?}, count {counting:.1?}, rescan {rescanning:.1?}"
    );
    println!("{bytes_per_kmer:.3} bytes a k-mer; busiest owner over the mean: bytes {bytes:.2}, inserts {inserts:.2}");
    Ok(())
}
