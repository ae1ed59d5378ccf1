//! The later sections of the page, which say how the job ran.

use crate::html::{card, table};
use crate::text::{self, plural};
use crate::{Job, NodeLoad, plots, timing};

/// The cards on time and on faults.
pub fn time(job: &Job) -> String {
    [timeline(job), phases(job), job.timing.as_ref().map(timing::cards).unwrap_or_default(), faults(job)].concat()
}

/// The cards on the load of each node. There is none for work that the job has not done, such as counting k-mers.
pub fn loads(job: &Job) -> String {
    let plot = |title, measure: fn(&NodeLoad) -> f64, label: fn(f64) -> String| {
        let values: Vec<_> = job.per_node.iter().map(measure).collect();
        let busiest = job.per_node.iter().max_by(|a, b| measure(a).total_cmp(&measure(b)));
        let Some(busiest) = busiest.filter(|load| measure(load) > 0.0) else { return String::new() };
        let (most, node, host) = (measure(busiest), busiest.node, &busiest.host);
        let note =
            format!("Most: {}, {:.2}× the mean, on node {node} ({host}).", label(most), most / plots::mean(&values));
        card(title, &note, &plots::load(title, &job.per_node, &values, label))
    };
    [
        plot("Bytes received as owner", |load| load.received_bytes as f64, text::bytes),
        plot("Table inserts", |load| load.inserts as f64, text::count),
        plot("Peak memory", |load| load.peak_rss_bytes as f64, text::bytes),
        plot("CPU time", |load| load.cpu_seconds, text::seconds),
    ]
    .concat()
}

fn timeline(job: &Job) -> String {
    let note = if job.faults.is_empty() { "No fault disturbed the run." } else { "Red lines are the faults below." };
    card("Time per phase", &format!("Gaps are spent gathering the nodes. {note}"), &plots::timeline(job))
}

fn phases(job: &Job) -> String {
    let per_base = |bytes: f64| format!("{:.2}", bytes / job.bases.max(1) as f64);
    let rows = job.phase_names().into_iter().map(|name| {
        let wall = job.phases.iter().filter(|phase| phase.phase == name).map(|phase| phase.seconds).sum();
        let mut busy: Vec<_> =
            job.per_node.iter().filter_map(|it| Some((*it.busy_seconds.get(name)?, it.node))).collect();
        busy.sort_by(|a, b| a.0.total_cmp(&b.0));
        let median = busy.get(busy.len() / 2).map_or("–".into(), |&(seconds, _)| text::seconds(seconds));
        let slowest =
            busy.last().map_or("–".into(), |&(seconds, node)| format!("{} (node {node})", text::seconds(seconds)));
        let sent = job.sent_bytes.get(name).map_or(0.0, |&bytes| bytes as f64);
        [name.to_string(), text::seconds(wall), median, slowest, text::bytes(sent), per_base(sent)]
    });
    let table = table("wide", ["Phase", "Wall time", "Median node", "Slowest node", "Sent", "Bytes a base"], rows);
    let sent = job.sent_bytes.values().sum::<u64>() as f64;
    let note = format!(
        "A node's time leaves out its waiting at barriers. The nodes sent each other {}, or {} bytes for each base read.",
        text::bytes(sent),
        per_base(sent)
    );
    card("Phases", &note, &table)
}

fn faults(job: &Job) -> String {
    if job.faults.is_empty() {
        return String::new();
    }
    let rows = job.faults.iter().enumerate().map(|(index, fault)| {
        let node = fault.node.map_or("–".into(), |node| node.to_string());
        [(index + 1).to_string(), text::seconds(fault.at_seconds), fault.phase.clone(), node, fault.what.clone()]
    });
    let table = table("wide prose", ["Fault", "At", "Phase", "Node", "What happened"], rows);
    card("Faults survived", "They cost time, and changed no result.", &table)
}

/// The card that lists the files of reads.
pub fn sources(job: &Job) -> String {
    let note = format!("Each batch of reads was kept on {}.", plural(job.copies, "node"));
    card("Input", &note, &table("", ["Source"], job.sources.iter().map(|source| [source.clone()])))
}
