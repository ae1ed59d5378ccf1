//! The charts of the spectrum, the time and the load. Their size in bytes does not grow with the spectrum's tail, and
//! grows by one box for each node.

use std::collections::BTreeMap;

use thresh_dna::Spectrum;

use crate::chart::{Axis, Chart};
use crate::{Job, NodeLoad, text};

/// The height of most charts.
pub const TALL: f64 = 250.0;
const SHORT: f64 = 160.0;
const MOST_BARS: u64 = 240;

/// Plots the k-mer spectrum, scaled to its coverage peak. The much higher counts of error k-mers run off the top.
pub fn spectrum(spectrum: &Spectrum, min_count: u64, depth: Option<f64>) -> String {
    let end = depth.map_or(40, |depth| (3.5 * depth + 2.0) as u64).max(min_count.saturating_mul(2)).min(1 << 48);
    let width = end.div_ceil(MOST_BARS);
    let mut bars = BTreeMap::<u64, f64>::new();
    for (count, kmers) in spectrum.rows().take_while(|&(count, _)| count <= end) {
        *bars.entry(count - (count - 1) % width).or_default() += kmers as f64 / width as f64;
    }
    let near_peak = bars.range(depth.map_or(0, |depth| (depth / 2.0) as u64)..);
    let y = Axis::linear(1.25 * largest(near_peak.map(|(_, &kmers)| kmers)), text::count);
    let x = Axis::linear(end as f64 + 1.0, text::count);
    let mut chart = Chart::new("K-mer spectrum", TALL, "times seen", x, y);
    let bar = |(&count, &kmers): (&u64, &f64)| [(count as f64 - 0.42, 0.0), ((count + width) as f64 - 0.58, kmers)];
    chart.boxes("weak", bars.range(..min_count).map(bar));
    chart.boxes("solid", bars.range(min_count..).map(bar));
    chart.mark("threshold", min_count as f64 - 0.5, &format!("min-count {min_count}"));
    if let Some(coverage) = depth {
        let has_room = (coverage - min_count as f64).abs() > end as f64 / 8.0;
        chart.mark("guide", coverage, &if has_room { format!("{}×", text::rounded(coverage)) } else { String::new() });
    }
    chart.finish()
}

/// Plots the number of k-mers that were seen at least so many times, up to the most frequent k-mer.
pub fn tail(spectrum: &Spectrum) -> String {
    let distinct = spectrum.at_least(1);
    let (mut left, mut hottest, mut points) = (distinct, 1.0, Vec::<(f64, f64)>::new());
    for (count, kmers) in spectrum.rows() {
        // A step narrower than a pixel is passed over.
        if points.last().is_none_or(|&(last, _)| count as f64 > 1.04 * last) || left == kmers {
            points.extend([(hottest, left as f64), (count as f64, left as f64)]);
        }
        (left, hottest) = (left - kmers, count as f64);
    }
    let [x, y] = [hottest, distinct as f64].map(|end| Axis::logarithmic(end, text::count));
    let mut chart = Chart::new("The tail of the spectrum", TALL, "times seen, at least", x, y);
    curve(&mut chart, &points);
    chart.finish()
}

/// Plots the timeline: a row for each phase, a box for each time that it ran, and a line at each fault.
pub fn timeline(job: &Job) -> String {
    let names = job.phase_names();
    let end = largest(job.phases.iter().map(|phase| phase.start_seconds + phase.seconds).chain([job.wall_seconds]));
    let y = Axis::slots(names.len(), names.iter().rev().map(|name| name.to_string()).enumerate());
    let mut chart = Chart::new("Time per phase", TALL, "since the start", Axis::linear(end, text::seconds), y);
    for (row, name) in names.iter().rev().enumerate() {
        let (row, times) = (row as f64, job.phases.iter().filter(|phase| phase.phase == *name));
        chart.boxes(
            "solid",
            times.map(|it| [(it.start_seconds, row + 0.2), (it.start_seconds + it.seconds, row + 0.8)]),
        );
    }
    let mut labelled_at = f64::MIN;
    for (number, fault) in (1..).zip(&job.faults) {
        let has_room = fault.at_seconds > labelled_at + end / 25.0;
        labelled_at = if has_room { fault.at_seconds } else { labelled_at };
        chart.mark("fault", fault.at_seconds, &if has_room { number.to_string() } else { String::new() });
    }
    chart.finish()
}

/// Plots one value for each node as a bar, with a line at the mean.
pub fn load(title: &str, nodes: &[NodeLoad], values: &[f64], label: fn(f64) -> String) -> String {
    let step = [1, 2, 5, 10, 20, 50, 100, 200].into_iter().find(|step| nodes.len() <= 12 * step);
    let numbers = nodes.iter().map(|load| load.node.to_string()).enumerate().step_by(step.unwrap_or(nodes.len() / 10));
    let y = Axis::linear(1.1 * largest(values.iter().copied()), label);
    let mut chart = Chart::new(title, SHORT, "node", Axis::slots(nodes.len(), numbers), y);
    let gap = if nodes.len() <= 100 { 0.1 } else { 0.0 };
    let bar = |(slot, &value): (usize, &f64)| [(slot as f64 + gap, 0.0), (slot as f64 + 1.0 - gap, value)];
    chart.boxes("load", values.iter().enumerate().map(bar));
    chart.line("guide", [0.0, nodes.len() as f64].map(|x| (x, mean(values))));
    chart.finish()
}

/// Returns zero if there are no values.
pub fn largest(values: impl Iterator<Item = f64>) -> f64 {
    values.fold(0.0, f64::max)
}

/// Returns zero if there are no values.
pub fn mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len().max(1) as f64
}

/// Draws a line with the area under it.
pub fn curve(chart: &mut Chart, points: &[(f64, f64)]) {
    let floor = [points.last(), points.first()].into_iter().flatten().map(|&(x, _)| (x, 0.0));
    chart.line("area", points.iter().copied().chain(floor));
    chart.line("curve", points.iter().copied());
}
