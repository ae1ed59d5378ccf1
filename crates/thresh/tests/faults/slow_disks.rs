//! Work on a disk that advances is progress, however slow it is, and work that stands still has a limit.

use std::fs;
use std::time::Duration;

use thresh_cluster::{Phase, Role};

use crate::harness::{Assembly, Job, STREAM, Setup, eventually, thresh};
use crate::rig::{DiskFault, Event, OutFault, Spot};

const PAUSE_LIMIT: u64 = 10;

/// Gives a job that has saved all of its reads and has been killed. These nodes will find their disks faulty.
fn interrupted(faulty: &[usize], fault: DiskFault) -> Job {
    let mut job = Setup::nodes(3).start();
    job.run_until(job.all(), Spot::SCATTER);
    job.kill(job.all());
    job.change(|script| script.disks = faulty.iter().map(|&node| (node, fault)).collect());
    job.setup.pause_limit = PAUSE_LIMIT;
    job
}

/// Without two nodes the third has no leader. Without one, the job is paused, since it has a stream.
fn resumes_after_slow_checks(slow: &[usize]) {
    let mut job = interrupted(slow, DiskFault::ReadsCrawl);
    job.start_all();
    let mut client = job.client_command(&format!("submit {STREAM} --stream {STREAM} --timeout 5"), job.peers());
    // The client stands for the one that a job has for its pipes.
    let reads =
        |node| job.events().iter().filter(|it| **it == (node, Event::DiskFailed(DiskFault::ReadsCrawl))).count();
    eventually("the check has outlasted the limit", || {
        (reads(slow[0]) > 10 * (PAUSE_LIMIT as usize + 7)).then_some(())
    });
    assert!(!job.events().iter().rev().take(50).any(|(_, event)| matches!(event, Event::Entered(_))), "it is over");
    assert_eq!(client.exit(), None, "{}", client.output());
    job.change(|script| script.disks.clear());
    job.succeeds();
}

#[test]
fn a_node_without_a_leader_waits_for_those_that_check_their_batches() {
    resumes_after_slow_checks(&[0, 1]);
}

#[test]
fn a_paused_job_waits_for_a_node_that_checks_its_batches() {
    resumes_after_slow_checks(&[2]);
}

#[test]
fn nodes_whose_checks_of_their_batches_hang_give_up() {
    let mut job = interrupted(&[0, 1, 2], DiskFault::ReadsHang);
    job.start_all();
    job.gives_up_saying(&["no progress for 10s", "/node-", "--pause-limit"]);
}

/// A team that shows no progress for 20 s is given up.
#[test]
fn a_long_sync_that_advances_is_progress() {
    let mut job = Setup { pause_limit: PAUSE_LIMIT, ..Setup::nodes(3).without_stream() }.start();
    job.change(|script| script.outs = [(0, OutFault::SyncsCrawl)].into());
    job.release_all();
    let faults = job.succeeds().job.faults;
    assert!(faults.is_empty() && job.has_seen(&Event::OutFailed(OutFault::SyncsCrawl)), "{faults:?}");
}

/// Gives a job that has not been started, and whose nodes have too little memory for their shards.
fn spilling(setup: Setup) -> Job {
    let args = ["reads/L1_R1.fq", "reads/L1_R2.fq"].into_iter().chain(setup.args.iter().skip(2).copied()).collect();
    let mut job = Setup { args, assembly: Assembly::Unitigs, ..setup }.prepare();
    let mut simulate = thresh("simulate");
    simulate.args("-t 1 -o reads --profile plant --genome-size 2M".split(' ')).current_dir(job.path(""));
    assert!(simulate.output().unwrap().status.success());
    job.setup.args.extend(["--memory", "1M"]);
    let refusal = eventually("it is refused", {
        let mut refused = job.start_beside(0);
        move || refused.exit().map(|_| refused.output())
    });
    let least: u64 = refusal.rsplit_once("at least ").unwrap().1.split('M').next().unwrap().parse().unwrap();
    *job.setup.args.last_mut().unwrap() = format!("{least}M").leak();
    job
}

/// The workers spill most super-k-mers before a link's thread has to. But the pieces of a graph with all errors are spilled as they arrive.
#[test]
fn spills_that_stall_on_all_nodes_cost_no_epoch() {
    stalled_spills_cost_no_epoch(Phase::LINK, [DiskFault::SpillingHangs; 4]);
}

#[test]
fn spills_that_stall_in_the_scatter_cost_no_epoch() {
    stalled_spills_cost_no_epoch(Phase::SCATTER, [DiskFault::AllSpillingHangs; 4]);
}

/// The programs of the other nodes get to the barrier, and seem to wait for the first.
#[test]
fn a_node_whose_program_stalls_is_not_blamed_while_the_links_of_the_others_do() {
    let faults =
        [0, 1, 2, 3].map(|node| if node == 0 { DiskFault::AllSpillingHangs } else { DiskFault::SpillingHangs });
    stalled_spills_cost_no_epoch(Phase::LINK, faults);
}

fn stalled_spills_cost_no_epoch(phase: Phase, faults: [DiskFault; 4]) {
    let mut job = spilling(Setup::nodes(4).without_stream());
    job.setup.assembly = Assembly::Contigs;
    job.setup.args.extend(["--unitigs", "-k", "31", "--min-count=1"]);
    let holds = job.all().map(|node| (node, Spot::new(phase, 0))).collect();
    job.change(|script| script.holds = holds);
    job.start_all();
    job.all().for_each(|node| _ = job.await_hold(node));
    job.change(|script| script.disks = job.all().map(|node| (node, faults[node])).collect());
    job.release_all();
    let has_stalled = |&node: &usize| job.events().contains(&(node, Event::DiskFailed(faults[node])));
    eventually("the spills of most nodes stall", || (job.all().filter(has_stalled).count() >= 3).then_some(()));
    // Longer than a link may be silent.
    std::thread::sleep(Duration::from_secs(6));
    job.change(|script| script.disks.clear());
    job.ends_well();
    let run: thresh_report::Run = serde_json::from_slice(&fs::read(job.path("out/run.json")).unwrap()).unwrap();
    assert!(run.job.faults.is_empty(), "{:?}", run.job.faults);
}

#[test]
fn a_node_that_hangs_in_a_lookup_is_left_out() {
    let mut job = spilling(Setup { pause_limit: 20, ..Setup::nodes(4).without_stream() }.with("--serve"));
    job.release_all();
    job.start_all();
    job.await_status("it has published", |status| status.published && status.phase == Phase::PUBLISH);
    fs::write(job.path("probes.fa"), &fs::read(job.path("reads/genome.fa")).unwrap()[..20_000]).unwrap();
    let counts = |job: &Job| {
        let mut query = job.client_command("query --fasta probes.fa --timeout 60", job.peers());
        query.succeeds();
        Vec::from_iter(query.output().lines().filter(|line| line.contains('\t')).map(str::to_owned))
    };
    job.change(|script| script.disks = [(1, DiskFault::SpilledReadsHang)].into());
    let without_it = counts(&job);
    assert!(job.has_seen(&Event::DiskFailed(DiskFault::SpilledReadsHang)));
    let faults = job.await_role(1, Role::Standby).faults;
    assert!(faults[0].what.contains("a lookup hangs"), "{faults:?}");
    job.change(|script| script.disks.clear());
    job.await_role(1, Role::Member);
    assert!(!without_it.is_empty() && counts(&job) == without_it, "the counts differ");
}

#[test]
fn a_query_waits_for_a_lookup_that_advances() {
    let mut job = spilling(Setup::nodes(4).without_stream().with("--serve"));
    job.release_all();
    job.start_all();
    job.await_status("it has published", |status| status.published && status.phase == Phase::PUBLISH);
    fs::write(job.path("probes.fa"), &fs::read(job.path("reads/genome.fa")).unwrap()[..100_000]).unwrap();
    job.change(|script| script.disks = [(1, DiskFault::SpilledReadsCrawl)].into());
    let mut query = job.client_command("query --fasta probes.fa --timeout 3", job.peers());
    std::thread::sleep(Duration::from_secs(7));
    assert_eq!(query.exit(), None, "{}", query.output().lines().last().unwrap_or_default());
    job.change(|script| script.disks.clear());
    query.succeeds();
}
