//! Says what part of its time the team is losing to each member.
//!
//! Each member reports for what part of the time it was stopped, was running, was waiting for its disk, and had each of
//! its [links](super::slow_links) busy. A member is blamed for as much of each as it has beyond twice the usual, and only while the others
//! are waiting. Trouble that all hosts share is therefore blamed on none.
//!
//! Blame is *excused* as far as leaving the member out would not end the waiting: while it computes, or moves data as fast
//! as a usual member can and as it has itself, and while it reads a source or gathers or publishes the contigs. A hot shard would be as hot elsewhere, and a
//! host at half speed is given less work instead. A link is also excused while its frames take hardly longer than any frame must:
//! what holds it back is then how little may be on its way at once, and another host's link would be as busy.

use std::collections::BTreeMap;

use super::roster::Roster;
use super::slow_links::SlowLinks;
use crate::protocol::messages::{Effort, Phase};

/// How a member holds others up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cause {
    Stops,
    /// It waits for nobody, and yet it has not done its part.
    Program,
    Disk,
    /// By its links to the host of this node, or by those that no report names.
    Network(Option<usize>),
}

/// Parts of the team's time.
#[derive(Default)]
pub(super) struct Blame {
    /// For which the others wait for this member, even if that is excused.
    pub waited: f32,
    /// What its links have cost, but is excused only by speeds, which a lossy host can reach too.
    pub excused_links: f32,
    /// What is not excused. It adds up to 1 at most.
    pub lost: Vec<(Cause, f32)>,
}

/// A disk that seems idle may have been busy between two looks at it, for about this part of the time.
const UNSEEN_DISK_WORK: f32 = 0.06;
/// A disk that takes less than this for a batch is not slow, however quick the others are.
const SLOW_DISK_SECONDS: f32 = 0.05;
/// A host's links together cost at most this many times what the busiest of them does.
const LINKS_IN_TURN: f32 = 3.0;
/// A frame that waits a round trip for the one before it to be acknowledged takes so many times the latency.
const PROMPT_FRAME: f32 = 3.0;

pub(super) fn blame(roster: &Roster, slow_links: &mut SlowLinks, passed: f32) -> BTreeMap<usize, Blame> {
    // A host goes by the number of its first member.
    let (mut firsts, mut host_of, mut efforts) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    for (node, report) in roster.reports() {
        let host = *firsts.entry(roster.host_of(node)).or_insert(node);
        host_of.insert(node, host);
        efforts.entry(host).or_default().push(report.effort);
    }
    let (time_outs, delaying) = (passed / roster.manifest().view.link_timeout.as_secs_f32(), roster.delaying_host());
    let networks = slow_links.networks(&efforts, &host_of, time_outs, |host| delaying == Some(roster.host_of(host)));
    // The nodes of a host share its disk and its network, so these are their means. The frames are of the node that gets the most.
    let hosts = BTreeMap::from_iter(efforts.iter().map(|(&host, efforts)| {
        let mean = |figure: fn(&Effort) -> f32| efforts.iter().map(figure).sum::<f32>() / efforts.len() as f32;
        let (cores, on_disk, best_speed) = (mean(|it| it.cores), mean(|it| it.on_disk), mean(|it| it.best_speed));
        let frames = efforts.iter().map(|it| it.frames).fold(0.0, f32::max);
        let speed = mean(|it| it.speed).max(networks[&host].delivered / efforts.len() as f32);
        (host, Effort { cores, on_disk, speed, best_speed, frames, ..Effort::default() })
    }));

    let usual = |figure: fn(&Effort) -> f32| median(efforts.values().flatten().map(figure));
    let (usual_stops, usual_running, usual_writing) =
        (usual(|it| it.stopped), usual(|it| it.running), usual(|it| it.on_disk));
    let (usual_speed, usual_on_disk) = (usual(Effort::capacity), median(hosts.values().map(|host| host.on_disk)));
    let usual_traffic = usual(|it| it.speed).max(1.0);
    let usual_disk_speed = usual_speed.max(usual(|it| it.speed / (it.on_disk + UNSEEN_DISK_WORK)));
    // What all links into a usual other host come to, if the busiest is like the rest. A member's own are no measure for it:
    // they are idle once its partners have sent all that they have, while those that it still sends to are as busy as before.
    let other_links = median_of_others(efforts.values().flatten().map(|it| it.other_links.busy));
    let usual_links = |own: &Effort| other_links(own.other_links.busy) * (1.0 + 1.0 / (hosts.len().max(3) - 2) as f32);
    let (usual_frames, usual_latency) = (usual(|it| it.frames), usual(|it| it.disk_latency));
    let usual_slowest = usual(|it| it.slowest_link.map_or(0.0, |(_, link)| link.busy));
    let time_of_frame = usual(|it| it.links().map(|link| link.busy).sum::<f32>() / it.frames.max(1.0));
    let prompt_delay = PROMPT_FRAME * usual(|it| it.latency);
    // The part of the busy time between two hosts that is excused by prompt frames.
    let promptness = |a: usize, b: usize| {
        let named = [(a, b), (b, a)].into_iter().flat_map(|(from, to)| efforts[&to].iter().map(move |it| (from, it)));
        let links = named.filter_map(|(from, it)| {
            let (_, link) = it.slowest_link.filter(|(node, _)| host_of.get(node) == Some(&from))?;
            Some((link.busy, excuse(0.5 * prompt_delay / it.frame_delay.max(f32::MIN_POSITIVE))))
        });
        let (excused, all) = links.fold((0.0, f32::MIN_POSITIVE), |sum, it| (sum.0 + it.0 * it.1, sum.1 + it.0));
        excused / all
    };
    let all_running: f32 = efforts.values().flatten().map(|it| it.running).sum();
    let publisher = roster.members.first().filter(|_| !roster.config.spec.parts);

    let (mut blames, mut most_excused) = (BTreeMap::new(), 0f32);
    for (node, report) in roster.reports() {
        let (effort, host, network) = (report.effort, &hosts[&host_of[&node]], &networks[&host_of[&node]]);
        let is_publishing = (publisher == Some(&node) || report.is_publisher) && report.phase == Phase::PUBLISH;
        // One whole core excuses everything, since one thread may be all that can take a link's frames.
        let hard_work = excuse((host.cores / 2.0).max(is_publishing.into()));
        let excuse_at = |usual: f32| hard_work.max(excuse(host.speed / usual.max(host.best_speed)));
        // A slow source would be as slow elsewhere, but the disk on which its batches are saved would not.
        let has_slow_disk = effort.on_disk > 0.5 && effort.disk_latency > SLOW_DISK_SECONDS.max(4.0 * usual_latency);
        let is_reading_source = report.phase == Phase::INGEST && !has_slow_disk;
        let own_work = excuse(effort.computing().max(is_reading_source.into()));
        let busiest = effort.slowest_link.and_then(|(partner, _)| host_of.get(&partner).copied());
        let excuse_by = |partner: usize| {
            // A host gets no more than its share from a partner that has many to serve. That excuses none of its other links.
            let is_serving = Some(partner) == busiest && hosts[&partner].speed > 2.0 * host.speed;
            // An acknowledgement may be waiting for the disk of any one of the partner's nodes.
            let on_disk = efforts[&partner].iter().map(|it| it.on_disk).fold(0.0, f32::max);
            excuse(on_disk.max(hosts[&partner].speed / usual_speed * f32::from(is_serving)))
        };
        // Among many slow hosts, a sound one may have the most slow links. Its heartbeats are on time, and theirs are not.
        let has_late_partner = !roster.is_late(node) && busiest.is_some_and(|partner| roster.is_late(partner));
        // A disk that is slow for one node only is its own.
        let on_own_disk = beyond(effort.on_disk, usual_writing) * f32::from(has_slow_disk);
        let own = [
            // A node that is flooded with frames is late for its readings too.
            (Cause::Stops, beyond(effort.stopped, usual_stops), excuse(host.speed / usual_speed.max(host.best_speed))),
            (Cause::Disk, beyond(host.on_disk, usual_on_disk).max(on_own_disk), excuse_at(usual_disk_speed)),
            (Cause::Program, beyond(effort.running, usual_running), own_work.max(excuse_at(usual_speed))),
        ];
        // The head of a row takes part in every reduction with many links, each of which is as quick as any.
        let usual_links = usual_links(&effort) + time_of_frame * (host.frames - usual_frames).max(0.0);
        let busy = network.links.iter().map(|&(_, busy)| busy).sum::<f32>().max(f32::MIN_POSITIVE);
        // In a large team, one link that crawls is lost in the sum over many quick ones, though every step waits for it.
        let slow = beyond(busy, usual_links).max(beyond(network.slowest, usual_slowest));
        // Many links that are each a little busy are so side by side, as when their pings wait behind one batch.
        let slowest = network.slowest_both_ways.max(effort.slowest_link.map_or(0.0, |(_, link)| link.busy));
        let slow = slow.min(LINKS_IN_TURN * slowest) * f32::from(!has_late_partner);
        let excuse_of = |partner: Option<usize>| {
            let by_frames = partner.map_or(0.0, |partner| promptness(host_of[&node], partner));
            partner.or(busiest).map_or(0.0, excuse_by).max(excuse_at(usual_speed)).max(by_frames)
        };
        let links = network.links.iter().map(|&(to, part)| (Cause::Network(to), slow * part / busy, excuse_of(to)));
        // Links are also busy while their host is stopped or waits for its disk, so they get only the time that is left.
        let others_waiting = 1.0 - (all_running - effort.running) / (host_of.len() - 1).max(1) as f32;
        let (mut blame, mut left) = (Blame::default(), others_waiting);
        for (cause, part, excuse) in own.into_iter().chain(links) {
            let lost = (part * others_waiting * (1.0 - excuse)).min(left);
            (blame.waited, left) = (blame.waited + part * others_waiting, left - lost);
            blame.lost.extend((lost > 0.0).then_some((cause, lost)));
        }
        // Nor does a lossy host move four times as much as the others, as one does that gets all of a client's batches.
        // While reads are saved it moves no more than the others at all, but a host with busy partners does.
        let lead = if report.phase == Phase::INGEST { 1.5 } else { 4.0 };
        let beyond_doubt = hard_work.max(excuse(host.speed / (2.0 * lead * usual_traffic)));
        blame.excused_links = (slow * others_waiting - (others_waiting - left)).max(0.0) * (1.0 - beyond_doubt);
        most_excused = most_excused.max(blame.waited.min(others_waiting) - (others_waiting - left));
        blames.insert(node, blame);
    }
    // While the team waits longer for a member that is excused, it would gain nothing without this one.
    blames
        .values_mut()
        .filter(|it| it.waited < most_excused)
        .for_each(|it| (it.lost, it.excused_links) = Default::default());
    blames
}

/// The part of the time that would be saved if something took only twice the usual time. Links are busy side by side, so
/// their sum may be more than all of the time.
fn beyond(busy: f32, usual: f32) -> f32 {
    (busy - 2.0 * usual).max(0.0) / busy.max(1.0)
}

/// Half of the full effort excuses everything. Less excuses little.
fn excuse(effort: f32) -> f32 {
    (2.0 * effort).min(1.0).powi(4)
}

/// Of an even number of values, it is the lower of the middle two.
pub(super) fn median(values: impl Iterator<Item = f32>) -> f32 {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by(f32::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
}

/// Gives the median of the `values` without a certain one of them. Of an even number, it is the higher of the middle two.
fn median_of_others(values: impl Iterator<Item = f32>) -> impl Fn(f32) -> f32 {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by(f32::total_cmp);
    let middle = values.len().saturating_sub(1) / 2;
    move |own| values.get(middle + usize::from(own <= values[middle])).copied().unwrap_or(own)
}
