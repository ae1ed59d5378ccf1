//! The charts of the contigs. Their size in bytes does not grow with the assembly.

use std::collections::BTreeMap;

use crate::chart::{Axis, Chart};
use crate::measurements::DEPTH_BINS_PER_DOUBLING;
use crate::plots::{TALL, curve, largest};
use crate::{Measurements, Run, SampledKmer, text};

/// The k-mers are a sample, so narrower bars would show mostly chance.
const MOST_KMER_BARS: u32 = 100;

/// Plots the Nx curve from N0 to N100, and the NGx curve if the genome's size is known.
pub fn nx(run: &Run) -> String {
    let points: Vec<_> = run.nx.iter().enumerate().map(|(percent, &length)| (percent as f64, length as f64)).collect();
    let y = Axis::linear(1.05 * run.longest_contig as f64, text::bases);
    let mut chart = Chart::new("Nx curve", TALL, "share in contigs at least this long", percent_axis(), y);
    curve(&mut chart, &points);
    if let Some(share) = run.share_of_genome() {
        let of_genome = points.iter().map(|&(percent, length)| (percent * share, length));
        chart.line("genome", of_genome.take_while(|&(percent, _)| percent <= 100.0));
    }
    chart.mark("guide", 50.0, &format!("N50 {}", text::bases(run.n50 as f64)));
    chart.finish()
}

/// Plots the total length of the longest contigs against their number.
pub fn cumulative_length(run: &Run) -> String {
    let (bases, genome) = (run.contig_bases as f64, run.estimate.map(|it| it.genome_size as f64));
    let point = |(percent, &contigs): (usize, &u64)| (contigs as f64, bases * percent as f64 / 100.0);
    let points: Vec<_> = run.lx.iter().enumerate().map(point).collect();
    // A contig that holds several percent gives several points, of which only the last is true.
    let points: Vec<_> = points.chunk_by(|a, b| a.0 == b.0).map(|same| same[same.len() - 1]).collect();
    let y = Axis::linear(1.12 * genome.unwrap_or(0.0).max(bases), text::bases);
    let x = Axis::linear(run.contigs as f64, text::count);
    let mut chart = Chart::new("Cumulative length", TALL, "contigs, longest first", x, y);
    curve(&mut chart, &points);
    if let Some(genome) = genome {
        chart.level("genome", genome, &format!("estimated genome, {}", text::bases(genome)));
    }
    chart.finish()
}

/// Plots the spectrum of some k-mers, stacked by their copies in the contigs, as KAT and Merqury do.
pub fn kmers_in_contigs(kmers: &[SampledKmer], depth: Option<f64>) -> String {
    let end = depth.map_or(40, |depth| (3.5 * depth + 2.0) as u32);
    let width = end.div_ceil(MOST_KMER_BARS);
    let mut bars = BTreeMap::<u32, [f64; 3]>::new();
    for &SampledKmer { count, copies, .. } in kmers.iter().filter(|kmer| kmer.count <= end) {
        bars.entry(count - count % width).or_default()[usize::from(copies.min(2))] += 1.0;
    }
    let beyond_errors = bars.range(depth.map_or(0, |depth| (depth / 3.0) as u32)..);
    let y = Axis::linear(1.2 * largest(beyond_errors.map(|(_, bar)| bar.iter().sum())), text::count);
    let x = Axis::linear(f64::from(end), text::count);
    let mut chart = Chart::new("K-mers by their copies in the contigs", TALL, "times seen in the reads", x, y);
    let layers = [("weak", "not in the contigs"), ("solid", "once"), ("load", "twice or more")];
    for (layer, (class, _)) in layers.into_iter().enumerate() {
        let bar = |(&count, bar): (&u32, &[f64; 3])| {
            let (left, below) = (f64::from(count) - 0.5, bar[..layer].iter().sum::<f64>());
            [(left, below), (left + 0.88 * f64::from(width), below + bar[layer])]
        };
        chart.boxes(class, bars.iter().filter(|(_, bar)| bar[layer] > 0.0).map(bar));
    }
    chart.legend(&layers);
    depth.inspect(|&depth| chart.mark("guide", depth, "one copy"));
    chart.finish()
}

/// Plots the bases of the contigs as a heat map. Each shade stands for ten times as many bases as the next fainter one.
pub fn depth_against_gc(Measurements { depths, genome, reads_per_count, .. }: &Measurements) -> String {
    let scale = reads_per_count.max(1.0);
    let depth_of = |bin: f64| scale * (bin / DEPTH_BINS_PER_DOUBLING).exp2();
    let deepest = largest(depths.0.keys().map(|&(_, bin)| depth_of(f64::from(bin) + 1.0)));
    let y = Axis::logarithmic(deepest.max(100.0), |depth| text::count(depth) + "×");
    let mut chart = Chart::new("Depth against GC content", TALL, "G and C in the contig", percent_axis(), y);
    let most = largest(depths.0.values().map(|&bases| bases as f64));
    for shade in 1..=4 {
        let cells = depths
            .0
            .iter()
            .filter(|&(_, &bases)| (4.0 - (most / bases as f64).log10()).ceil().max(1.0) == f64::from(shade));
        let corners = |(&(gc, bin), _): (&(u8, u8), _)| {
            [0.0, 1.0].map(|side| (f64::from(gc) + side, depth_of(f64::from(bin) + side)))
        };
        chart.boxes(&format!("solid shade-{shade}"), cells.map(corners));
    }
    genome.inspect(|it| chart.level("guide", scale * it.copy_depth, "one copy"));
    chart.finish()
}

fn percent_axis() -> Axis {
    Axis::linear(100.0, |percent| format!("{percent}%"))
}
