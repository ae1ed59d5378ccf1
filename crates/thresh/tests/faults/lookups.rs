//! Promise 3: a lookup after the barrier sees every insert, singletons included, and none is answered before it.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;
use std::thread;

use rustix::process::Signal;
use thresh_cluster::{CONTIGS, Phase, Status};
use thresh_dna::Kmer;

use crate::harness::{Assembly, FILE, Job, SAMPLE, Setup};
use crate::rig::Spot;

const K: usize = 31;

/// K-mers, seen and unseen, and their counts as found by going through the letters of the reads.
static PROBES: LazyLock<(Vec<Kmer<1>>, Vec<u64>)> = LazyLock::new(|| {
    let canonical = |letters: &[u8]| {
        let complement = |letter| b"TGCA"[b"ACGT".iter().position(|it| it == letter).unwrap()];
        letters.to_vec().min(letters.iter().rev().map(complement).collect())
    };
    let kmers = || SAMPLE.reads().flat_map(|read| read.windows(K)).filter(|kmer| !kmer.contains(&b'N'));
    let backwards = kmers().step_by(1009).map(|kmer| kmer.iter().rev().copied().collect());
    let probes: Vec<Vec<u8>> = kmers().step_by(101).map(<[u8]>::to_vec).chain(backwards).collect();
    let mut counts: BTreeMap<_, u64> = probes.iter().map(|probe| (canonical(probe), 0)).collect();
    kmers().for_each(|kmer| _ = counts.entry(canonical(kmer)).and_modify(|count| *count += 1));
    let counts: Vec<u64> = probes.iter().map(|probe| counts[&canonical(probe)]).collect();
    assert!([0, 1, 2, 30].iter().all(|count| counts.contains(count)));
    (probes.iter().map(|probe| Kmer::from_letters(probe).unwrap()).collect(), counts)
});

fn serving(nodes: usize) -> Job {
    LazyLock::force(&PROBES);
    Setup { assembly: Assembly::Unitigs, ..Setup::nodes(nodes) }.with("--serve").start()
}

/// Starts a lookup of all probes, and gives what waits for the answer and checks it.
fn look_up(job: &Job) -> impl FnOnce() + use<> {
    let lookup = thread::spawn(job.counts(&PROBES.0));
    || assert!(lookup.join().unwrap() == PROBES.1, "some counts are wrong")
}

fn finish(mut job: Job) {
    job.await_status("it has published", |status| status.published);
    job.stop();
    job.succeeds();
}

#[test]
fn nothing_is_answered_before_the_barrier_and_everything_right_after_it() {
    let mut job = serving(4);
    let early = look_up(&job);
    job.excuse_holds();
    job.run_until([2], Spot::COUNT);
    assert!(!job.answers_lookups_at_once());
    job.run_until(job.all(), Spot::new(Phase::LINK, 0));
    early();
    look_up(&job)();
    job.release_all();
    finish(job);
}

in_every_phase!(lookups_are_exact_though_an_owner_dies: in_scatter SCATTER, in_count COUNT, in_join JOIN);
fn lookups_are_exact_though_an_owner_dies(spot: Spot) {
    let mut job = serving(4);
    job.run_until([1], spot);
    job.node(1).signal(Signal::STOP);
    let pending = look_up(&job);
    job.destroy(1);
    pending();
    finish(job);
}

#[test]
fn lookups_are_exact_while_owners_die_and_return_after_publishing() {
    let mut job = serving(4);
    job.release_all();
    job.supply_stream();
    for _ in 0..3 {
        let is_whole = |status: &Status| status.nodes.iter().all(|it| it.phase == Some(Phase::PUBLISH));
        job.await_status("all serve", |status| status.published && is_whole(status));
        let leader = job.await_whole_raft_group().leader;
        let during = look_up(&job);
        job.destroy(leader);
        let after = look_up(&job);
        during();
        after();
        job.start_node(leader);
        look_up(&job)();
    }
    job.await_status("all are back", |status| status.nodes.iter().all(|it| it.phase.is_some()));
    finish(job);
}

#[test]
fn a_client_that_is_told_to_wait_finds_its_way_back_to_the_leader() {
    let mut job = serving(6);
    let voters = job.await_whole_raft_group().voters;
    let outsider = job.all().find(|node| !voters.contains(node)).unwrap();
    job.run_until([outsider], Spot::COUNT);
    let stopping = thread::spawn(job.stop_among_many(outsider));
    // Time for the client to be turned away by the leader, and to pass all the voters.
    thread::sleep(std::time::Duration::from_secs(3));
    job.release_all();
    stopping.join().unwrap();
    job.succeeds();
}

/// One node takes a second over each step, so the contigs are published long after the time-out.
#[test]
fn a_stop_waits_for_as_long_as_the_job_advances() {
    let mut job = Setup { assembly: Assembly::Unitigs, ..Setup::nodes(3) }.without_stream().with("--serve").start();
    job.change(|script| script.slow = [1].into());
    job.release_all();
    let mut stop = job.client_command("stop --timeout 3", job.peers());
    thread::sleep(std::time::Duration::from_secs(7));
    job.change(|script| script.slow.clear());
    stop.succeeds();
    job.succeeds();
}

#[test]
fn a_query_does_not_take_a_file_that_was_never_written_for_no_kmers() {
    let job = Setup { assembly: Assembly::Unitigs, ..Setup::nodes(3).without_stream() }.with("--serve").run();
    std::fs::write(job.path("probes.fa.gz"), "").unwrap();
    job.client_command("query --fasta probes.fa.gz", job.peers()).fails_saying(&["probes.fa.gz"]);
    job.await_status("it has published", |status| status.published);
    finish(job);
}

/// The reads come slowly, so counting ends long after the time-out.
#[test]
fn a_query_waits_for_as_long_as_the_job_advances() {
    let mut job = Setup { assembly: Assembly::Unitigs, ..Setup::nodes(3) }.with("--serve").run();
    let stream = job.half_saved();
    let mut query = job.client_command(&format!("query --fasta {FILE} --timeout 3"), job.peers());
    for _ in 0..30 {
        stream.save([0]);
        thread::sleep(std::time::Duration::from_millis(200));
    }
    stream.finish();
    query.succeeds();
    job.await_status("it has published", |status| status.published);
    job.stop();
    job.succeeds();
}

#[test]
fn a_query_waits_while_the_shards_of_a_lost_node_are_counted_again() {
    let mut job = Setup { assembly: Assembly::Unitigs, ..Setup::nodes(3).without_stream() }.with("--serve").run();
    let is_whole = |status: &Status| status.nodes.iter().all(|it| it.phase == Some(Phase::PUBLISH));
    job.await_status("all serve", |status| status.published && is_whole(status));
    let lost = job.followers()[0];
    job.change(|script| script.slow = job.all().collect());
    job.kill([lost]);
    let mut query = job.client_command(&format!("query --fasta {FILE} --timeout 6"), job.peers());
    thread::sleep(std::time::Duration::from_secs(9));
    assert!(query.exit().is_none(), "it has not waited");
    job.change(|script| script.slow.clear());
    query.succeeds();
    finish(job);
}

#[test]
fn the_second_of_two_hosts_leaves_the_result_alone_if_the_first_has_been_stopped_meanwhile() {
    second_host_wakes_after_the_stop(two_serving_hosts());
}

#[test]
fn the_second_of_two_hosts_leaves_the_result_of_a_resumed_job_alone_too() {
    let mut job = two_serving_hosts();
    job.release_all();
    job.await_status("it has published", |status| status.published);
    job.kill(job.all());
    job.all().for_each(|node| job.hold(node, Spot::START));
    job.start_all();
    job.await_first_team();
    second_host_wakes_after_the_stop(job);
}

fn two_serving_hosts() -> Job {
    Setup { assembly: Assembly::Unitigs, pause_limit: 20, ..Setup::nodes(2) }.without_stream().with("--serve").start()
}

fn second_host_wakes_after_the_stop(mut job: Job) {
    job.run_until(job.all(), Spot::COUNT);
    job.node(1).signal(Signal::STOP);
    job.change(|script| script.cuts.extend([(0, 1), (1, 0)]));
    job.release_all();
    job.await_status("the first has published", |status| status.published);
    job.stop();
    job.node(0).succeeds();
    let inode = |job: &Job| job.out(0).join(CONTIGS).metadata().unwrap().ino();
    let before = inode(&job);

    job.node(1).signal(Signal::CONT);
    job.succeeds();
    assert_eq!(inode(&job), before);
}
