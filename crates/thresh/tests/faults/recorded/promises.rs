//! Checks a history against the five promises of `tests/promises.md`.
//!
//! 1. An acknowledged batch is on two nodes, on two hosts, and survives the loss of any one.
//! 2. Every count is exact, and each read counts once.
//! 3. A lookup after counting sees every read.
//! 4. Finished contigs are the reference's, whatever failed.
//! 5. If too much is lost, the job fails with an error and no contigs. Otherwise it is only delayed.
//!
//! Events are in the order in which they happened, so an event's index stands for its time.

use std::collections::{BTreeMap, BTreeSet};

use super::history::{Disk, Ending, Event, Expected};
use super::workload::canonical;

/// Part of the error of a node that refuses to overwrite finished results.
pub const FINISHED_OUT: &str = "holds a finished ";

type Check = fn(&Expected, &[Event], &mut Vec<String>);

/// Gives the number of each broken promise with what was seen. It is empty if all were kept.
pub fn check(expected: &Expected, events: &[Event]) -> Vec<(u8, String)> {
    let has_lost_disks = events.iter().any(|it| matches!(it, Event::Fault { disk, .. } if *disk != Disk::Intact));
    let checks: [(u8, Check); 10] = [
        (1, acknowledged_by_two_hosts),
        (1, saved_batches_stay),
        (2, each_read_is_in_one_batch),
        (2, totals_are_exact),
        (3, lookups_are_exact),
        (3, nothing_comes_before_the_streams_end),
        (4, results_are_the_references),
        (4, only_killed_nodes_are_lost),
        (5, exits_are_honest),
        (if has_lost_disks { 1 } else { 5 }, finishes_when_it_must),
    ];
    let run = |(promise, check): (u8, Check)| {
        let mut broken = Vec::new();
        check(expected, events, &mut broken);
        broken.into_iter().map(move |seen| (promise, seen))
    };
    checks.into_iter().flat_map(run).collect()
}

/// Between the first offer of a batch's reads and its acknowledgement, nodes of two hosts must have run.
fn acknowledged_by_two_hosts(expected: &Expected, events: &[Event], broken: &mut Vec<String>) {
    let was_down = |node: &usize, from: usize, to: usize| {
        let is_up = |event: &Event| matches!(event, Event::Up(nodes) if nodes.contains(node));
        let mut since_up = events[..from].iter().rev().take_while(|event| !is_up(event));
        since_up.any(|it| matches!(it, Event::Down(nodes) if nodes.contains(node)))
            && !events[from..to].iter().any(is_up)
    };
    for stream in (0..expected.streams.len()).filter(|_| !expected.hosts.is_empty()) {
        let mut end = 0;
        for (ordinal, (saved_at, reads)) in first_acknowledgements(events, stream) {
            end += reads;
            let covers = |it: &Event| matches!(*it, Event::Offered { stream: s, reads } if s == stream && reads >= end);
            let offered_at = events.iter().position(covers).unwrap_or(0).min(saved_at);
            let running = (0..expected.hosts.len()).filter(|node| !was_down(node, offered_at, saved_at));
            let hosts: BTreeSet<_> = running.map(|node| expected.hosts[node]).collect();
            if hosts.len() < 2 {
                broken.push(format!(
                    "batch {ordinal} of stream {stream} was acknowledged while only hosts {hosts:?} ran"
                ));
            }
        }
    }
}

/// A job that accepts other reads under the name of an acknowledged batch has lost that batch, or overwritten it.
/// One that refuses the true reads can no longer finish with it.
///
/// Every member knows what has been acknowledged, so only the loss of half of all disks can excuse either.
fn saved_batches_stay(expected: &Expected, events: &[Event], broken: &mut Vec<String>) {
    let refusals = ["other reads", "cannot be added to", "more has been saved", "has no batch"];
    let (mut harmed, mut closed) = (BTreeSet::<usize>::new(), BTreeSet::new());
    for event in events {
        let may_have_forgotten = |harmed: &BTreeSet<usize>| harmed.len() >= expected.hosts.len().div_ceil(2).max(2);
        match event {
            Event::Fault { nodes, disk, .. } if *disk != Disk::Intact => harmed.extend(nodes),
            Event::Closed { stream, .. } => _ = closed.insert(stream),
            Event::Saved { stream, ordinal, is_altered: true, .. }
                if !may_have_forgotten(&harmed) || closed.contains(stream) =>
            {
                broken.push(format!("batch {ordinal} of stream {stream} was saved again with other reads"));
            }
            Event::ClientExit { error, sent_altered_reads: false, .. }
                if !may_have_forgotten(&harmed) && refusals.iter().any(|it| error.contains(it)) =>
            {
                broken.push(format!("the true reads were refused: {error}"));
            }
            _ => {}
        }
    }
}

fn each_read_is_in_one_batch(expected: &Expected, events: &[Event], broken: &mut Vec<String>) {
    let firsts: Vec<_> = (0..expected.streams.len()).map(|stream| first_acknowledgements(events, stream)).collect();
    for event in events {
        match *event {
            Event::Saved { stream, ordinal, reads, is_altered: false } if reads != firsts[stream][&ordinal].1 => {
                broken.push(format!("batch {ordinal} of stream {stream} changed its size"));
            }
            Event::Closed { stream, batches } => {
                let (saved, all) = (firsts[stream].values().map(|it| it.1).sum::<usize>(), expected.streams[stream]);
                if !firsts[stream].keys().copied().eq(0..batches) || saved != all {
                    broken.push(format!("stream {stream} was closed with {saved} of its {all} reads acknowledged"));
                }
            }
            _ => {}
        }
    }
}

fn totals_are_exact(expected: &Expected, events: &[Event], broken: &mut Vec<String>) {
    for event in events {
        if let (Event::Totals(found), Some(right)) = (event, &expected.totals)
            && found != right
        {
            broken.push(format!(
                "run.json and spectrum.tsv have {:.150}, not {:.150}",
                format!("{found:?}"),
                format!("{right:?}")
            ));
        }
    }
}

/// A job answers only once it has counted everything, so every answer must be the final count.
fn lookups_are_exact(expected: &Expected, events: &[Event], broken: &mut Vec<String>) {
    let right = |kmer: &str| expected.counts.get(&canonical(kmer)).copied().unwrap_or(0);
    for event in events {
        let Event::Lookup { asked, answers } = event else { continue };
        if !answers.iter().map(|(kmer, _)| kmer).eq(asked) {
            broken.push("a lookup was answered for other k-mers than it named".to_owned());
        }
        if let Some((kmer, count)) = answers.iter().find(|(kmer, count)| *count != right(kmer)) {
            broken.push(format!("a lookup gave {count} for {kmer}, which occurs {} times", right(kmer)));
        }
    }
}

fn nothing_comes_before_the_streams_end(expected: &Expected, events: &[Event], broken: &mut Vec<String>) {
    let mut open: BTreeSet<_> = (0..expected.streams.len()).collect();
    for event in events {
        match event {
            Event::Ended(stream) => _ = open.remove(stream),
            Event::Lookup { .. } | Event::Output(_) if !open.is_empty() => {
                broken.push(format!("there were counts or contigs before streams {open:?} had ended"));
            }
            _ => {}
        }
    }
}

fn results_are_the_references(expected: &Expected, events: &[Event], broken: &mut Vec<String>) {
    for event in events {
        if let Event::Output(digest) = event
            && *digest != expected.digest
        {
            broken.push(format!("the results have digest {digest}, and the reference's have {}", expected.digest));
        }
    }
}

fn only_killed_nodes_are_lost(_: &Expected, events: &[Event], broken: &mut Vec<String>) {
    let mut killed = BTreeSet::<usize>::new();
    for event in events.iter().filter(|_| events.iter().any(|it| matches!(it, Event::OnlyKilledMayBeLost))) {
        match event {
            Event::Fault { kind, nodes, .. } if kind == "kill" => killed.extend(nodes),
            Event::Recovered(faults) => {
                let mut lost: Vec<usize> = faults.iter().filter_map(|fault| fault.node).collect();
                lost.sort();
                if !lost.iter().eq(&killed) {
                    broken.push(format!("nodes {lost:?} were lost, though {killed:?} were killed"));
                }
            }
            _ => {}
        }
    }
}

/// An exit code of 0 means that there are contigs, a failure says why, and nothing panics or hangs.
fn exits_are_honest(expected: &Expected, events: &[Event], broken: &mut Vec<String>) {
    let has_output = has_output(events);
    broken.extend(events.iter().filter_map(|event| match event {
        Event::NodeExit { code: Some(0), .. } => (!has_output).then(|| format!("{event:?}, and there are no contigs")),
        Event::NodeExit { error: Some(error), .. } if !error.starts_with("error") => {
            Some(format!("{event:?} has no explanation"))
        }
        Event::Panic(message) => Some(format!("a node panicked: {message}")),
        Event::TimedOut { running, .. } if !running.is_empty() && !must_finish(expected, events) => {
            Some(format!("nodes {running:?} neither finished nor gave up"))
        }
        _ => None,
    }));
    if expected.ending == Ending::Fail && has_output {
        broken.push("there are contigs, though the job had to fail".to_owned());
    }
    if !has_output && !events.iter().any(|event| matches!(event, Event::NodeExit { .. })) {
        broken.push("there are no contigs, and no node said that the job had failed".to_owned());
    }
}

fn finishes_when_it_must(expected: &Expected, events: &[Event], broken: &mut Vec<String>) {
    if !must_finish(expected, events) {
        return;
    }
    let mut may_fail = false;
    for event in events {
        match event {
            Event::MayFail(now) => may_fail = *now,
            // A random fault can make a node miss the end of a job that exits as soon as it has published.
            Event::Output(_) if expected.ending == Ending::FinishIfSurvivable && !expected.serves => may_fail = true,
            // A node on another machine has no error here, and may have been hit by a fault.
            Event::NodeExit { code, error: Some(error), .. }
                if *code != Some(0) && !may_fail && !error.contains(FINISHED_OUT) =>
            {
                broken.push(format!("{event:?}, though every fault was survivable"));
            }
            Event::TimedOut { waiting_for, .. } => broken.push(format!("waited in vain for {waiting_for}")),
            _ => {}
        }
    }
    if !has_output(events) {
        broken.push("there are no contigs, though every fault was survivable".to_owned());
    } else if expected.serves && !events.iter().any(|event| matches!(event, Event::Lookup { .. })) {
        broken.push("no lookup was answered, though every fault was survivable".to_owned());
    }
}

fn must_finish(expected: &Expected, events: &[Event]) -> bool {
    let loses_one_host_at_most = |between_recoveries: &[Event]| {
        let losses = between_recoveries.iter().flat_map(|event| match event {
            Event::Fault { nodes, disk, .. } if *disk != Disk::Intact => &nodes[..],
            _ => &[],
        });
        losses.map(|&node| expected.hosts[node]).collect::<BTreeSet<_>>().len() <= 1
    };
    match expected.ending {
        Ending::FinishIfSurvivable => events.split(|it| matches!(it, Event::Recovered(_))).all(loses_one_host_at_most),
        ending => ending == Ending::Finish,
    }
}

fn has_output(events: &[Event]) -> bool {
    events.iter().any(|event| matches!(event, Event::Output(_)))
}

/// Maps the ordinal of each acknowledged batch to the index of its first acknowledgement and its number of reads.
pub fn first_acknowledgements(events: &[Event], of_stream: usize) -> BTreeMap<usize, (usize, usize)> {
    let mut firsts = BTreeMap::new();
    for (at, event) in events.iter().enumerate() {
        if let Event::Saved { stream, ordinal, reads, is_altered: false } = *event
            && stream == of_stream
        {
            firsts.entry(ordinal).or_insert((at, reads));
        }
    }
    firsts
}

/// Counts what a history exercised, so that a pass can be seen to mean something.
pub fn add_to_summary(summary: &mut BTreeMap<String, usize>, events: &[Event]) {
    let mut add = |what: &str, number| *summary.entry(what.to_owned()).or_default() += number;
    for event in events {
        match event {
            Event::Fault { kind, disk: Disk::Intact, .. } => add(&format!("fault: {kind}"), 1),
            Event::Fault { kind, disk, .. } => add(&format!("fault: {kind}, disk {disk:?}"), 1),
            Event::Saved { .. } => add("acknowledgements", 1),
            Event::ClientExit { code: Some(1), sent_altered_reads: true, .. } => add("altered reads refused", 1),
            Event::Lookup { answers, .. } => add("k-mers looked up", answers.len()),
            _ => {}
        }
    }
    if let Some(Event::Recovered(faults)) = events.iter().rfind(|event| matches!(event, Event::Recovered(_))) {
        faults.iter().for_each(|fault| add(&format!("noticed by the job in {}", fault.phase), 1));
    }
    add(if has_output(events) { "jobs with contigs" } else { "jobs without contigs" }, 1);
}
