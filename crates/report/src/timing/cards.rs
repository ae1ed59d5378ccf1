//! The cards of the report that show where the time went.

use std::collections::BTreeMap;

use super::{Cause, Holdups, Stretch, Timing};
use crate::chart::{Axis, Chart};
use crate::html::{card, table};
use crate::text::{self, plural, seconds};

const WIDTH: f64 = 1120.0;
/// The timeline has at most so many rows of nodes, and so many columns, whatever the size of the job.
const MOST_ROWS: usize = 48;
const COLUMNS: usize = 260;

pub(crate) fn cards(timing: &Timing) -> String {
    [timeline(timing), phases(timing), holdups(&timing.holdups)].concat()
}

/// How much of one cell of the timeline the nodes were at work, and how much of their cores was lost meanwhile.
#[derive(Clone, Copy, Default)]
struct Cell {
    working: f64,
    stolen: f64,
}

/// Draws a row for each of the nodes that were at work longest, in that order, and a sample of the rest.
fn timeline(timing: &Timing) -> String {
    let (nodes, end) = (&timing.trace.nodes, timing.total.times.seconds);
    if nodes.is_empty() || end <= 0.0 {
        return String::new();
    }
    let (shown, width) = (shown_ranks(timing), end / COLUMNS as f64);
    let mut cells = vec![[Cell::default(); COLUMNS]; shown.len()];
    for part in timing.trace.steps().flat_map(|(_, parts)| parts) {
        let Some(row) = shown.iter().position(|&rank| rank == part.rank) else { continue };
        let (from, to) = (part.begin / width, part.done() / width);
        let stolen = part.used.stolen() / part.cores() / (part.done() - part.begin).max(width);
        for (column, cell) in cells[row].iter_mut().enumerate().take(to.ceil() as usize).skip(from as usize) {
            let covered = to.min(column as f64 + 1.0) - from.max(column as f64);
            (cell.working, cell.stolen) = (cell.working + covered, cell.stolen + covered * stolen);
        }
    }
    let labels = shown.iter().rev().map(|&rank| nodes[rank].node.to_string()).enumerate();
    let y = Axis::slots(shown.len(), labels.rev().step_by(shown.len().div_ceil(MOST_ROWS / 2)));
    let height = 60.0 + (8.0 * shown.len() as f64).max(14.0 * shown.len().min(MOST_ROWS / 2) as f64);
    let mut chart = Chart::of_size("Timeline", (WIDTH, height), "since the start", Axis::linear(end, seconds), y);
    let class = |cell: &Cell| match (cell.working, cell.stolen / cell.working) {
        (..0.2, _) => None,
        (_, 0.15..) => Some("red"),
        (..0.7, _) => Some("solid shade-2"),
        _ => Some("solid"),
    };
    let mut boxes = BTreeMap::<_, Vec<_>>::new();
    for (row, cells) in cells.iter().rev().enumerate() {
        let (row, mut from) = (row as f64, 0.0);
        for run in cells.chunk_by(|a, b| class(a) == class(b)) {
            let to = from + width * run.len() as f64;
            boxes.entry(class(&run[0])).or_default().push([(from, row + 0.08), (to, row + 0.92)]);
            from = to;
        }
    }
    boxes.into_iter().filter_map(|(class, it)| Some((class?, it))).for_each(|(class, it)| chart.boxes(class, it));
    let mut from = 0.0;
    for steps in timing.steps.chunk_by(|a, b| a.name.phase == b.name.phase) {
        let (name, length) = (&steps[0].name.phase, steps.iter().map(|step| step.times.seconds).sum::<f64>());
        if length / end * WIDTH > 7.5 * name.len() as f64 {
            chart.divide(from, name);
        }
        from += length;
    }
    let note = format!(
        "A row for {}, of which those that held the job up longest come first. A node is at work where its row is \
         filled, and waits for others where it is empty. Red is work during which over 15% of its CPU was stolen.",
        if shown.len() == nodes.len() { "each node".to_owned() } else { format!("{} of the nodes", shown.len()) }
    );
    card("Timeline", &note, &chart.finish())
}

fn shown_ranks(timing: &Timing) -> Vec<usize> {
    let (nodes, worst) = (&timing.trace.nodes, &timing.holdups.worst);
    let mut shown = Vec::from_iter(worst.iter().filter_map(|it| nodes.iter().position(|node| node.node == it.node)));
    let others = Vec::from_iter((0..nodes.len()).filter(|rank| !shown.contains(rank)));
    let wanted = others.len().min(MOST_ROWS - shown.len());
    shown.extend((0..wanted).map(|at| others[at * others.len() / wanted]));
    shown
}

fn phases(timing: &Timing) -> String {
    let row = |Stretch { phase, steps, times, shares }: &Stretch| {
        let times = [times.seconds, times.half_done, times.most_done, times.last_done].map(|it| format!("{it:.2}"));
        let shares = shares.named().map(|(_, share)| format!("{:.0}%", 100.0 * share));
        let mut cells = [phase.replace(',', ", "), steps.to_string()].into_iter().chain(times).chain(shares);
        std::array::from_fn(|_| cells.next().expect("there is a cell for each column"))
    };
    let rows = Vec::from_iter([&timing.total].into_iter().chain(&timing.phases).map(row));
    let heads = [
        "Phase",
        "Steps",
        "Seconds",
        "Half done",
        "90%",
        "Last",
        "Computing",
        "Sending",
        "Disk",
        "Taken",
        "Idle",
        "At a barrier",
    ];
    let (limit, length) = (&timing.limit, timing.total.times.seconds);
    let note = format!(
        "The steps took {}, and these hosts could not do their work in under {}: the cores need {} for thresh and {} \
         for the network, and the links {} at {}/s. Each phase adds up when half, 90% and the last of the nodes were \
         done with each step. The shares are of the cores' time until the 90%. Taken is what other programs and \
         machines took.",
        seconds(length),
        seconds(limit.seconds),
        seconds(limit.computing_seconds),
        seconds(limit.network_cpu_seconds),
        seconds(limit.link_seconds),
        text::bytes(limit.link_bytes_per_second as f64),
    );
    card("Where the time went", &note, &table("wide", heads, rows.into_iter()))
}

fn holdups(Holdups { causes, last_nodes, worst }: &Holdups) -> String {
    let rows = worst.iter().map(|it| {
        let stolen = format!("{:.0}%", 100.0 * it.stolen);
        [
            it.node.to_string(),
            it.host.clone(),
            seconds(it.seconds),
            it.steps.to_string(),
            stolen,
            reasons(&it.causes, 2),
        ]
    });
    let note = format!(
        "The job spent {} waiting for the last tenth of its nodes: {}. {} came last in some step.",
        seconds(causes.values().sum()),
        reasons(causes, usize::MAX),
        plural(*last_nodes, "node"),
    );
    let heads = ["Node", "Host", "Held up", "Steps", "Stolen", "Mostly because of"];
    card("Who held the job up", &note, &table("wide prose", heads, rows))
}

/// Lists so many causes, the greatest first.
fn reasons(causes: &BTreeMap<Cause, f64>, most: usize) -> String {
    let mut causes = Vec::from_iter(causes);
    causes.sort_by(|a, b| b.1.total_cmp(a.1));
    let reasons = causes.iter().take(most).map(|&(cause, &time)| format!("{} ({})", cause.in_words(), seconds(time)));
    Vec::from_iter(reasons).join("; ")
}
