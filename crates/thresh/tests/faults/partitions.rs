//! Promise 4 when the network is cut.

use rustix::process::Signal;
use thresh_cluster::{CONTIGS, Role};

use crate::harness::{Job, SAMPLE, Setup, eventually};
use crate::rig::{Event, Spot};

type Cuts = Vec<(usize, usize)>;

fn one_way(from: &[usize], to: &[usize]) -> Cuts {
    from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to))).collect()
}

fn both_ways(these: &[usize], those: &[usize]) -> Cuts {
    [one_way(these, those), one_way(those, these)].concat()
}

/// Cuts the network with `victim` at the spot. It heals only when `witness`, in a later team, has come to publishing.
fn cut_and_heal(mut job: Job, spot: Spot, victim: usize, witness: usize, cuts: Cuts) {
    let epoch = job.run_until([victim], spot);
    job.change(|script| {
        script.cuts.extend(&cuts);
        script.holds = [(witness, Spot::PUBLISH.after_epoch(epoch))].into();
    });
    job.await_hold(witness);
    assert!(cuts.iter().any(|&(from, to)| job.has_seen(&Event::Blocked { from, to })));
    job.change(|script| script.cuts.clear());
    job.await_status("all are heard", |status| status.nodes.iter().all(|node| node.role != Role::Absent));
    job.release_all();
    assert!(!job.succeeds().job.faults.is_empty());
}

/// A job, its leader, and the others.
fn four_nodes() -> (Job, usize, [usize; 3]) {
    let job = Setup::nodes(4).start();
    let followers: [usize; 3] = job.followers().try_into().unwrap();
    let leader = job.all().find(|node| !followers.contains(node)).unwrap();
    (job, leader, followers)
}

in_every_phase!(a_node_is_cut_off);
fn a_node_is_cut_off(spot: Spot) {
    let (job, leader, [a, b, c]) = four_nodes();
    cut_and_heal(job, spot, a, leader, both_ways(&[a], &[leader, b, c]));
}

in_every_phase!(a_node_is_not_heard: in_ingest INGEST, in_scatter SCATTER, in_link LINK, in_publish PUBLISH);
fn a_node_is_not_heard(spot: Spot) {
    let (job, leader, [a, b, c]) = four_nodes();
    cut_and_heal(job, spot, b, leader, one_way(&[b], &[leader, a, c]));
}

in_every_phase!(a_node_hears_nothing: in_ingest INGEST, in_count COUNT, in_join JOIN, in_clean CLEAN);
fn a_node_hears_nothing(spot: Spot) {
    let (job, leader, [a, b, c]) = four_nodes();
    cut_and_heal(job, spot, c, leader, one_way(&[leader, a, b], &[c]));
}

in_every_phase!(the_leader_is_cut_off_with_a_minority: in_ingest INGEST, in_count COUNT, in_publish PUBLISH);
fn the_leader_is_cut_off_with_a_minority(spot: Spot) {
    // With files only, since two nodes share some batches.
    let job = Setup::nodes(5).without_stream().start();
    let (leader, followers) = (job.leader(), job.followers());
    cut_and_heal(job, spot, leader, followers[1], both_ways(&[leader, followers[0]], &followers[1..]));
}

/// A full folder makes it fail. Deleted drafts do so only while the other side is publishing, which is too short to aim at.
#[test]
#[cfg(target_os = "linux")]
fn a_majority_that_fails_to_publish_succeeds_if_the_other_side_has_published_in_its_out() {
    use crate::rig::OutFault;

    let mut job = Setup { pause_limit: 45, ..Setup::nodes(3) }.without_stream().start();
    let epoch = job.run_until([0], Spot::SCATTER);
    job.change(|script| {
        script.cuts.extend(both_ways(&[0], &[1, 2]));
        script.holds = [1, 2].map(|node| (node, Spot { steps: 0, ..Spot::PUBLISH }.after_epoch(epoch))).into();
        script.outs.extend([1, 2].map(|node| (node, OutFault::Full)));
    });
    job.await_hold(1);
    job.node(0).succeeds();
    job.release_all();
    job.succeeds();
    assert!(job.has_seen(&Event::OutFailed(OutFault::Full)));
}

in_every_phase!(the_leader_hears_nothing: in_ingest INGEST, in_join JOIN);
fn the_leader_hears_nothing(spot: Spot) {
    let (job, leader, followers) = four_nodes();
    cut_and_heal(job, spot, leader, followers[0], one_way(&followers, &[leader]));
}

in_every_phase!(the_leader_is_not_heard: in_scatter SCATTER, in_publish PUBLISH);
fn the_leader_is_not_heard(spot: Spot) {
    let (job, leader, followers) = four_nodes();
    cut_and_heal(job, spot, leader, followers[0], one_way(&[leader], &followers));
}

in_every_phase!(two_nodes_that_the_leader_hears_are_cut_apart: in_ingest INGEST, in_scatter SCATTER, in_join JOIN);
fn two_nodes_that_the_leader_hears_are_cut_apart(spot: Spot) {
    let (job, leader, [a, b, _]) = four_nodes();
    cut_and_heal(job, spot, a, leader, both_ways(&[a], &[b]));
}

in_every_phase!(one_way_between_two_nodes_that_the_leader_hears_is_cut: in_count COUNT, in_clean CLEAN);
fn one_way_between_two_nodes_that_the_leader_hears_is_cut(spot: Spot) {
    let (job, leader, [_, b, c]) = four_nodes();
    cut_and_heal(job, spot, c, leader, one_way(&[c], &[b]));
}

/// Between them, the two hold both copies of some streamed batches, so it is the leader that must be left out.
#[test]
fn a_leader_that_cannot_reach_two_healthy_nodes_is_left_out_and_another_leads() {
    for nodes in [4, 5, 8] {
        let mut job = Setup::nodes(nodes).start();
        let (leader, followers) = (job.leader(), job.followers());
        let (unreachable, witness) = (&followers[followers.len() - 2..], followers[0]);
        let epoch = job.run_until([witness], Spot::COUNT);
        job.change(|script| {
            script.cuts.extend(both_ways(&[leader], unreachable));
            script.holds = [(witness, Spot::PUBLISH.after_epoch(epoch))].into();
        });
        job.await_hold(witness);
        job.await_status("another node leads", |status| status.leader != leader);
        job.release_all();
        let run = job.survives_losing(&[leader]);
        assert!(run.job.faults.iter().all(|fault| fault.node == Some(leader)), "{:?}", run.job.faults);
    }
}

/// The link is never repaired. No epoch is spent on trying it again.
#[test]
fn one_broken_link_between_followers_costs_one_epoch() {
    let (mut job, _, [a, b, _]) = four_nodes();
    job.run_until([a], Spot::SCATTER);
    job.change(|script| script.cuts.extend(both_ways(&[a], &[b])));
    job.release_all();
    let run = job.succeeds();
    assert!(matches!(&run.job.faults[..], [fault] if fault.what.contains("cannot reach")), "{:?}", run.job.faults);
    assert_eq!(run.job.per_node.len(), 3);
}

#[test]
fn a_job_in_which_nobody_hears_anybody_waits_and_goes_on_when_that_heals() {
    let mut job = Setup::nodes(3).start();
    job.run_until([1], Spot::SCATTER);
    job.change(|script| script.cuts.extend([both_ways(&[0], &[1, 2]), both_ways(&[1], &[2])].concat()));
    job.release_all();
    eventually("a node says what it lacks", || job.node(1).output().contains("no leader").then_some(()));
    assert!(!job.has_published());
    job.change(|script| script.cuts.clear());
    job.succeeds();
}

/// Neither a batch nor a closing is acknowledged to a client that reaches only these nodes.
fn assert_acknowledge_nothing(job: &mut Job, nodes: &[usize]) {
    let (stream, began) = (job.stream_reaching(nodes), job.node(nodes[0]).output().len());
    eventually("they have twice said that they find no leader", || {
        assert!(stream.try_to_save([0]).is_empty(), "a batch is acknowledged");
        (job.node(nodes[0]).output()[began..].matches("no leader").count() >= 2).then_some(())
    });
    assert!(!stream.try_to_close_after(0));
}

/// Three of the five voters of a job of eight, and its other nodes. The voters are usually the first nodes, but a node that
/// starts late is passed over.
fn three_voters_and_the_others(job: &Job) -> ([usize; 3], [usize; 5]) {
    let three: [usize; 3] = job.await_whole_raft_group().voters[..3].try_into().unwrap();
    (three, Vec::from_iter(job.all().filter(|node| !three.contains(node))).try_into().unwrap())
}

/// On their disks the three are still most of the voters, and they cannot know that the others have gone on.
#[test]
fn three_voters_that_restart_cut_off_from_the_job_acknowledge_nothing() {
    let mut job = Setup { separate_outs: true, ..Setup::nodes(8) }.run();
    let (three, others) = three_voters_and_the_others(&job);
    job.kill(three);
    job.await_status("the others carry on", |it| it.is_raft_group_whole && it.voters == others);
    job.change(|script| script.cuts.extend(both_ways(&three, &others)));
    three.into_iter().for_each(|node| job.start_node(node));
    assert_acknowledge_nothing(&mut job, &three);

    let stream = job.stream_reaching(&others);
    stream.save(0..SAMPLE.batches.len());
    stream.close();
    others.into_iter().for_each(|node| job.node(node).succeeds());
    SAMPLE.check(job.setup.assembly, |name| std::fs::read(job.out(others[0]).join(name)).unwrap());
    assert!(three.iter().all(|&host| !job.out(host).join(CONTIGS).exists()));
}

/// The five could be started again without the three, and would then take them for dead.
#[test]
fn three_voters_that_are_cut_off_from_most_of_the_team_acknowledge_nothing() {
    let mut job = Setup { separate_outs: true, ..Setup::nodes(8) }.run();
    let (three, others) = three_voters_and_the_others(&job);
    job.change(|script| script.cuts.extend(both_ways(&three, &others)));
    job.await_pause("most of the team");
    let stream = job.stream_reaching(&three);
    assert!(stream.try_to_save(0..SAMPLE.batches.len()).is_empty() && !stream.try_to_close_after(0));

    job.kill(job.all());
    job.change(|script| script.cuts.clear());
    job.setup.args.push(format!("--gone={}", three.map(|node| node.to_string()).join(",")).leak());
    others.into_iter().for_each(|node| job.start_node(node));
    let stream = job.stream_reaching(&others);
    stream.save(0..SAMPLE.batches.len());
    stream.close();
    job.ends_well();
    SAMPLE.check(job.setup.assembly, |name| std::fs::read(job.out(others[0]).join(name)).unwrap());
    assert!(three.iter().all(|&host| !job.out(host).join(CONTIGS).exists()));
}

/// Three voters may finish a job that has only files, and exit. To the others, that looks as if they had died.
fn finish_with_most_voters_alone(
    part: impl FnOnce(&mut Job, [usize; 3], [usize; 5]),
    rejoin: impl FnOnce(&mut Job, [usize; 5]),
) {
    let mut job = job_of_files_on_eight_hosts();
    let (three, others) = three_voters_and_the_others(&job);
    part(&mut job, three, others);
    job.release_all();
    three.into_iter().for_each(|node| job.node(node).succeeds());
    SAMPLE.check(job.setup.assembly, |name| std::fs::read(job.out(three[0]).join(name)).unwrap());
    serde_json::from_slice::<thresh_report::Run>(&std::fs::read(job.out(three[0]).join("run.json")).unwrap()).unwrap();

    rejoin(&mut job, others);
    let began = job.node(others[0]).output().len();
    assert_end_without_running_it(&mut job, others);
    assert!(job.node(others[0]).output()[began..].matches("no leader").count() >= 2);
}

/// The pause limit is within the harness's patience, and every wait before survivors go on is a part of it.
fn job_of_files_on_eight_hosts() -> Job {
    Setup { separate_outs: true, pause_limit: 60, ..Setup::nodes(8) }.without_stream().start()
}

fn assert_end_without_running_it(job: &mut Job, others: [usize; 5]) {
    eventually("they end", || others.iter().all(|&node| job.node(node).exit().is_some()).then_some(()));
    for node in others {
        let (code, output) = (job.node(node).exit().unwrap().code(), job.node(node).output());
        let has_given_up = matches!(code, Some(1 | 75)) && output.matches("no leader").count() >= 2;
        assert!(code == Some(0) || has_given_up, "node {node} has ended with {code:?}");
    }
    let has_new_team =
        |(node, event): &(usize, Event)| others.contains(node) && matches!(event, Event::Entered(at) if at.epoch > 1);
    assert!(!job.events().iter().any(has_new_team));
    assert!(others.iter().all(|&host| !job.out(host).join(CONTIGS).exists()));
}

#[test]
fn nodes_that_were_cut_off_while_most_voters_finished_do_not_run_the_job_again() {
    finish_with_most_voters_alone(
        |job, three, others| job.change(|script| script.cuts.extend(both_ways(&three, &others))),
        |job, _| job.change(|script| script.cuts.clear()),
    );
}

#[test]
fn nodes_that_were_paused_while_most_voters_finished_do_not_run_the_job_again() {
    finish_with_most_voters_alone(
        |job, three, others| {
            others.iter().for_each(|&node| job.node(node).signal(Signal::STOP));
            // The news of the end would otherwise wait for them in their sockets.
            job.change(|script| script.cuts.extend(both_ways(&three, &others)));
        },
        |job, others| {
            job.change(|script| script.cuts.clear());
            others.iter().for_each(|&node| job.node(node).signal(Signal::CONT));
        },
    );
}

/// The news of the end may wait for them in their sockets, so each may either succeed or find no leader.
#[test]
fn nodes_that_were_only_paused_while_most_voters_finished_do_not_run_the_job_again() {
    let mut job = job_of_files_on_eight_hosts();
    let (three, others) = three_voters_and_the_others(&job);
    others.into_iter().for_each(|node| job.node(node).signal(Signal::STOP));
    job.release_all();
    three.into_iter().for_each(|node| job.node(node).succeeds());
    others.into_iter().for_each(|node| job.node(node).signal(Signal::CONT));
    assert_end_without_running_it(&mut job, others);
}
