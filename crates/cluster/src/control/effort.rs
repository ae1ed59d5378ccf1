//! Measures how this node has spent the last two seconds, so that the leader can tell who holds the team up.
//!
//! Every figure is the difference of two running totals over the same stretch of time. So it does not matter when a
//! heartbeat is sent, and delays that are far shorter than the time between two heartbeats add up.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use thresh_exchange::Inflow;
use tokio::time::Instant;

use crate::protocol::messages::{Effort, LinkUse, heartbeat_interval};
use crate::protocol::view::LEAST_LINK_TIMEOUT;
use crate::spec::host_part;

const SECONDS_AVERAGED: f32 = LEAST_LINK_TIMEOUT.as_secs_f32() / 2.0;

/// A node's running totals at one moment, and what it is doing then.
pub(super) struct Reading {
    pub at: Instant,
    pub epoch: u64,
    /// Whether it is in a team that has work to do.
    pub is_at_work: bool,
    /// Whether it is doing work that a new epoch might repeat.
    pub is_assembling: bool,
    /// See [`Effort::running`].
    pub is_running: bool,
    pub is_disk_busy: bool,
    pub latest_disk_work: Option<Range<Instant>>,
    pub processor_time: Duration,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub batches_received: u64,
    /// By node. Calls to that node are counted with its frames.
    pub links: BTreeMap<usize, Inflow>,
}

pub(super) struct EffortMeter {
    /// For each node, the first node of its host.
    hosts: Vec<usize>,
    node: usize,
    /// The readings of the present epoch that cover the time that is averaged over.
    readings: VecDeque<Reading>,
    pub effort: Effort,
}

impl EffortMeter {
    pub fn new(node: usize, peers: &[String]) -> Self {
        let mut firsts = BTreeMap::new();
        let hosts = peers.iter().enumerate().map(|(node, peer)| *firsts.entry(host_part(peer)).or_insert(node));
        Self { hosts: hosts.collect(), node, readings: VecDeque::new(), effort: Effort::default() }
    }

    /// The time between readings. One that comes much later shows that the process was stopped.
    pub fn interval(&self) -> Duration {
        heartbeat_interval(self.hosts.len()) / 2
    }

    pub fn take(&mut self, now: Reading) {
        let age = |reading: &Reading| (now.at - reading.at).as_secs_f32();
        // The totals of calls go on from epoch to epoch, and are listed only once the team has formed.
        self.readings.retain(|reading| (reading.epoch, reading.links.is_empty()) == (now.epoch, now.links.is_empty()));
        while self.readings.get(1).is_some_and(|second| age(second) >= SECONDS_AVERAGED) {
            self.readings.pop_front();
        }
        let (first, passed) = (self.readings.front().unwrap_or(&now), self.readings.back().map_or(0.0, age));
        let (seconds, interval) = (age(first).max(SECONDS_AVERAGED), self.interval().as_secs_f32());
        let rate = |total: fn(&Reading) -> u64| total(&now).saturating_sub(total(first)) as f32 / seconds;
        let (receiving, sending) = (rate(|it| it.bytes_received), rate(|it| it.bytes_sent));
        let (slowest_link, other_links) = self.links(first, &now, seconds);
        let disk_work = now.latest_disk_work.as_ref().filter(|work| work.end > first.at);
        let mut effort = Effort {
            cores: now.processor_time.saturating_sub(first.processor_time).as_secs_f32() / seconds,
            speed: receiving.max(sending),
            // What is sent may only have reached a buffer, so it says nothing of what the network can carry.
            best_speed: receiving.max(self.effort.best_speed),
            frames: rate(|it| it.links.values().map(|link| link.frames).sum()),
            disk_latency: disk_work.map_or(f32::INFINITY, |work| (work.end - work.start).as_secs_f32()),
            slowest_link,
            frame_delay: slowest_link.map_or(0.0, |(node, _)| self.frame_delay(first, &now, node)),
            latency: self.latency(&now),
            other_links,
            ..Effort::default()
        };
        let part_used = effort.cores.max(receiving / effort.capacity()).min(1.0);
        effort.worked = self.effort.worked + passed * part_used * f32::from(now.is_assembling);
        self.readings.push_back(now);
        for (before, after) in self.readings.iter().zip(self.readings.iter().skip(1)) {
            let gap = (after.at - before.at).as_secs_f32();
            let awake = if gap > 2.0 * interval { interval } else { gap };
            effort.stopped += (gap - awake) / seconds;
            effort.running += awake / seconds * f32::from(after.is_running);
            effort.on_disk += awake / seconds * f32::from(after.is_disk_busy);
        }
        self.effort = effort;
    }

    /// The greatest mean among the nodes of the `partner`'s host.
    fn frame_delay(&self, first: &Reading, now: &Reading, partner: usize) -> f32 {
        let delay = |(node, after): (&usize, &Inflow)| {
            let (before, ways) = (first.links.get(node).copied().unwrap_or_default(), Inflow::ways);
            ways(after).saturating_sub(ways(&before)).as_secs_f32()
                / after.frames.saturating_sub(before.frames).max(1) as f32
        };
        now.links.iter().filter(|it| self.hosts[*it.0] == self.hosts[partner]).map(delay).fold(0.0, f32::max)
    }

    fn latency(&self, now: &Reading) -> f32 {
        let remote = now.links.iter().filter(|it| self.hosts[*it.0] != self.hosts[self.node]);
        remote.filter_map(|it| it.1.latency).min().unwrap_or_default().as_secs_f32()
    }

    /// The busiest link to another host, and the sum over the rest. The nodes of a host share its network, so of the
    /// links to one host only the busiest counts.
    fn links(&self, first: &Reading, now: &Reading, seconds: f32) -> (Option<(usize, LinkUse)>, LinkUse) {
        let is_active = now.is_at_work || now.batches_received > first.batches_received;
        let mut by_host = BTreeMap::<_, (usize, LinkUse)>::new();
        for (&node, after) in &now.links {
            let before = first.links.get(&node).copied().unwrap_or_default();
            let (_, link) = by_host.entry(self.hosts[node]).or_insert((node, LinkUse::default()));
            // Nobody waits for a ping. But pings on the links that a step leaves idle show which end of a slow one is sick.
            let busy = |it: &Inflow| it.busy + it.pinging * u32::from(is_active);
            link.busy = link.busy.max(busy(after).saturating_sub(busy(&before)).as_secs_f32() / seconds);
            link.speed += after.bytes.saturating_sub(before.bytes) as f32 / seconds;
        }
        // A slow link within this host can only be its own fault. Its speed says nothing of the network.
        let within = by_host.remove(&self.hosts[self.node]).map_or(0.0, |(_, link)| link.busy);
        let mut links = Vec::from_iter(by_host.into_values());
        links.sort_by(|a, b| a.1.busy.total_cmp(&b.1.busy));
        let (slowest, sum) =
            (links.pop(), |figure: fn(&LinkUse) -> f32| links.iter().map(|(_, it)| figure(it)).sum::<f32>());
        (slowest, LinkUse { busy: within + sum(|it| it.busy), speed: sum(|it| it.speed) })
    }
}
