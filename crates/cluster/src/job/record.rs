//! What a node notes as the job goes, and the [`Run`] that the team makes of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use thresh_exchange::Result;
use thresh_graph::Contigs;
use thresh_report::{NodeLoad, PhaseTime, Round, Run};
use thresh_table::Tally;
use tokio::time::Instant;

use super::crew::Crew;
use super::ingest::Reads;
use super::table::Counted;
use crate::config::Config;
use crate::memory::mebibytes;
use crate::protocol::messages::Phase;
use crate::rpc::VERSION;

/// Lengths below this are tallied in an array.
const COMMON_LENGTHS: usize = 1024;

pub(crate) struct Logbook {
    started: Instant,
    phases: Vec<PhaseTime>,
    /// The epoch of the last phase, and the time that its team had by then spent at barriers.
    waited: (u64, Duration),
    load: NodeLoad,
}

impl Logbook {
    pub fn new() -> Self {
        Self { started: Instant::now(), phases: Vec::new(), waited: (0, Duration::ZERO), load: NodeLoad::default() }
    }

    pub fn enter(&mut self, k: usize, phase: Phase, epoch: u64, waited: Duration) {
        let start_seconds = self.end_phase(epoch, waited);
        self.phases.push(PhaseTime { phase: phase.to_string(), k, start_seconds, seconds: 0.0 });
    }

    /// Gives the time since the start.
    fn end_phase(&mut self, epoch: u64, waited: Duration) -> f64 {
        let now = self.started.elapsed().as_secs_f64();
        let (last_epoch, waited_before) = std::mem::replace(&mut self.waited, (epoch, waited));
        if let Some(last) = self.phases.last_mut() {
            last.seconds = now - last.start_seconds;
            if last_epoch == epoch {
                let busy = last.seconds - (waited - waited_before).as_secs_f64();
                *self.load.busy_seconds.entry(last.phase.clone()).or_default() += busy.max(0.0);
            }
        }
        now
    }

    /// Takes the bytes received in one attempt, and the frames and bytes sent before and after.
    pub fn note_scatter(&mut self, received_bytes: u64, before: (u64, u64), after: (u64, u64)) {
        self.load.received_bytes += received_bytes;
        self.load.insert_messages += after.0 - before.0;
        self.load.insert_message_bytes += after.1 - before.1;
    }

    pub fn note_inserts(&mut self, inserts: u64) {
        self.load.inserts = inserts;
    }
}

/// What the rounds so far have found.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Findings {
    /// Of the first round.
    pub tally: Tally,
    /// The k of each round after the first.
    pub later_ks: Vec<usize>,
    pub rounds: Vec<Round>,
}

impl Findings {
    pub fn first(crew: &Crew, reads: &Reads, counted: &Counted) -> Self {
        let later_ks = crew.config().terms.options.later_ks(|k| reads.summary.kmers(k), &counted.tally.spectrum);
        Self { tally: counted.tally.clone(), later_ks, rounds: Vec::new() }
    }
}

/// The whole team must call this. Only rank 0 gets every node's load.
pub(super) fn describe(
    crew: &Crew,
    reads: &Reads,
    findings: &Findings,
    contigs: &Contigs,
    contigs_crc32: u32,
) -> Result<Run> {
    let (team, station, terms) = (&*crew.team, &*crew.station, &crew.config().terms);
    let lengths = team.all_reduce(own_lengths(crew, contigs)?, add_lengths)?;
    let before_barrier = Instant::now();
    crew.barrier()?;
    let own = postcard::to_stdvec(&own_load(crew, before_barrier.elapsed())).expect("a load can be encoded");
    let loads = team.exchange(|post| post.send(0, 0, &own))?;
    let mut per_node: Vec<NodeLoad> =
        loads.iter().map(|load| postcard::from_bytes(&load.bytes).expect("a member encoded it")).collect();
    per_node.sort_by_key(|load| load.node);

    let (logbook, spectrum) = (station.logbook.lock(), &findings.tally.spectrum);
    Ok(Run {
        version: VERSION.to_owned(),
        options: terms.options.clone(),
        sources: station.sources().iter().map(|source| source.declared.name.clone()).collect(),
        nodes: terms.peers.len(),
        hosts: crew.locations.iter().map(|location| &location.host).collect::<BTreeSet<_>>().len(),
        copies: terms.copies(),
        reads: reads.summary.reads,
        bases: reads.summary.bases,
        kmers_total: spectrum.occurrences(),
        kmers_distinct: spectrum.at_least(1),
        kmers_solid: findings.rounds[0].kmers_solid,
        rounds: findings.rounds.clone(),
        contigs: lengths.values().sum(),
        contig_bases: lengths.iter().map(|(length, contigs)| length * contigs).sum(),
        contigs_crc32,
        nx: nx(&lengths),
        hottest: findings.tally.hottest.clone(),
        wall_seconds: logbook.started.elapsed().as_secs_f64(),
        phases: logbook.phases.clone(),
        faults: station.bulletin.borrow().faults.clone(),
        per_node,
    })
}

fn own_load(crew: &Crew, barrier: Duration) -> NodeLoad {
    let (team, station) = (&*crew.team, &*crew.station);
    let mut logbook = station.logbook.lock();
    logbook.end_phase(crew.roster.epoch, team.time_at_barriers());
    let (cpu, peak_rss_bytes) = resources_used();
    let Config { node, memory, .. } = *crew.config();
    if peak_rss_bytes > memory {
        let (peak, memory) = (mebibytes(peak_rss_bytes), mebibytes(memory));
        tracing::warn!("node {node} took {peak} of memory, though it was given {memory}; try a smaller --batch-size");
    }
    NodeLoad {
        node,
        host: crew.config().location.host.clone(),
        messages: team.gauges().sent().0,
        connections: team.peers().len(),
        leader_messages: station.leader_messages.load(Relaxed),
        barrier_seconds: barrier.as_secs_f64(),
        peak_rss_bytes,
        peak_send_buffer_bytes: team.gauges().peak_buffered(),
        spilled_bytes: station.budget.spilled_bytes(),
        cpu_seconds: cpu.as_secs_f64(),
        ..logbook.load.clone()
    }
}

/// This process's processor time and peak resident memory.
fn resources_used() -> (Duration, u64) {
    // SAFETY: all zeros is a valid `rusage`, and `getrusage` writes nothing but the one that it is given.
    let usage = unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        usage
    };
    let time = |time: libc::timeval| Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000);
    (time(usage.ru_utime) + time(usage.ru_stime), usage.ru_maxrss as u64 * 1024)
}

/// How many contigs have each length.
type Lengths = BTreeMap<u64, u64>;

fn own_lengths(crew: &Crew, contigs: &Contigs) -> Result<Lengths> {
    let empty = || (vec![0; COMMON_LENGTHS], Lengths::new());
    let tallies = crew.team.for_each(contigs.chunks().len(), empty, |(common, rare), chunk| {
        for length in contigs.chunks()[chunk].contigs().map(|contig| contig.sequence.bases()) {
            *common.get_mut(length).unwrap_or_else(|| rare.entry(length as u64).or_default()) += 1;
        }
        Ok(())
    })?;
    let sparse = |common: Vec<u64>| (0..).zip(common).filter(|&(_, contigs)| contigs > 0).collect();
    Ok(tallies.into_iter().flat_map(|(common, rare)| [sparse(common), rare]).fold(Lengths::new(), add_lengths))
}

fn add_lengths(mut all: Lengths, more: Lengths) -> Lengths {
    more.into_iter().for_each(|(length, contigs)| *all.entry(length).or_default() += contigs);
    all
}

fn nx(lengths: &Lengths) -> Vec<u64> {
    let bases: u64 = lengths.iter().map(|(length, contigs)| length * contigs).sum();
    let (mut nx, mut covered) = (Vec::new(), 0);
    for (&length, contigs) in lengths.iter().rev() {
        covered += length * contigs;
        nx.resize((100 * covered / bases) as usize + 1, length);
    }
    nx
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn n50_is_the_length_at_which_half_of_the_bases_are_covered() {
        let nx = nx(&Lengths::from([(10, 5), (20, 1), (30, 1)]));
        assert_eq!([nx[0], nx[30], nx[31], nx[50], nx[51], nx[100]], [30, 30, 20, 20, 10, 10]);
    }
}
