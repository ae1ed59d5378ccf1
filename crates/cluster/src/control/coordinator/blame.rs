//! Says what part of its time the team is losing to each member.
//!
//! Each member reports for what part of the time it was stopped, was running, was writing to its disk, and had each of
//! its links busy. A member is blamed for as much of each as it has beyond twice the usual, and only while the others
//! are waiting. Trouble that all hosts share is therefore blamed on none.
//!
//! A link has two ends. It counts against the host whose links have been the slower in all, since a sick host is at one end of
//! every slow link and its partners are not.
//!
//! Blame is *excused* as far as leaving the member out would not end the waiting: while it computes, or moves data as fast
//! as a usual member can, and while it reads a source or gathers the contigs. A hot shard would be as hot elsewhere, and a
//! host at half speed is given less work instead.

use std::collections::BTreeMap;

use super::roster::Roster;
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
    /// What is not excused. It adds up to 1 at most.
    pub lost: Vec<(Cause, f32)>,
}

/// The reports of one host's members. A host goes by the number of its first member.
type Hosts = BTreeMap<usize, Vec<Effort>>;

/// How slow the links of each host have lately been: the squares of their busy parts, added up over links and time. So one
/// slow link weighs more than the many quick ones of a host that relays.
pub(super) type Suspicion = BTreeMap<usize, f32>;

pub(super) fn blame(roster: &Roster, suspicion: &mut Suspicion, passed: f32) -> BTreeMap<usize, Blame> {
    let kept = (-passed / roster.manifest().view.link_timeout.as_secs_f32()).exp();
    suspicion.values_mut().for_each(|it| *it *= kept);
    let (mut firsts, mut host_of, mut hosts) = (BTreeMap::new(), BTreeMap::new(), Hosts::new());
    for (node, report) in roster.reports() {
        let host = *firsts.entry(roster.host_of(node)).or_insert(node);
        host_of.insert(node, host);
        hosts.entry(host).or_default().push(report.effort);
    }
    let usual = |figure: fn(&Effort) -> f32| median(hosts.values().flatten().map(figure));
    let (usual_stops, usual_running, usual_speed) =
        (usual(|it| it.stopped), usual(|it| it.running), usual(Effort::capacity));
    let usual_writing = median(hosts.values().map(|host| mean(host, |it| it.writing)));
    let (networks, all_running) =
        (networks(&hosts, &host_of, suspicion, passed), hosts.values().flatten().map(|it| it.running).sum::<f32>());
    let usual_disk_speed = usual_speed.max(usual(|it| it.speed / (it.writing + 0.06)));
    let speed_of = |host| mean(&hosts[&host], |it| it.speed).max(networks[&host].delivered / hosts[&host].len() as f32);
    let publisher = roster.members.first().filter(|_| !roster.config.spec.parts);
    let mut blames = BTreeMap::new();
    for (node, report) in roster.reports() {
        let (effort, host, network) = (report.effort, &hosts[&host_of[&node]], &networks[&host_of[&node]]);
        let others_waiting = 1.0 - (all_running - effort.running) / (host_of.len() - 1).max(1) as f32;
        let is_publishing = publisher == Some(&node) && report.phase == Phase::PUBLISH;
        // The nodes of a host share its disk and its network, and so their excuses. A whole core is a full one.
        let speed = speed_of(host_of[&node]);
        let excuse_at =
            |usual: f32| excuse((mean(host, |it| it.cores) / 2.0).max(speed / usual).max(is_publishing.into()));
        let host_excuse = excuse_at(usual_speed);
        let own_excuse = excuse(effort.computing().max((report.phase == Phase::INGEST).into())).max(host_excuse);
        let own = [
            (Cause::Stops, beyond(effort.stopped, usual_stops), 0.0),
            (Cause::Disk, beyond(mean(host, |it| it.writing), usual_writing), excuse_at(usual_disk_speed)),
            (Cause::Program, beyond(effort.running, usual_running), own_excuse),
        ];
        // A host gets no more than its share from a partner that has many to serve.
        let partner = effort.slowest_link.and_then(|(partner, _)| host_of.get(&partner));
        let partner_speed = partner.map(|&partner| speed_of(partner)).filter(|&it| it > 2.0 * speed);
        let link_excuse = host_excuse.max(excuse(partner_speed.unwrap_or(0.0) / usual_speed));
        let links = network.parts.iter().map(|&(partner, part)| (Cause::Network(partner), part, link_excuse));
        // Links are also busy while their host is stopped or writes, so they get only the time that is left.
        let (mut blame, mut left) = (Blame::default(), others_waiting);
        for (cause, part, excuse) in own.into_iter().chain(links) {
            let lost = (part * others_waiting * (1.0 - excuse)).min(left);
            (blame.waited, left) = (blame.waited + part * others_waiting, left - lost);
            blame.lost.extend((lost > 0.0).then_some((cause, lost)));
        }
        blames.insert(node, blame);
    }
    blames
}

/// What the reports say of one host's network.
#[derive(Default)]
struct Network {
    /// The part of the time that is blamed on its links to each host.
    parts: Vec<(Option<usize>, f32)>,
    /// The bytes that get from it to other hosts in a second, over the links that they have named.
    delivered: f32,
}

fn networks(
    hosts: &Hosts,
    host_of: &BTreeMap<usize, usize>,
    suspicion: &mut Suspicion,
    passed: f32,
) -> BTreeMap<usize, Network> {
    let mut networks = BTreeMap::from_iter(hosts.keys().map(|&host| (host, Network::default())));
    // With two hosts, a slow link could be the fault of either.
    if hosts.len() < 3 {
        return networks;
    }
    let (mut named, mut unnamed) = (BTreeMap::<_, f32>::new(), BTreeMap::new());
    for (&host, efforts) in hosts {
        unnamed.insert(host, efforts.iter().map(|it| it.other_links.busy).fold(0.0, f32::max));
        for (node, link) in efforts.iter().filter_map(|effort| effort.slowest_link) {
            let Some(&from) = host_of.get(&node) else { continue };
            named.entry((from, host)).and_modify(|busy| *busy = busy.max(link.busy)).or_insert(link.busy);
            networks.entry(from).or_default().delivered += link.speed;
        }
    }
    let square = |(partner, busy): (Option<usize>, f32)| busy * busy / partner.map_or(hosts.len() - 2, |_| 1) as f32;
    let ends = named.iter().flat_map(|(&(a, b), &busy)| [(a, (Some(b), busy)), (b, (Some(a), busy))]);
    for (host, links) in ends.chain(unnamed.iter().map(|(&host, &busy)| (host, (None, busy)))) {
        *suspicion.entry(host).or_default() += square(links) * passed;
    }
    unnamed.iter().for_each(|(&host, &busy)| networks.entry(host).or_default().parts.push((None, busy)));
    for (&(a, b), &busy) in &named {
        let (worse, partner) = if (suspicion[&a], a) > (suspicion[&b], b) { (a, b) } else { (b, a) };
        networks.entry(worse).or_default().parts.push((Some(partner), busy));
    }
    // What all links into a usual host come to, if the busiest is like the rest. A host may be named for as many again.
    let usual = median(unnamed.values().copied()) * (hosts.len() - 1) as f32 / (hosts.len() - 2) as f32;
    for Network { parts, .. } in networks.values_mut() {
        let busy: f32 = parts.iter().map(|(_, busy)| busy).sum();
        let all_squares: f32 = parts.iter().map(|&part| square(part)).sum();
        parts
            .iter_mut()
            .for_each(|part| part.1 = beyond(busy, usual) * square(*part) / all_squares.max(f32::MIN_POSITIVE));
    }
    networks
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

fn mean(efforts: &[Effort], figure: fn(&Effort) -> f32) -> f32 {
    efforts.iter().map(figure).sum::<f32>() / efforts.len() as f32
}

/// Of an even number of values, it is the lower of the middle two.
pub(super) fn median(values: impl Iterator<Item = f32>) -> f32 {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by(f32::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
}
