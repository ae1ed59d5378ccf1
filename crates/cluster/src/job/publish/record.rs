//! Gathers the figures for `run.json` from all members of the team.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use thresh_assembly::{Finished, Lengths, mebibytes};
use thresh_exchange::{Result, Team};
use thresh_files::out::STEPS;
use thresh_pool::Pool;
use thresh_report::{Job, Measurements, NodeLoad, NodeSteps, Run, Timing, Trace, Trimming};
use tokio::time::Instant;

use super::Ordered;
use crate::SourceKind;
use crate::config::Config;
use crate::job::context::{JobUpdates, Member, Phases, resources_used};
use crate::job::ingest::Reads;
use crate::store::Store;
use crate::version::version;

/// What the sequences of all members are like.
pub(super) struct Measured<'a> {
    lengths: Lengths,
    scaffolds: Option<Lengths>,
    measurements: Measurements,
    ordered: Option<&'a Ordered>,
}

/// The whole team must call this.
pub(super) fn measure<'a>(
    team: &Team,
    finished: &Finished,
    ordered: Option<&'a Ordered>,
    reads: &Reads,
) -> Result<Measured<'a>> {
    let scaffolds = match ordered.and_then(|it| it.scaffolds.as_ref()) {
        Some(chromosomes) => Some(chromosomes.lengths(team)?),
        None => finished.sequences.scaffolds.as_ref().map(|it| thresh_assembly::lengths(team, it)).transpose()?,
    };
    let (lengths, measurements) = thresh_assembly::measure(team, finished, reads.summary.reads)?;
    let scaffolds = scaffolds.map(|it| it.get(team)).transpose()?;
    Ok(Measured { lengths, scaffolds, measurements, ordered })
}

/// Where a member finds its figures.
pub(in crate::job) struct Recorder<'a> {
    pub member: &'a Member,
    pub config: &'a Config,
    pub updates: &'a JobUpdates,
    pub phases: Phases<'a>,
    pub store: &'a Store,
    pub pool: &'a Pool,
    pub leader_messages: &'a AtomicU64,
}

impl Recorder<'_> {
    /// Describes the finished run. The whole team must call this, but only rank 0 has the figures for each node, the
    /// estimates and the warnings that follow from them.
    pub(super) fn describe(
        &self,
        reads: &Reads,
        trimming: Option<Trimming>,
        Finished { sequences, statistics, .. }: &Finished,
        Measured { lengths, scaffolds, measurements, ordered }: Measured,
        contigs_crc32: u32,
    ) -> Result<(Run, Measurements)> {
        // A command looks for overlooked mates only among the files that it names itself.
        let (spec, sources) = (&self.config.spec, self.updates.sources());
        let may_have_overlooked_mates = !spec.options.single
            && (spec.own_inputs || sources.iter().any(|it| it.declared.kind == SourceKind::Stream));
        let measurements =
            Measurements { long_reads: reads.summary.long_stretches(), may_have_overlooked_mates, ..measurements };
        let job = self.describe_job(reads)?;
        let spectrum = statistics.hifi.is_none().then_some(&statistics.tally.spectrum);
        let (nx, lx) = nx_and_lx(&lengths);
        let of_inputs = self.config.input_warnings.iter();
        let others = statistics.warnings.iter().filter(|it| of_inputs.clone().all(|known| known.code != it.code));
        let others = others.chain(ordered.iter().flat_map(|it| &it.warnings));
        let (warnings, warning_codes) = thresh_rules::warning::listed(of_inputs.clone().chain(others).cloned());
        let mut run = Run {
            job,
            options: self.config.spec.options.clone(),
            trimming,
            kmers_total: spectrum.map_or(0, |it| it.occurrences()),
            kmers_distinct: spectrum.map_or(0, |it| it.at_least(1)),
            kmers_solid: statistics.rounds.first().map_or(0, |round| round.kmers_solid),
            rounds: statistics.rounds.clone(),
            lookup_k: statistics.lookup_k,
            pairing: statistics.pairing.clone(),
            mate_pairs: thresh_report::MatePairs::among(&statistics.libraries),
            long_reads: statistics.long_reads,
            hifi: statistics.hifi,
            libraries: statistics.libraries.clone(),
            warnings,
            warning_codes,
            contigs: lengths.values().sum(),
            contig_bases: lengths.iter().map(|(length, contigs)| length * contigs).sum(),
            alternates: sequences.alternates.as_ref().map_or(0, |alternates| alternates.names().total()),
            alternate_bases: sequences.alternate_bases,
            scaffolds: scaffolds.as_ref().map(|lengths| lengths.values().sum()),
            scaffold_n50: scaffolds.and_then(|lengths| nx_and_lx(&lengths).0.get(50).copied()),
            chromosomes: ordered.map(|it| it.report.clone()),
            contigs_crc32,
            n50: nx.get(50).copied().unwrap_or(0),
            longest_contig: nx.first().copied().unwrap_or(0),
            estimate: None,
            kmer_completeness: None,
            lx,
            nx,
            hottest: statistics.tally.hottest.clone(),
        };
        if self.member.team.rank() == 0 {
            run.assess(&measurements);
        }
        Ok((run, measurements))
    }

    /// Describes how the job ran. The whole team must call this, but only rank 0 has the figures for each node.
    pub(super) fn describe_job(&self, reads: &Reads) -> Result<Job> {
        let (team, spec) = (&*self.member.team, &self.config.spec);
        let before_barrier = Instant::now();
        self.member.barrier()?;
        let own = (self.own_load(before_barrier.elapsed()), self.own_steps());
        let (mut figures, _) = team.exchange_light(vec![(0, postcard::to_stdvec(&own).expect("it is plain data"))])?;
        figures.sort_by_key(|message| message.from);
        let (per_node, mut steps): (Vec<NodeLoad>, Vec<NodeSteps>) = figures
            .into_iter()
            .map(|message| postcard::from_bytes::<(_, _)>(&message.bytes).expect("a member encoded it"))
            .unzip();
        steps.retain(|node| !node.steps.is_empty());

        let run_stats = self.phases.run_stats.lock();
        let timing = (!steps.is_empty()).then(|| Timing::new(Trace::new(run_stats.steps.names(), steps)));
        Ok(Job {
            version: version().to_owned(),
            sources: self
                .updates
                .sources()
                .iter()
                .flat_map(|source| source.declared.files().into_files().map(str::to_owned))
                .collect(),
            nodes: spec.peers.len(),
            hosts: self.member.locations.iter().map(|location| &location.host).collect::<BTreeSet<_>>().len(),
            copies: spec.most_copies.min(self.member.nodes.len()),
            reads: reads.summary.reads,
            pairs: reads.summary.pairs,
            bases: reads.summary.bases,
            wall_seconds: run_stats.started.elapsed().as_secs_f64(),
            cpu_seconds: per_node.iter().map(|load| load.cpu_seconds).sum(),
            peak_memory_bytes: per_node.iter().map(|load| load.peak_rss_bytes).sum(),
            phases: run_stats.phases.clone(),
            sent_bytes: sent_by_phase(&per_node),
            faults: self.updates.faults(),
            per_node,
            timing,
        })
    }

    fn own_steps(&self) -> NodeSteps {
        let (log, host) = (&self.phases.run_stats.lock().steps, self.config.location.host.clone());
        NodeSteps { node: self.config.node, host, cores: log.cores(), steps: log.uses() }
    }

    /// The name and text of `steps.tsv`, if this member is to write it.
    pub(super) fn steps_file(&self, job: &Job) -> Option<(&'static str, String)> {
        job.timing.as_ref().filter(|_| self.config.writes_steps).map(|timing| (STEPS, timing.trace.tsv()))
    }

    fn own_load(&self, barrier: Duration) -> NodeLoad {
        let team = &*self.member.team;
        let mut run_stats = self.phases.run_stats.lock();
        run_stats.end_phase(self.phases.usage());
        let (cpu, peak_rss_bytes) = resources_used();
        let Config { node, memory, .. } = *self.config;
        if peak_rss_bytes > memory {
            let (peak, memory) = (mebibytes(peak_rss_bytes), mebibytes(memory));
            tracing::warn!("node {node} took {peak} of memory, though it was given {memory}; raise --memory");
        }
        let sources = self.updates.sources();
        let replicas = sources.iter().flat_map(|source| self.store.replicas(source.id));
        NodeLoad {
            node,
            host: self.config.location.host.clone(),
            messages: team.gauges().sent().0,
            connections: team.peers().len(),
            leader_messages: self.leader_messages.load(Relaxed),
            barrier_seconds: barrier.as_secs_f64(),
            peak_rss_bytes,
            peak_send_buffer_bytes: team.gauges().peak_buffered(),
            saved_bytes: replicas.map(|replica| replica.bytes).sum(),
            spilled_bytes: self.pool.spilled_bytes(),
            cpu_seconds: cpu.as_secs_f64(),
            ..run_stats.load.clone()
        }
    }
}

fn sent_by_phase(loads: &[NodeLoad]) -> BTreeMap<String, u64> {
    let mut totals = BTreeMap::new();
    for (phase, bytes) in loads.iter().flat_map(|load| &load.sent_bytes) {
        *totals.entry(phase.clone()).or_default() += bytes;
    }
    totals
}

/// For each percentage of the bases from 0 to 100, the length and the number of the longest contigs that hold so much.
fn nx_and_lx(lengths: &Lengths) -> (Vec<u64>, Vec<u64>) {
    let bases: u64 = lengths.iter().map(|(length, contigs)| length * contigs).sum();
    let (mut nx, mut lx, mut covered, mut longer) = (Vec::new(), Vec::new(), 0, 0);
    for (&length, contigs) in lengths.iter().rev() {
        for percent in nx.len() as u64..=100 * (covered + length * contigs) / bases {
            nx.push(length);
            lx.push(longer + (percent * bases - 100 * covered).div_ceil(100 * length));
        }
        (covered, longer) = (covered + length * contigs, longer + contigs);
    }
    (nx, lx)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn n50_is_the_length_at_which_half_of_the_bases_are_covered() {
        let (nx, lx) = nx_and_lx(&Lengths::from([(10, 5), (20, 1), (30, 1)]));
        assert_eq!([nx[0], nx[30], nx[31], nx[50], nx[51], nx[100]], [30, 30, 20, 20, 10, 10]);
        assert_eq!([lx[0], lx[30], lx[31], lx[50], lx[51], lx[100]], [0, 1, 2, 2, 3, 7]);
    }
}
