//! Builds `report.html`.
//!
//! Text from the run reaches the page only through `element`, `card`, `table` and the charts, which all escape it.

use thresh_dna::Spectrum;

use crate::text::{self, escape, exact, plural, rounded};
use crate::{Estimate, NodeLoad, Run, plots};

/// The most rows that a table shows. `run.json` has the complete lists.
const MOST_ROWS: usize = 20;

/// Returns the whole HTML document.
pub fn page(sample: &str, run: &Run, spectrum: &Spectrum, estimate: Option<Estimate>) -> String {
    let sections = [
        ("K-mers", spectra(run, spectrum, estimate)),
        ("Assembly and time", [contigs(run), timeline(run), faults(run)].concat()),
        ("Load per node", loads(run)),
        ("Details", [hottest(run), phases(run), totals(run), trimming(run), rounds(run), sources(run)].concat()),
    ];
    let sections =
        sections.map(|(title, cards)| format!("<h2>{title}</h2><div class=\"cards\">{cards}</div>\n")).concat();
    format!(
        "<!DOCTYPE html>\n<html lang=\"en\"><head><meta charset=\"utf-8\">\
         <meta name=\"viewport\" content=\"width=device-width, initial-scale=1\">{}\n<style>\n{}</style></head>\n\
         <body><header>{}{}</header>\n{}\n{sections}</body></html>",
        element("title", &format!("thresh: {sample}")),
        include_str!("style.css"),
        element("h1", sample),
        element("p", &summary(run)),
        key_figures(run, estimate),
    )
}

fn summary(run: &Run) -> String {
    let ks: Vec<_> = run.rounds.iter().map(|round| round.k.to_string()).collect();
    format!(
        "thresh {} assembled {} of reads into {} at k = {}, with {} on {}{}.",
        run.version,
        text::bases(run.bases as f64),
        if run.options.unitigs { "unitigs" } else { "contigs" },
        ks.join(", "),
        plural(run.nodes, "node"),
        plural(run.hosts, "host"),
        if run.faults.is_empty() {
            String::new()
        } else {
            format!(", and survived {}", plural(run.faults.len(), "fault"))
        },
    )
}

fn key_figures(run: &Run, estimate: Option<Estimate>) -> String {
    let figures = [
        ("Assembled", Some(text::bases(run.contig_bases as f64))),
        ("Contigs", Some(text::count(run.contigs as f64))),
        ("N50", run.nx.get(50).filter(|_| run.contigs > 0).map(|&n50| text::bases(n50 as f64))),
        ("Est. genome size", estimate.map(|it| text::bases(it.genome_size))),
        ("Est. error rate", estimate.map(|it| format!("{:.2}%", 100.0 * it.error_rate))),
        ("Wall time", Some(text::seconds(run.wall_seconds))),
    ];
    let figure = |(name, value): (&str, Option<String>)| {
        format!("<div>{}{}</div>", element("dt", name), element("dd", value.as_deref().unwrap_or("–")))
    };
    format!("<dl>{}</dl>", figures.map(figure).concat())
}

fn contigs(run: &Run) -> String {
    match run.nx.first().filter(|_| run.contigs > 0) {
        Some(&longest) => {
            card("Contig lengths", &format!("The longest has {} bases.", exact(longest)), &plots::nx(&run.nx))
        }
        None => card("Contig lengths", "There are no contigs. Try a lower -k, --min-count or --min-contig-len.", ""),
    }
}

fn timeline(run: &Run) -> String {
    let note = if run.faults.is_empty() { "No fault disturbed the run." } else { "Red lines are the faults below." };
    card("Time per phase", &format!("Gaps are spent gathering the nodes. {note}"), &plots::timeline(run))
}

fn faults(run: &Run) -> String {
    if run.faults.is_empty() {
        return String::new();
    }
    let rows = run.faults.iter().enumerate().map(|(index, fault)| {
        let node = fault.node.map_or("–".into(), |node| node.to_string());
        [(index + 1).to_string(), text::seconds(fault.at_seconds), fault.phase.clone(), node, fault.what.clone()]
    });
    let table = table("wide prose", ["Fault", "At", "Phase", "Node", "What happened"], rows);
    card("Faults survived", "They cost time, and changed no result.", &table)
}

fn spectra(run: &Run, spectrum: &Spectrum, estimate: Option<Estimate>) -> String {
    let Some(round) = run.rounds.first() else { return String::new() };
    let note = match estimate {
        Some(_) => "Distinct k-mers; the grey are dropped. Estimates take the highest peak as single-copy.",
        None => "No peak stands clear of the errors, so nothing is estimated. Is the coverage low?",
    };
    card(&format!("Spectrum at k = {}", round.k), note, &plots::spectrum(spectrum, round.min_count, estimate))
        + &card("The whole tail", "Distinct k-mers; far to the right are repeats and adapters.", &plots::tail(spectrum))
}

fn hottest(run: &Run) -> String {
    let rows = run.hottest.iter().take(10).map(|(kmer, count)| {
        [kmer.clone(), exact(*count), format!("{}%", rounded(100.0 * *count as f64 / run.kmers_total.max(1) as f64))]
    });
    let table = table("wide sequence", ["K-mer", "Times seen", "Share of all"], rows);
    card(
        "Hottest k-mers",
        "A run of C or G is usually a dark cycle of the sequencer, and a short period a satellite.",
        &table,
    )
}

fn loads(run: &Run) -> String {
    let plot = |title, measure: fn(&NodeLoad) -> f64, label: fn(f64) -> String| {
        let values: Vec<_> = run.per_node.iter().map(measure).collect();
        let busiest = run.per_node.iter().max_by(|a, b| measure(a).total_cmp(&measure(b)));
        let Some(busiest) = busiest.filter(|load| measure(load) > 0.0) else { return card(title, "None.", "") };
        let (most, node, host) = (measure(busiest), busiest.node, &busiest.host);
        let note =
            format!("Most: {}, {:.2}× the mean, on node {node} ({host}).", label(most), most / plots::mean(&values));
        card(title, &note, &plots::load(title, &run.per_node, &values, label))
    };
    [
        plot("Bytes received as owner", |load| load.received_bytes as f64, text::bytes),
        plot("Table inserts", |load| load.inserts as f64, text::count),
        plot("Peak memory", |load| load.peak_rss_bytes as f64, text::bytes),
        plot("CPU time", |load| load.cpu_seconds, text::seconds),
    ]
    .concat()
}

fn phases(run: &Run) -> String {
    let rows = run.phase_names().into_iter().map(|name| {
        let wall = run.phases.iter().filter(|phase| phase.phase == name).map(|phase| phase.seconds).sum();
        let mut busy: Vec<_> =
            run.per_node.iter().filter_map(|it| Some((*it.busy_seconds.get(name)?, it.node))).collect();
        busy.sort_by(|a, b| a.0.total_cmp(&b.0));
        let median = busy.get(busy.len() / 2).map_or("–".into(), |&(seconds, _)| text::seconds(seconds));
        let slowest =
            busy.last().map_or("–".into(), |&(seconds, node)| format!("{} (node {node})", text::seconds(seconds)));
        [name.to_string(), text::seconds(wall), median, slowest]
    });
    let table = table("", ["Phase", "Wall time", "Median node", "Slowest node"], rows);
    card("Phases", "A node's time leaves out its waiting at barriers.", &table)
}

fn trimming(run: &Run) -> String {
    let Some(trimming) = run.trimming else { return card("Trimming", "The reads were not trimmed.", "") };
    let rows = [
        ["Adapters".into(), exact(trimming.adapter_reads), exact(trimming.adapter_bases)],
        ["of which dimers".into(), exact(trimming.dimer_reads), "–".into()],
        ["Poly-G tails".into(), exact(trimming.poly_g_reads), exact(trimming.poly_g_bases)],
    ];
    let note = format!("{:.2}% of the bases were trimmed.", 100.0 * trimming.bases() as f64 / run.bases.max(1) as f64);
    card("Trimming", &note, &table("", ["Trimmed", "Reads", "Bases"], rows.into_iter()))
}

fn rounds(run: &Run) -> String {
    let rows = run.rounds.iter().map(|round| {
        [round.k as u64, round.min_count, round.kmers_solid, round.join_rounds.into(), round.contigs].map(exact)
    });
    let note = match run.options.unitigs {
        true => "Every maximal unitig was written, with no cleaning.".into(),
        false => format!("Contigs of {} bases or more were written.", run.options.min_contig_len),
    };
    card("Rounds", &note, &table("", ["k", "Min-count", "Solid k-mers", "Joining rounds", "Contigs"], rows))
}

fn totals(run: &Run) -> String {
    let totals = [
        ("Reads", run.reads),
        ("Pairs among them", run.pairs),
        ("Bases read", run.bases),
        ("K-mer occurrences", run.kmers_total),
        ("Distinct k-mers", run.kmers_distinct),
        ("Solid k-mers", run.kmers_solid),
        ("Contigs", run.contigs),
        ("Bases in contigs", run.contig_bases),
    ];
    let rows = totals.into_iter().map(|(name, total)| [name.to_string(), exact(total)]);
    let note = format!("K-mers are the first round's. The CRC-32 of the contigs is {:08x}.", run.contigs_crc32);
    card("Totals", &note, &table("", ["Of", "Exactly"], rows))
}

fn sources(run: &Run) -> String {
    let note = format!("Each batch of reads was kept on {}.", plural(run.copies, "node"));
    card("Input", &note, &table("", ["Source"], run.sources.iter().map(|source| [source.clone()])))
}

fn card(title: &str, note: &str, markup: &str) -> String {
    format!("<section>{}{}{markup}</section>\n", element("h3", title), element("p", note))
}

fn table<const N: usize>(class: &str, heads: [&str; N], rows: impl ExactSizeIterator<Item = [String; N]>) -> String {
    let mut markup = format!("<table class=\"{class}\"><tr>{}</tr>", heads.map(|head| element("th", head)).concat());
    let left_out = rows.len().saturating_sub(MOST_ROWS);
    for row in rows.take(MOST_ROWS) {
        markup += &format!("<tr>{}</tr>", row.map(|cell| element("td", &cell)).concat());
    }
    markup += "</table>";
    if left_out > 0 {
        markup += &element("p", &format!("And {} more, in run.json.", exact(left_out as u64)));
    }
    markup
}

fn element(tag: &str, content: &str) -> String {
    format!("<{tag}>{}</{tag}>", escape(content))
}
