//! Hosts keep being lost and replaced, so that no team gets far.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use thresh_cluster::Phase;
use thresh_rules::Options;

use crate::disk::{Ailment, Disk};
use crate::entropy::{millis, one_in, pick};
use crate::lanes;
use crate::schedule::PHASES_OF_PAIRS;
use crate::script::Script;
use crate::workload::Workload;

const PILE: Phase = Phase::named("pile");
const EXTEND: Phase = Phase::named("extend");
/// The job has about twelve pieces of long work.
const MOST_TEAMS: usize = 30;

/// The default assembly of shared files of pairs, with one node on each host.
fn started(hosts: usize) -> Script {
    started_with(Workload::streamed(&Vec::from_iter(0..hosts)))
}

fn started_with(mut workload: Workload) -> Script {
    workload.spec.options = Options { gfa: one_in(2), ..Options::DEFAULT };
    lanes::share_polyploid(&mut workload);
    let mut job = Script::of(workload);
    job.start_all();
    job
}

/// Takes a host from each team once `is_due` holds for its [work](Script::work_in), and replaces that two teams later. Gives
/// the number of teams.
fn churn(job: &mut Script, mut is_due: impl FnMut(BTreeMap<String, usize>) -> bool) -> usize {
    let (mut away, mut epoch) = (VecDeque::new(), 0);
    for team in 1..=MOST_TEAMS {
        job.await_status("there is a new team", |status| status.epoch > epoch || status.outcome.is_some());
        epoch = job.status().epoch;
        job.wait_until("a host is due", |job| job.is_over() || is_due(job.work_in(epoch)));
        tracing::info!("the team of epoch {epoch} has done {:?}", job.work_in(epoch));
        if job.is_over() {
            return team;
        }
        let victim = pick(&job.members());
        job.cut_power([victim]);
        job.replace_disk(victim, Disk::default());
        away.push_back(victim);
        job.start(away.drain(..away.len().saturating_sub(2)));
    }
    panic!("{MOST_TEAMS} teams have not finished the job: {:?}", job.work_in(epoch));
}

/// No team gets through two passes over the reads, through a scatter and the joining, or through the extending and the publishing.
pub fn a_job_advances_though_each_team_does_only_one_long_thing() -> Script {
    let (mut job, mut has_piled) = (started(pick(&[8, 12])), false);
    let batches = job.batches() as f64;
    let teams = churn(&mut job, |work| {
        let has_entered = |phase: Phase| work.contains_key(phase.name());
        let passes = |phase: Phase| work.get(phase.name()).map_or(0.0, |&units| units as f64 / batches);
        has_piled |= has_entered(PILE);
        [PILE, Phase::SCATTER].into_iter().chain(PHASES_OF_PAIRS).map(passes).sum::<f64>() > 1.5
            || passes(Phase::SCATTER) > 0.5 && has_entered(Phase::JOIN)
            || has_entered(EXTEND) && has_entered(Phase::PUBLISH)
    });
    assert!(has_piled && teams >= 5, "{teams} teams; with piles: {has_piled}");
    job
}

/// Each team is interrupted as soon as it has got further than any before.
pub fn a_job_that_advances_between_losses_outlasts_its_pause_limit() -> Script {
    let pause_limit = Duration::from_secs(30);
    let mut workload = Workload::streamed(&Vec::from_iter(0..12));
    workload.pause_limit = pause_limit;
    let mut job = started_with(workload);
    let mut reached = BTreeSet::from([Phase::INGEST.to_string()]);
    churn(&mut job, |work| work.into_keys().filter(|phase| reached.insert(phase.clone())).count() > 0);
    assert!(job.judge().now() > pause_limit, "the job took only {:?}", job.judge().now());
    job
}

/// No team gets further than the start of its work on the pairs, so none saves anything in the graph's place.
pub fn the_graph_is_built_once_though_most_hosts_that_saved_it_are_lost() -> Script {
    let (mut job, mut losses) = (started(8), 0);
    churn(&mut job, |work| {
        assert!(losses == 0 || !work.contains_key(Phase::CLEAN.name()), "after {losses} losses: {work:?}");
        let is_due = losses < 16 && work.contains_key(PHASES_OF_PAIRS[0].name());
        losses += usize::from(is_due);
        is_due
    });
    assert!(losses >= 8, "{losses} losses");
    job
}

/// The disks are slow, so that its copies take longer than the index.
pub fn the_graph_outlives_any_two_hosts_as_soon_as_the_work_on_the_pairs_begins() -> Script {
    let mut job = started(5).with_fixed_latency(Duration::from_millis(1));
    job.wait_until("it is cleaned", |job| job.work_in(1).contains_key(Phase::CLEAN.name()));
    job.afflict(0..5, Some(Ailment::Slow(30)));
    job.wait_until("the reads are placed", |job| job.work_in(1).contains_key(PHASES_OF_PAIRS[0].name()));
    let first = fastrand::usize(..5);
    let victims = [first, (first + 1) % 5];
    job.cut_power(victims);
    victims.into_iter().for_each(|victim| job.replace_disk(victim, Disk::default()));
    job.afflict(0..5, None);
    let (status, _) = job.assemble();
    for work in (2..=status.epoch).map(|epoch| job.work_in(epoch)) {
        assert!(!work.contains_key(Phase::CLEAN.name()), "{work:?}");
    }
    job
}

/// The losses also strike while tasks are being saved or restored.
pub fn twenty_losses_at_any_moments_change_no_byte() -> Script {
    let (mut job, mut losses, odds) = (started(pick(&[6, 9])), 0, pick(&[60, 150]));
    churn(&mut job, |work| {
        let is_due = losses < 20 && work.len() > 1 && one_in(odds);
        losses += usize::from(is_due);
        is_due
    });
    job
}

/// Small hosts have fewer batches, shards and hashes, and large ones take over their tasks.
pub fn losses_among_unequal_hosts_change_no_byte() -> Script {
    let mut workload = Workload::streamed(&Vec::from_iter(0..pick(&[3, 7])));
    (workload.threads, workload.has_unequal_threads) = (4, true);
    let (mut job, mut losses) = (started_with(workload), 0);
    churn(&mut job, |work| {
        let is_due = losses < 2 && work.len() > 1 && one_in(200);
        losses += usize::from(is_due);
        is_due
    });
    job
}

pub fn a_loss_while_publishing_does_not_undo_the_contigs() -> Script {
    let (mut job, mut is_lost) = (started(8), false);
    let teams = churn(&mut job, |work| {
        assert!(!(is_lost && work.contains_key(EXTEND.name())), "{work:?}");
        work.contains_key(Phase::PUBLISH.name()) && !std::mem::replace(&mut is_lost, true)
    });
    assert_eq!(teams, 2);
    job
}

pub fn hosts_that_fall_silent_together_cost_one_epoch() -> Script {
    let mut job = Script::running(&Vec::from_iter(0..16));
    let leader = job.status().leader;
    job.wait(millis(0..=2000));
    let others = job.others(&job.status().voters);
    job.cut_power(fastrand::choose_multiple(others, pick(&[2, 3])).into_iter().chain(one_in(3).then_some(leader)));
    job.await_whole_team();
    assert_eq!(job.status().epoch, 2, "{:?}", job.status().faults);
    job
}
