//! Builds the `report.html` of an evaluation.

use std::collections::BTreeMap;

use thresh_rules::evaluation::{Comparison, Copies, MANY_COPIES, SequenceRow, Totals};

use super::{Evaluation, Figures};
use crate::chart::{Axis, Chart};
use crate::frame::{document, folded, sections_of, time_and_place, verdict_box};
use crate::html::{card, table};
use crate::plots::{TALL, largest};
use crate::{job_cards, text};

/// The style of each layer of a spectrum, from the lowest.
const LAYERS: [&str; 6] = ["weak", "solid", "load", "violet", "blue", "red"];
const BY_COPIES: [&str; 6] = ["only in the reads", "1 copy", "2 copies", "3 copies", "4 copies", "5 or more"];
const BY_ASSEMBLY: [&str; 4] = ["only in the reads", "only in assembly 1", "only in assembly 2", "in both"];
const MOST_BARS: u64 = 160;
const HEADS: [&str; 6] = ["QV", "Completeness", "Missing", "Other haplotype", "Duplicated", "Collapsed"];

/// Returns the whole HTML document.
pub fn page(name: &str, evaluation: &Evaluation, comparison: &Comparison) -> String {
    let Evaluation { job, assemblies, k, .. } = evaluation;
    let summary = format!(
        "thresh {} compared {} with {} of reads at k = {k}, {}.",
        job.version,
        assemblies.iter().map(|it| it.path.as_str()).collect::<Vec<_>>().join(" and "),
        text::bases(job.bases as f64),
        time_and_place(job),
    );
    let length = ("Assembled", Some(text::bases(assemblies.iter().map(|it| it.bases as f64).sum())));
    let depth = ("K-mer depth", evaluation.single_copy_depth.map(|depth| format!("{depth:.0}×")));
    let key_figures: Vec<_> = HEADS.into_iter().zip(cells(&evaluation.figures)).chain([length, depth]).collect();
    let verdict =
        verdict_box(&evaluation.warnings, " The reads are fit for this comparison.", evaluation.meaning().into_iter());
    let sections = [
        ("K-mers", each_assembly(evaluation) + &spectra(evaluation, comparison) + &totals(evaluation)),
        (
            "Sequences",
            (1..).zip(&comparison.assemblies).map(|(number, totals)| sequences(*k, number, totals)).collect(),
        ),
    ];
    document(name, &summary, &key_figures, &verdict, &(sections_of(&sections) + &folded(job, job_cards::sources(job))))
}

/// The values under [`HEADS`].
fn cells(figures: &Figures) -> [Option<String>; 6] {
    let amount = |index: usize| figures.estimated_kmers.map(|it| it.in_bases()[index].clone());
    [figures.qv.map(|qv| format!("{qv:.1}")), figures.completeness(), amount(0), amount(1), amount(2), amount(3)]
}

fn each_assembly(Evaluation { assemblies, .. }: &Evaluation) -> String {
    if assemblies.len() == 1 {
        return String::new();
    }
    let rows = assemblies.iter().enumerate().map(|(index, it)| {
        let [a, b, c, d, e, f] = cells(&it.figures).map(|cell| cell.unwrap_or("–".into()));
        [format!("{}: {}", index + 1, it.path), text::bases(it.bases as f64), a, b, c, d, e, f]
    });
    let [a, b, c, d, e, f] = HEADS;
    let note = "Each is compared with the whole genome here, so a file of alternates rightly lacks most of it.";
    card("Each assembly by itself", note, &table("wide sequence", ["Assembly", "Length", a, b, c, d, e, f], rows))
}

fn spectra(evaluation: &Evaluation, comparison: &Comparison) -> String {
    let plot = |title: &str, note, names: &[&str], layer_of: &dyn Fn(Copies) -> u8| {
        card(title, note, &spectrum(title, comparison, evaluation.single_copy_depth, names, layer_of))
    };
    let note = "At the dashed line a k-mer should have one copy, and at twice that count two. Grey there is missing. \
                The k-mers that are in no read have the bar at 0.";
    if comparison.assemblies.len() == 1 {
        return plot("Spectrum by copies in the assembly", note, &BY_COPIES, &|copies| copies[0]);
    }
    let both = "Two whole haplotypes have two copies at the dashed line, and one at half of that count.";
    let shared = "What only one haplotype has lies at half of the dashed line's count, and should be in one assembly.";
    [
        plot("Spectrum by copies in assembly 1", note, &BY_COPIES, &|copies| copies[0]),
        plot("Spectrum by copies in assembly 2", note, &BY_COPIES, &|copies| copies[1]),
        plot("Spectrum by copies in both", both, &BY_COPIES, &|[first, second]| (first + second).min(MANY_COPIES)),
        plot("Spectrum by assembly", shared, &BY_ASSEMBLY, &|[first, second]| first.min(1) + 2 * second.min(1)),
    ]
    .concat()
}

/// Plots the spectrum as stacked bars, scaled to the solid k-mers. K-mers that are in no read have the first bar.
fn spectrum(
    title: &str,
    comparison: &Comparison,
    depth: Option<f64>,
    names: &[&str],
    layer_of: &dyn Fn(Copies) -> u8,
) -> String {
    let end = depth.map_or(40, |depth| (3.5 * depth + 2.0) as u64);
    let width = end.div_ceil(MOST_BARS);
    let mut bars = BTreeMap::<u64, [f64; LAYERS.len()]>::new();
    for (count, copies, kmers) in comparison.copies.rows().take_while(|row| row.0 <= end) {
        let layer = usize::from(layer_of(copies));
        // A k-mer that only the other assembly has is not in the reads.
        if count > 0 || layer > 0 {
            bars.entry(count.div_ceil(width)).or_default()[layer] += kmers as f64 / width as f64;
        }
    }
    let near_peak = bars.range(depth.map_or(0, |depth| (0.4 * depth) as u64 / width)..);
    let y = Axis::linear(1.15 * largest(near_peak.map(|(_, layers)| layers.iter().sum())), text::count);
    let mut chart = Chart::new(title, TALL, "times seen in the reads", Axis::linear(end as f64 + 1.0, text::count), y);
    for (layer, class) in LAYERS.iter().enumerate() {
        let bar = |(&bar, layers): (&u64, &[f64; LAYERS.len()])| {
            let (below, [left, right]) =
                (layers[..layer].iter().sum::<f64>(), [-0.5, 0.5].map(|it| (bar as f64 + it) * width as f64));
            (layers[layer] > 0.0).then_some([(left, below), (right, below + layers[layer])])
        };
        chart.boxes(class, bars.iter().filter_map(bar));
    }
    depth.into_iter().for_each(|depth| chart.mark("guide", depth, &format!("{}×", text::rounded(depth))));
    chart.legend(&LAYERS.into_iter().zip(names.iter().copied()).collect::<Vec<_>>());
    chart.finish()
}

fn totals(Evaluation { figures, kmers_total, kmers_distinct, kmers_solid, min_count, .. }: &Evaluation) -> String {
    let totals = [
        ("K-mer occurrences in the reads", *kmers_total),
        ("Distinct k-mers among them", *kmers_distinct),
        ("Solid k-mers among those", *kmers_solid),
        ("Solid k-mers that were assembled", figures.solid_kmers_found),
        ("Assembled positions with a k-mer", figures.assembly_kmers),
        ("Those whose k-mer is in no read", figures.unsupported_kmers),
    ];
    let note = format!(
        "A k-mer is solid if the reads have it {min_count} times or more. Completeness is the share of those that were \
         assembled. The QV follows from the last two rows."
    );
    card(
        "Totals",
        &note,
        &table("", ["Of", "Exactly"], totals.into_iter().map(|(name, total)| [name.into(), text::exact(total)])),
    )
}

fn sequences(k: usize, number: usize, totals: &Totals) -> String {
    let list = |title: &str, note, rows: &[SequenceRow]| {
        let row = |SequenceRow { name, length, support, .. }: &SequenceRow| {
            let [qv, depth] =
                [support.qv(k), support.depth()].map(|it| it.map_or("–".into(), |it| format!("{it:.1}")));
            [name.clone(), text::bases(*length as f64), text::exact(support.unsupported_kmers), qv, depth]
        };
        let table = table("sequence", ["Name", "Length", "In no read", "QV", "Depth"], rows.iter().map(row));
        let title = format!("{title} sequences of assembly {number}");
        if rows.is_empty() { String::new() } else { card(&title, note, &table) }
    };
    list(
        "Longest",
        "Half of the single-copy depth suggests an allele, and far more a collapsed repeat.",
        &totals.longest,
    ) + &list(
        "Least supported",
        "They have the most k-mers that are in no read. sequences.tsv has all.",
        &totals.least_supported,
    )
}
