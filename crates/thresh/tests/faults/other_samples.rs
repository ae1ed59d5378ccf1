//! Promise 6 under faults: no command exits with 0 and leaves the contigs of another sample than it meant.

use std::fs;

use thresh_cluster::{CONTIGS, Role};

use crate::harness::{FILE, Job, Process, SAMPLE, STREAM, Setup, eventually, thresh};
use crate::rig::Spot;

/// The lane that the last node named by mistake when the job began.
const OTHER_LANE: &str = "other.fq";
const LAST: usize = 3;

fn write_other_lane(job: &Job) {
    let lines: Vec<_> = SAMPLE.text(STREAM).split_inclusive(|&byte| byte == b'\n').collect();
    fs::write(job.path(OTHER_LANE), lines[..lines.len() / 8 * 4].concat()).unwrap();
}

fn start(job: &mut Job, nodes: impl IntoIterator<Item = usize>, args: &[&'static str]) {
    job.setup.args = args.to_vec();
    nodes.into_iter().for_each(|node| job.start_node(node));
}

/// A job that is held in the scatter. Its last node has these arguments, and the others name [`FILE`].
fn in_scatter(args_of_last: &[&'static str]) -> Job {
    let mut job = Setup { shares_state_dir: false, ..Setup::nodes(LAST + 1) }.prepare();
    write_other_lane(&job);
    start(&mut job, 0..LAST, &[FILE]);
    start(&mut job, [LAST], args_of_last);
    job.await_first_team();
    job.run_until(job.all(), Spot::SCATTER);
    job
}

fn interrupted(lane: &'static str) -> Job {
    let mut job = in_scatter(&[lane]);
    job.kill(job.all());
    job
}

#[track_caller]
fn assert_waits(job: &Job, saying: &str) {
    let status = job.await_status("it pauses or goes on", |it| it.pause.is_some() || it.epoch > 1);
    assert!(status.pause.is_some_and(|pause| pause.reason.contains(saying)), "it goes on");
}

#[test]
fn a_resume_waits_for_a_late_node_and_publishes_nothing_if_that_names_other_reads() {
    let mut job = interrupted(OTHER_LANE);
    start(&mut job, 0..LAST, &[FILE]);
    assert_waits(&job, "nodes 3 have not");
    start(&mut job, [LAST], &[STREAM]);
    job.fails_saying(&[OTHER_LANE, "with --force on every host"]);
}

/// Half of the processes that are there are new, and the old one is no majority of its team.
fn resumed_beside_a_survivor(setup: Setup) -> Job {
    let mut job = Setup { shares_state_dir: false, ..setup }.prepare();
    write_other_lane(&job);
    start(&mut job, 0..2, &[FILE]);
    start(&mut job, [2], &[OTHER_LANE]);
    job.await_first_team();
    job.run_until(job.all(), Spot::SCATTER);
    job.kill([1, 2]);
    job.release_all();
    start(&mut job, [1], &[FILE]);
    assert_waits(&job, "nodes 2 have not");
    job
}

/// The survivor lacks the other lane, and so would never have gone on by itself.
#[test]
fn a_resume_beside_a_survivor_fails_if_a_node_with_reads_of_its_own_never_comes() {
    let mut job = resumed_beside_a_survivor(Setup { pause_limit: 12, ..Setup::nodes(3) });
    job.gives_up_saying(&["nodes 2 have not joined"]);
}

#[test]
fn a_resume_waits_for_a_late_node_though_one_process_of_the_old_run_has_survived() {
    let mut job = resumed_beside_a_survivor(Setup::nodes(3));
    start(&mut job, [2], &[STREAM]);
    job.fails_saying(&[OTHER_LANE, "with --force on every host"]);
}

#[test]
fn a_forced_resume_waits_for_a_late_node_and_takes_its_new_reads() {
    let mut job = interrupted(OTHER_LANE);
    start(&mut job, 0..LAST, &[FILE, "--force"]);
    assert_waits(&job, "nodes 3 have not");
    start(&mut job, [LAST], &[STREAM, "--force"]);
    job.succeeds();
}

#[test]
fn a_forced_resume_waits_though_one_process_of_the_old_run_has_survived() {
    let mut job = in_scatter(&[OTHER_LANE]);
    job.kill(1..=LAST);
    job.release_all();
    start(&mut job, 1..LAST, &[FILE, "--force"]);
    assert_waits(&job, "nodes 3 have not");
    start(&mut job, [LAST], &[STREAM, "--force"]);
    job.fails_saying(&[OTHER_LANE, "with --force on every host"]);

    start(&mut job, 0..LAST, &[FILE, "--force"]);
    start(&mut job, [LAST], &[STREAM, "--force"]);
    job.succeeds();
}

/// A job of five nodes whose last two have been killed in the scatter. The others are held before they publish.
fn still_running_without_two(force: &[&'static str]) -> Job {
    let mut job = Setup { shares_state_dir: false, ..Setup::nodes(5) }.prepare();
    write_other_lane(&job);
    start(&mut job, 0..3, &[&[FILE, STREAM], force].concat());
    start(&mut job, 3..5, &[&[FILE], force].concat());
    job.await_first_team();
    let epoch = job.run_until(job.all(), Spot::SCATTER);
    job.kill([3, 4]);
    job.change(|script| script.holds = [(0, Spot::PUBLISH.after_epoch(epoch))].into());
    job
}

#[test]
fn force_does_not_join_a_run_that_is_alive_and_was_not_forced() {
    let mut job = still_running_without_two(&[]);
    job.await_hold(0);
    start(&mut job, 3..5, &[FILE, "--force"]);
    job.await_status("both are heard", |status| status.nodes.iter().all(|node| node.role != Role::Absent));
    job.release_all();
    (3..5).for_each(|node| job.node(node).fails_saying(&["--force", "live processes"]));
    (0..3).for_each(|node| job.node(node).succeeds());
    job.check_results();
}

/// Node 3 has the command that it had before. It must not report success, since node 4 means other reads by now.
#[test]
fn force_beside_a_forced_run_that_is_alive_fails_unless_every_node_is_heard() {
    for is_late in [false, true] {
        let mut job = still_running_without_two(&["--force"]);
        job.await_hold(0);
        start(&mut job, [3], &[FILE, "--force"]);
        if !is_late {
            start(&mut job, [4], &[OTHER_LANE, "--force"]);
            job.node(4).fails_saying(&["with --force on every host"]);
        }
        job.await_status("node 3 is heard", |status| status.nodes[3].role != Role::Absent);
        job.release_all();
        job.node(3).fails_saying(&["nodes 4 have not", "--force"]);
        (0..3).for_each(|node| job.node(node).succeeds());
        job.check_results();
    }
}

/// Nodes 3 and 4 have the commands that they had before. Only the command that finds node 2 still running means other reads.
#[test]
fn a_forced_run_ends_if_a_forced_command_with_other_reads_finds_one_of_its_nodes_running() {
    let mut job = still_running_without_two(&["--force"]);
    start(&mut job, 3..5, &[FILE, "--force"]);
    [3, 4].into_iter().for_each(|node| drop(job.await_role(node, Role::Member)));
    job.setup.args = vec![FILE, STREAM, "--force"];
    job.start_beside(2).fails_saying(&["in use by a running job"]);
    assert!(job.await_status("it is still running", |_| true).outcome.is_none());

    job.setup.args = vec![OTHER_LANE, "--force"];
    job.start_beside(2).fails_saying(&["other reads"]);
    job.fails_saying(&["node 2", "with --force on every host"]);
}

#[test]
fn the_nodes_of_a_forced_run_may_restart_with_their_commands() {
    let mut job = still_running_without_two(&["--force"]);
    start(&mut job, [3], &[FILE, "--force"]);
    job.await_role(3, Role::Standby);
    start(&mut job, [4], &[FILE, "--force"]);
    [3, 4].into_iter().for_each(|node| drop(job.await_role(node, Role::Member)));
    job.release_all();
    job.succeeds();
}

#[test]
fn a_forced_resume_fails_if_a_node_never_comes_and_keeps_the_reads() {
    let mut job = interrupted(STREAM);
    job.setup.pause_limit = 3;
    start(&mut job, 0..LAST, &[FILE, "--force"]);
    job.gives_up_saying(&["nodes 3 have not", "--gone 3"]);

    start(&mut job, 0..LAST, &[FILE, "--gone=3"]);
    let run = job.succeeds();
    let names_it = |text: &str| text.contains("commands of nodes 3");
    assert!(run.job.faults.iter().any(|fault| names_it(&fault.what)), "{:?}", run.job.faults);
    assert!((0..LAST).any(|node| names_it(&job.node(node).output())));
}

/// Resumes the job without its last node, which then comes with other reads: while the job runs, or after its end.
fn refuse_late_node_and_follow_its_advice(is_after_end: bool, args: &[&'static str]) {
    let mut job = interrupted(OTHER_LANE);
    job.setup.pause_limit = 10;
    job.hold(0, Spot::PUBLISH);
    start(&mut job, 0..LAST, &[FILE, "--gone=3"]);
    job.await_hold(0);
    if is_after_end {
        job.release_all();
        job.ends_well();
    }
    // In a shared OUT it would find a finished assembly, and be refused for that.
    job.setup.separate_outs = true;
    start(&mut job, [LAST], args);
    job.node(LAST).exits_saying(if is_after_end { 75 } else { 1 }, &["with --force on every host"]);
    job.kill([LAST]);
    job.release_all();
    job.ends_well();
    job.kill(0..LAST);

    (job.setup.separate_outs, job.setup.pause_limit) = (false, 100);
    start(&mut job, 0..LAST, &[FILE, "--force"]);
    start(&mut job, [LAST], &[STREAM, "--force"]);
    job.succeeds();
}

#[test]
fn a_late_node_with_other_reads_is_refused_with_advice_that_works() {
    refuse_late_node_and_follow_its_advice(false, &[STREAM]);
}

#[test]
fn a_node_with_other_reads_that_misses_the_whole_job_gets_advice_that_works() {
    refuse_late_node_and_follow_its_advice(true, &[STREAM]);
    refuse_late_node_and_follow_its_advice(true, &[STREAM, "--force"]);
}

/// A job that was killed after its stream had been closed.
fn interrupted_after_closing() -> Job {
    let mut job = Setup::nodes(3).start();
    job.run_until(job.all(), Spot::SCATTER);
    job.kill(job.all());
    job
}

#[test]
fn a_closed_stream_is_resumed_under_the_same_job_name() {
    let mut job = interrupted_after_closing();
    job.start_all();
    job.succeeds();
}

#[test]
fn a_closed_stream_is_resumed_into_another_out_only_when_that_is_asked_for() {
    let mut job = interrupted_after_closing();
    job.setup.separate_outs = true;
    job.start_all();
    job.fails_saying(&[STREAM, "--use-saved-pipes"]);
    job.setup.args.push("--force");
    job.start_all();
    job.fails_saying(&[STREAM, "--use-saved-pipes"]);
    job.setup.args.pop();
    job.setup.args.push("--use-saved-pipes");
    job.start_all();
    job.succeeds();
}

#[test]
fn a_closed_stream_is_not_resumed_into_another_out_because_the_node_that_names_it_has_lost_its_folder() {
    let mut job = in_scatter(&["--stream", STREAM]);
    job.kill(job.all());
    job.release_all();
    job.wipe(LAST);
    job.setup.separate_outs = true;
    // The second time, that node has the folder that the first has made.
    for _ in 0..2 {
        start(&mut job, 0..LAST, &[FILE]);
        start(&mut job, [LAST], &["--stream", STREAM]);
        job.fails_saying(&[STREAM, "--use-saved-pipes"]);
    }
    start(&mut job, 0..LAST, &[FILE]);
    start(&mut job, [LAST], &["--stream", STREAM, "--use-saved-pipes"]);
    job.succeeds();
}

#[test]
fn a_closed_stream_is_not_resumed_under_another_job_name() {
    let mut job = interrupted_after_closing();
    let usual = (job.setup.name, job.setup.pause_limit);
    (job.setup.name, job.setup.pause_limit) = ("next", 3);
    job.start_all();
    job.gives_up_saying(&[STREAM]);

    (job.setup.name, job.setup.pause_limit) = usual;
    job.start_all();
    job.succeeds();
}

#[test]
fn a_closed_stream_that_no_command_names_is_resumed_only_when_that_is_asked_for() {
    let mut job = in_scatter(&["--stream", STREAM]);
    job.kill(job.all());
    job.wipe(LAST);
    start(&mut job, 0..LAST, &[FILE]);
    start(&mut job, [LAST], &[]);
    job.fails_saying(&[STREAM, "does not name"]);

    start(&mut job, 0..LAST, &[FILE, "--use-saved-pipes"]);
    start(&mut job, [LAST], &["--use-saved-pipes"]);
    job.succeeds();
}

#[test]
fn the_closed_stream_of_a_node_that_is_gone_is_resumed_into_the_same_out_and_no_other() {
    let mut job = in_scatter(&["--stream", STREAM]);
    job.kill(job.all());
    job.release_all();
    job.setup.separate_outs = true;
    start(&mut job, 0..LAST, &[FILE, "--gone", "3"]);
    job.await_pause("--use-saved-pipes");
    job.kill(0..LAST);

    (job.setup.separate_outs, job.setup.pause_limit) = (false, 30);
    start(&mut job, 0..LAST, &[FILE, "--gone", "3"]);
    job.succeeds();
}

/// One host may have most of the nodes, and after a power cut all restart.
#[test]
fn any_number_of_nodes_may_restart_after_a_closing_without_any_option() {
    for (nodes, restarted) in [(2, 1), (3, 1), (3, 2), (4, 2), (5, 2), (5, 4)] {
        let mut job = Setup::nodes(nodes).start();
        job.run_until(job.all(), Spot::SCATTER);
        let leader = job.leader();
        let victims = Vec::from_iter((0..restarted).map(|after| (leader + after) % nodes));
        job.kill(victims.clone());
        victims.iter().for_each(|&node| job.start_node(node));
        victims.iter().for_each(|&node| drop(job.await_role(node, Role::Member)));
        job.release_all();
        job.succeeds();
    }
}

/// Puts an assembly of [`OTHER_LANE`] into the OUT of host 0, and gives its contigs.
fn assemble_other_sample(job: &Job) -> Vec<u8> {
    write_other_lane(job);
    let mut command = thresh("reference");
    command.args(["--unitigs", "-t", "1", "-o", "other", OTHER_LANE]).current_dir(job.path(""));
    Process::start(&mut command, &job.path("reference.log")).succeeds();
    fs::create_dir_all(job.out(0)).unwrap();
    for file in fs::read_dir(job.path("other")).unwrap().map(Result::unwrap) {
        fs::rename(file.path(), job.out(0).join(file.file_name())).unwrap();
    }
    fs::read(job.out(0).join(CONTIGS)).unwrap()
}

/// Node 0 would have published. It hangs, is left out, and only hears that another host has done so.
fn finish_without_node_0(job: &mut Job, meanwhile: impl FnOnce(&Job)) {
    job.start_all();
    job.await_first_team();
    job.run_until([0], Spot::COUNT);
    meanwhile(job);
    job.await_role(0, Role::Standby);
    (1..4).for_each(|node| job.node(node).succeeds());
    SAMPLE.check(job.setup.assembly, |name| fs::read(job.out(1).join(name)).unwrap());
    eventually("node 0 ends", || job.node(0).exit());
}

fn forced_job_with_an_out_on_each_host() -> Job {
    Setup { separate_outs: true, ..Setup::nodes(4) }.without_stream().with("--force").prepare()
}

#[test]
fn a_node_that_was_left_out_removes_the_assembly_that_force_was_to_replace() {
    let mut job = forced_job_with_an_out_on_each_host();
    assemble_other_sample(&job);
    finish_without_node_0(&mut job, |_| ());
    job.node(0).succeeds();
    assert_eq!(fs::read_dir(job.out(0)).unwrap().count(), 0);
}

#[test]
fn a_node_that_was_left_out_keeps_an_assembly_that_has_appeared_since_and_fails() {
    let (mut job, mut other) = (forced_job_with_an_out_on_each_host(), Vec::new());
    finish_without_node_0(&mut job, |job| other = assemble_other_sample(job));
    job.node(0).fails_saying(&["another assembly", "on host-1"]);
    assert!(fs::read(job.out(0).join(CONTIGS)).unwrap() == other);
}

#[test]
fn a_node_that_was_left_out_fails_if_it_cannot_tell_what_its_out_holds() {
    let mut job = forced_job_with_an_out_on_each_host();
    assemble_other_sample(&job);
    let forbid = |job: &Job| {
        let receipt = job.out(0).join(thresh_files::out::RECEIPT);
        fs::set_permissions(receipt, std::os::unix::fs::PermissionsExt::from_mode(0o000)).unwrap();
    };
    finish_without_node_0(&mut job, forbid);
    job.node(0).exits_saying(75, &["may hold another assembly", "on host-1"]);
}

/// The other node takes the job's quorum with it.
#[test]
#[cfg(target_os = "linux")]
fn a_peer_that_dies_during_the_swap_does_not_cost_both_assemblies() {
    use crate::rig::{Event, OutFault};
    let mut job =
        Setup { separate_outs: true, pause_limit: 10, ..Setup::nodes(2) }.without_stream().with("--force").prepare();
    assemble_other_sample(&job);
    job.change(|script| script.outs = [(0, OutFault::HangsInSwap)].into());
    job.start_all();
    job.release_all();
    eventually("the swap has begun", || job.has_seen(&Event::OutFailed(OutFault::HangsInSwap)).then_some(()));
    job.kill([1]);
    job.change(|script| script.outs.clear());
    eventually("node 0 ends", || job.node(0).exit());
    thresh_files::out::verify(&job.out(0)).unwrap();
}

#[test]
#[cfg(target_os = "linux")]
fn the_next_command_puts_back_the_assembly_that_a_killed_job_was_replacing() {
    use crate::rig::{Event, OutFault};
    let mut job = Setup::nodes(3).without_stream().with("--force").prepare();
    let old = assemble_other_sample(&job);
    job.change(|script| script.outs = job.all().map(|node| (node, OutFault::HangsInSwap)).collect());
    job.start_all();
    job.release_all();
    eventually("the swap has begun", || job.has_seen(&Event::OutFailed(OutFault::HangsInSwap)).then_some(()));
    job.kill(job.all());
    let mut command = thresh("reference");
    command.args(["--unitigs", "-t", "1", "-o", "out", OTHER_LANE]).current_dir(job.path(""));
    Process::start(&mut command, &job.path("next.log")).fails_saying(&["holds a finished assembly"]);
    assert!(fs::read(job.out(0).join(CONTIGS)).unwrap() == old);
}

/// Node 0 then finds its own copy, and may take the job for a success.
#[test]
#[cfg(target_os = "linux")]
fn a_host_that_is_killed_before_it_has_the_second_copy_keeps_the_reads_of_the_stream() {
    use crate::rig::{Event, OutFault};
    let setup = Setup { separate_outs: true, shares_state_dir: false, pause_limit: 10, ..Setup::nodes(2) };
    let mut job = setup.with("--force").prepare();
    assemble_other_sample(&job);
    fs::rename(job.out(0), job.out(1)).unwrap();
    job.change(|script| script.outs = [(1, OutFault::HangsInSwap)].into());
    job.start_all();
    job.await_first_team();
    job.release_all();
    job.supply_stream();
    eventually("the second swap has begun", || job.has_seen(&Event::OutFailed(OutFault::HangsInSwap)).then_some(()));
    job.kill([1]);
    eventually("node 0 ends", || job.node(0).exit());
    job.check_results();
    assert!(SAMPLE.batches.iter().all(|batch| job.holders(batch.bytes()).contains(&1)));
}
