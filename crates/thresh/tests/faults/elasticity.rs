//! Racks are lost, and hosts come, go and move.

use std::fs;
use std::io::Write;
use std::os::unix::process::ExitStatusExt;
use std::process::Command;

use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::process::Signal;
use thresh_cluster::{NodeStatus, Phase, Role};

use crate::harness::{FILE, Job, Namespaces, Process, SAMPLE, STREAM, Setup, eventually};
use crate::rig::{Event, Spot};

#[test]
fn an_open_stream_outlives_the_first_rack() {
    let mut job = Setup { racks: vec![0, 0, 0, 1, 1, 2, 2], ..Setup::nodes(7) }.run();
    let stream = job.half_saved();
    let voters = job.await_whole_raft_group().voters;
    assert!(2 * voters.iter().filter(|&&voter| voter < 3).count() < voters.len(), "{voters:?}");
    (0..3).for_each(|node| job.node(node).signal(Signal::STOP));
    stream.finish();
    (3..7).for_each(|node| job.node(node).succeeds());
    job.kill(0..3);
    job.survives_losing(&[0, 1, 2]);
}

#[test]
fn the_last_survivor_finishes_from_the_files() {
    let mut job = Setup::nodes(5).without_stream().start();
    job.run_until([4], Spot::COUNT);
    job.kill(0..4);
    job.release_all();
    job.succeeds();
}

#[test]
fn two_survivors_finish_from_the_files_though_one_of_three_dead_peers_returns() {
    let mut job = Setup { pause_limit: 30, ..Setup::nodes(5) }.without_stream().start();
    job.run_until([4], Spot::COUNT);
    job.kill(0..3);
    job.release_all();
    job.start_node(2);
    job.succeeds();
}

#[test]
fn replacements_at_new_addresses_end_a_pause() {
    let mut job = Setup { racks: vec![0, 0, 0, 1, 1], ..Setup::nodes(5) }.run();
    let stream = job.half_saved();
    job.kill(0..3);
    (0..3).for_each(|node| job.wipe(node));
    for node in 0..3 {
        job.move_node(node);
        job.start_node(node);
    }
    // To the others, those three might only be cut off, and acknowledge other reads.
    job.await_pause("--gone 0-2");
    job.kill([0]);
    job.setup.args.push("--gone=0-2");
    job.start_node(0);
    job.all().for_each(|node| drop(job.await_role(node, Role::Member)));
    stream.finish();
    job.succeeds();
}

#[test]
fn the_saved_reads_of_a_lost_peer_are_not_dropped_when_the_number_of_peers_changes() {
    let start = |job: &mut Job, node: usize, args: &[&'static str]| {
        job.setup.args = args.to_vec();
        job.start_node(node);
    };
    for peers in [2, 4] {
        let mut job = Setup { shares_state_dir: false, ..Setup::nodes(3) }.without_stream().prepare();
        job.release_all();
        job.hold(0, Spot::COUNT);
        [&[FILE][..], &[], &[STREAM]].into_iter().enumerate().for_each(|(node, files)| start(&mut job, node, files));
        job.await_status("all is saved", |status| status.saved);
        job.kill(job.all());
        job.wipe(2);
        job.release_all();
        job.resize(peers);
        (0..peers).for_each(|node| start(&mut job, node, &[FILE][node.min(1)..]));
        if peers == 2 {
            job.fails_saying(&["whose peer is no longer listed", "--use-saved-pipes"]);
            (0..peers).for_each(|node| start(&mut job, node, &[FILE, "--use-saved-pipes"][node..]));
        }
        job.succeeds();
    }
}

#[test]
fn a_new_job_begins_without_a_node_that_is_gone_if_all_name_the_same_files() {
    let mut job = Setup::nodes(4).without_stream().with("--gone=0").prepare();
    job.release_all();
    (1..4).for_each(|node| job.start_node(node));
    job.succeeds();
}

#[test]
fn it_waits_for_that_node_if_each_names_files_of_its_own() {
    let mut job = Setup::nodes(3).prepare();
    for (node, file) in [FILE, STREAM].into_iter().enumerate() {
        job.setup.args = vec![file, "--gone=2"];
        job.start_node(node);
    }
    job.await_pause("nodes 2 have not joined and named their inputs");
}

/// Nodes 3 and 4 share batches of every source.
#[test]
fn nodes_that_are_terminated_together_hand_over_both_copies() {
    let mut job = Setup::nodes(5).run();
    let stream = job.half_saved();
    [3, 4].into_iter().for_each(|node| job.node(node).signal(Signal::TERM));
    for node in [3, 4] {
        assert_eq!(eventually("it has left", || job.node(node).exit()).signal(), Some(Signal::TERM.as_raw()));
        job.destroy(node);
    }
    stream.finish();
    job.succeeds();
}

/// The program that feeds the pipe gets the signal too, and ends between two records or within one.
#[test]
fn the_end_of_a_terminated_nodes_pipe_is_not_the_end_of_its_reads() {
    let text = SAMPLE.text(STREAM);
    let between = (0..text.len()).filter(|&at| text[at] == b'\n').nth(3999).unwrap() + 1;
    for cut in [between, between + 20] {
        let mut job = Setup { args: vec![FILE], ..Setup::nodes(3) }.prepare();
        job.release_all();
        mkfifoat(CWD, job.path("pipe"), Mode::RWXU).unwrap();
        (0..2).for_each(|node| job.start_node(node));
        job.setup.args.push("pipe");
        job.start_node(2);
        let mut pipe = fs::File::create(job.path("pipe")).unwrap();
        pipe.write_all(&text[..cut]).unwrap();
        job.await_role(2, Role::Member);
        job.node(2).signal(Signal::TERM);
        drop(pipe);
        assert_eq!(eventually("it has left", || job.node(2).exit()).signal(), Some(Signal::TERM.as_raw()));
        assert_eq!(job.await_role(2, Role::Absent).open_streams.len(), 1);
        job.kill([2]);
        job.start_node(2);
        let pipe = job.path("pipe");
        std::thread::spawn(|| fs::write(pipe, SAMPLE.text(STREAM)));
        job.succeeds();
    }
}

fn interrupt(job: &mut Job) {
    job.run_until([1], Spot::PUBLISH);
    job.kill(job.all());
}

#[test]
fn a_job_of_files_resumes_on_more_or_fewer_hosts() {
    for nodes in [2, 9] {
        let mut job = Setup::nodes(4).without_stream().start();
        interrupt(&mut job);
        job.resize(nodes);
        let before = job.events().len();
        job.start_all();
        assert_eq!(job.succeeds().job.nodes, nodes);
        let counts = |(_, event): &(usize, Event)| matches!(event, Event::Entered(at) if at.phase == Phase::COUNT);
        assert!(!job.events()[before..].iter().any(counts), "it has counted again on {nodes}");
    }
}

#[test]
fn the_reads_that_only_a_left_out_host_named_are_not_in_the_result() {
    let mut job = Setup::nodes(3).without_stream().prepare();
    fs::write(job.path("more.fa"), format!(">read\n{}\n", "ACGGTCATTGACCA".repeat(9)).repeat(9)).unwrap();
    (0..2).for_each(|node| job.start_node(node));
    job.setup.args.push("more.fa");
    job.start_node(2);
    job.await_first_team();
    interrupt(&mut job);
    job.setup.args.pop();
    job.resize(2);
    job.start_all();
    job.fails_saying(&["whose peer is no longer listed", "--force"]);
    job.setup.args.push("--force");
    job.start_all();
    assert_eq!(job.succeeds().job.sources.len(), 2);
}

#[test]
fn an_open_stream_resumes_on_more_hosts_but_not_on_fewer() {
    let mut job = Setup::nodes(3).run();
    drop(job.half_saved());
    job.cut_power();
    job.resize(7);
    job.start_all();
    job.all().for_each(|node| drop(job.await_role(node, Role::Member)));
    job.stream().save([0]);
    job.cut_power();
    job.resize(2);
    job.start_all();
    job.fails_saying(&["may have saved the reads of a stream"]);
    job.resize(7);
    job.start_all();
    job.stream().finish();
    job.succeeds();
}

#[test]
fn a_pause_is_explained_in_three_lines() {
    let mut job = Setup::nodes(5).start();
    job.run_until([3], Spot::COUNT);
    job.kill([3, 4]);
    job.await_pause("nodes 3-4 are missing");
    let leader = job.leader();
    let log = eventually("it is logged", || Some(job.node(leader).output()).filter(|it| it.contains("are missing")));
    let lines = Vec::from_iter(log[log.rfind("paused for up to").unwrap()..].lines());
    assert!(lines[0].contains(STREAM) && lines[1].contains("nodes 3-4") && lines[2].contains("submit"), "{lines:?}");
    assert!(lines.get(3).is_none_or(|line| !line.starts_with("    ")), "{lines:?}");
    assert!(lines[..3].iter().all(|line| line.len() <= 200), "{lines:?}");
}

/// Waits until all nodes are at work in an epoch after this one, and gives that.
fn await_team_after(job: &Job, epoch: u64) -> u64 {
    let is_at_work = |node: &NodeStatus| node.role == Role::Member && node.phase == Some(Phase::INGEST);
    job.await_status("a new team is at work", |it| it.epoch > epoch && it.nodes.iter().all(is_at_work)).epoch
}

#[test]
fn the_second_host_comes_back_after_its_spare_has_crashed_if_the_first_has_run_on() {
    let mut job = Setup::nodes(2).run();
    let mut epoch = await_team_after(&job, 0);
    for host in [2, 1] {
        job.kill([1]);
        job.setup.hosts[1] = host;
        job.start_node(1);
        epoch = await_team_after(&job, epoch);
    }
    job.submitter(STREAM).succeeds();
    job.succeeds();
}

/// Gives a job whose last node has hung, got a spare, and woken. With it come the woken process and the first addresses.
fn with_woken_host(nodes: usize) -> (Job, Process, Vec<String>) {
    let mut job = Setup { shares_state_dir: false, ..Setup::nodes(nodes) }.run();
    let (last, first_peers) = (nodes - 1, job.peers().to_vec());
    let first = await_team_after(&job, 0);
    job.kill([last]);
    let old = job.start_beside(last);
    let second = await_team_after(&job, first);
    old.signal(Signal::STOP);
    job.move_node(last);
    job.named_folders.insert(last, "spare".to_owned());
    job.start_node(last);
    await_team_after(&job, second);
    old.signal(Signal::CONT);
    (job, old, first_peers)
}

#[test]
fn a_client_reaches_the_spare_of_a_host_that_has_woken() {
    let (job, _old, first_peers) = with_woken_host(3);
    job.client_command(&format!("submit {STREAM} --stream {STREAM} --no-close"), &first_peers).succeeds();
}

/// The woken process takes the rank meanwhile, and may even lead.
#[test]
fn a_job_goes_on_with_a_spare_that_has_stalled_beside_a_host_that_has_woken() {
    let (mut job, old, first_peers) = with_woken_host(2);
    eventually("the woken process is ready to lead", || old.output().contains("has found no leader").then_some(()));
    job.node(1).signal(Signal::STOP);
    eventually("the job has heard the woken process", || {
        let mut status = job.client_command("status", &first_peers);
        eventually("the client ends", || status.exit());
        status.output().contains("--gone 1").then_some(())
    });
    job.node(1).signal(Signal::CONT);
    job.client_command(&format!("submit {STREAM} --stream {STREAM} --no-close"), job.peers()).succeeds();
}

/// The first hosts might only be cut off, and acknowledge other reads. A name can be moved, and a folder copied.
#[test]
fn neither_the_addresses_nor_the_folders_of_most_hosts_show_that_those_are_dead() {
    for (has_address, has_folder) in [(true, false), (false, true), (true, true)] {
        let mut job = Setup::nodes(3).run();
        job.half_saved();
        job.kill([1, 2]);
        for node in [1, 2] {
            job.setup.hosts[node] += 2;
            if !has_address {
                job.move_node(node);
            } else if !has_folder {
                job.wipe(node);
            }
        }
        [1, 2].into_iter().for_each(|node| job.start_node(node));
        job.await_pause("start any node again with --gone 1-2");
        job.kill([1]);
        job.setup.args.push("--gone=1-2");
        job.start_node(1);
        job.submitter(STREAM).succeeds();
        job.succeeds();
    }
}

/// Each spare has its host's name, and its folder too.
#[test]
fn machines_with_the_names_of_most_hosts_do_not_show_that_those_are_dead() {
    if !Namespaces::are_available() {
        return crate::skipping::skip_for_want_of("root, ip and nft");
    }
    let (mut job, machines) = (Setup::nodes(3).prepare(), Namespaces::new(5));
    let command = |listed: [usize; 3], machine, words: &str| {
        let (prefix, peers) = (machines.prefix(machine), listed.map(|it| machines.peers().swap_remove(it)).join(","));
        let mut command = Command::new(&prefix[0]);
        command.args(&prefix[1..]).arg(env!("CARGO_BIN_EXE_thresh")).args(words.split(' '));
        command.args(["--peers", &peers, "--job-name=job", "--secret-file=secret"]);
        command
    };
    let start = |job: &mut Job, listed: [usize; 3], node: usize| {
        let words = format!("assemble --stream s -t 1 -o out-{node} --rank {node} --host host-{node}");
        job.start_node_as(node, &mut command(listed, Some(listed[node]), &words));
    };
    let submit = |job: &Job| {
        let mut command = command([0, 1, 2], None, &format!("submit --stream s --no-close {STREAM}"));
        Process::start(command.current_dir(job.path("")), &job.path("submit.log")).succeeds();
    };
    (0..3).for_each(|node| start(&mut job, [0, 1, 2], node));
    submit(&job);
    job.kill([1, 2]);
    (1..3).for_each(|node| start(&mut job, [0, 3, 4], node));
    eventually("it asks for the user's word", || (0..3).find(|&node| job.node(node).output().contains("--gone 1-2")));
    job.kill([1, 2]);
    (1..3).for_each(|node| start(&mut job, [0, 1, 2], node));
    submit(&job);
}

#[test]
fn peers_that_have_all_left_resume_an_open_stream_on_other_hosts() {
    resume_on_other_hosts_after(Signal::TERM);
}

#[test]
fn peers_that_were_interrupted_resume_an_open_stream_on_other_hosts() {
    [Signal::INT, Signal::HUP].into_iter().for_each(resume_on_other_hosts_after);
}

fn resume_on_other_hosts_after(signal: Signal) {
    let mut job = Setup::nodes(3).run();
    job.half_saved();
    job.all().for_each(|node| job.node(node).signal(signal));
    eventually("all have left", || job.all().all(|node| job.node(node).exit().is_some()).then_some(()));
    job.take_exits().iter().for_each(|(_, exit, _)| assert_eq!(exit.signal(), Some(signal.as_raw())));
    job.setup.hosts = vec![3, 4, 5];
    job.all().for_each(|node| job.move_node(node));
    job.start_all();
    job.stream().finish();
    job.succeeds();
}

#[test]
fn a_job_with_a_stream_grows_without_a_node_that_is_gone() {
    let mut job = Setup::nodes(3).run();
    job.half_saved();
    job.kill(job.all());
    job.wipe(2);
    job.resize(4);
    job.setup.args.push("--gone=2");
    [0, 1, 3].into_iter().for_each(|node| job.start_node(node));
    job.stream().finish();
    job.succeeds();
}
