//! Promise 6: a job succeeds, and deletes its saved reads, only if its contigs exist at that moment.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use rustix::process::Signal;
use thresh_cluster::{CONTIGS, MANIFEST, Phase, Role, Status};

use crate::harness::{Assembly, Job, SAMPLE, Setup, eventually};
use crate::rig::{Event, Spot};

/// Gives a job that has published on host 0, and serves lookups.
fn serving(setup: Setup) -> Job {
    let mut job = Setup { assembly: Assembly::UntrimmedContigs, ..setup }.with("--serve").run();
    job.supply_stream();
    job.await_status("it has published", |status| status.published);
    job
}

fn on_separate_hosts(nodes: usize) -> Job {
    serving(Setup { separate_outs: true, ..Setup::nodes(nodes) })
}

/// Every node that is left exits with 0 and names the reference's contigs, which are in this host's output folder.
fn succeeds_on_host(mut job: Job, host: usize) {
    job.ends_well();
    let out = job.out(host);
    SAMPLE.check(job.setup.assembly, |name: &str| fs::read(out.join(name)).unwrap());
    let log = job.node(job.all().end - 1).output();
    assert!(log.contains(&format!("its contigs are in {} on host-{host}", out.join(CONTIGS).display())), "{log}");
}

fn times_published(job: &Job, node: usize) -> usize {
    let is_publishing = |event: &Event| matches!(event, Event::Entered(spot) if spot.phase == Phase::PUBLISH);
    job.events().iter().filter(|(who, event)| *who == node && is_publishing(event)).count()
}

#[test]
fn contigs_are_published_again_if_their_host_is_destroyed() {
    let mut job = on_separate_hosts(4);
    job.destroy(0);
    fs::remove_dir_all(job.out(0)).unwrap();
    job.await_role(0, Role::Absent);
    job.await_status("it has published again", |status| status.published);
    assert!(job.out(1).join(CONTIGS).exists());
    job.stop();
    succeeds_on_host(job, 1);
}

/// The host goes silent and closes no connection, so the leader still counts on it when the client stops the job.
#[test]
fn contigs_are_published_again_if_the_job_is_stopped_before_the_loss_is_noticed() {
    let mut job = on_separate_hosts(4);
    job.node(0).signal(Signal::STOP);
    fs::remove_dir_all(job.out(0)).unwrap();
    job.stop();
    job.destroy(0);
    succeeds_on_host(job, 1);
}

#[test]
fn contigs_are_published_again_if_somebody_has_removed_them() {
    let job = on_separate_hosts(3);
    fs::remove_file(job.out(0).join(CONTIGS)).unwrap();
    job.stop();
    succeeds_on_host(job, 0);
}

#[test]
fn contigs_in_a_shared_folder_are_not_published_again() {
    let mut job = serving(Setup::nodes(4));
    job.destroy(0);
    job.stop();
    job.succeeds();
    assert_eq!(times_published(&job, 1), 1);
}

#[test]
fn parts_are_published_again_once_both_copies_of_one_are_lost() {
    let mut job = serving(Setup::nodes(4).with("--parts"));
    let manifest = |job: &Job, host| fs::read_to_string(job.out(host).join(MANIFEST)).unwrap();
    let parts: serde_json::Value = serde_json::from_str(&manifest(&job, 0)).unwrap();
    let host_of = |copy: &serde_json::Value| copy["host"].as_str().unwrap()["host-".len()..].parse().unwrap();
    let holders: Vec<usize> = parts[CONTIGS]["parts"][0]["copies"].as_array().unwrap().iter().map(host_of).collect();
    let survivor = job.all().find(|host| !holders.contains(host)).unwrap();
    for (&host, publications) in holders.iter().zip([1, 2]) {
        job.await_whole_raft_group();
        job.destroy(host);
        fs::remove_dir_all(job.out(host)).unwrap();
        job.await_role(host, Role::Absent);
        job.await_status("it serves again", |status| status.published);
        assert_eq!(times_published(&job, survivor), publications);
    }
    job.stop();
    job.ends_well();
    assert!(holders.iter().all(|host| !manifest(&job, survivor).contains(&format!("host-{host}"))));
}

#[test]
fn a_job_that_cannot_publish_again_fails_and_keeps_its_reads() {
    let mut job = serving(Setup { separate_outs: true, pause_limit: 10, ..Setup::nodes(2) });
    job.destroy(0);
    (0..2).for_each(|host| fs::remove_dir_all(job.out(host)).unwrap());
    job.gives_up_saying(&[]);
    assert!(SAMPLE.batches.iter().all(|batch| job.holders(batch.bytes()) == [1]));
}

/// Success has deleted the only other trace of the stream.
#[test]
fn the_results_of_a_stream_outlast_any_host_that_is_lost_after_the_end() {
    let mut job = Setup { separate_outs: true, hosts: vec![0, 0, 1, 2], ..Setup::nodes(4) }.run();
    job.supply_stream();
    job.ends_well();
    for host in [0, 1] {
        SAMPLE.check(job.setup.assembly, |name| fs::read(job.out(host).join(name)).unwrap());
        assert!(thresh_files::out::verify(&job.out(host)).is_ok() && job.out(host).join("run.json").exists());
    }
    assert_eq!(fs::read_dir(job.out(2)).unwrap().count(), 0);
}

/// Gives a job with three nodes on host 0 and one on host 1, which is held once it has all reads.
fn counting_on_unequal_hosts() -> Job {
    let setup = Setup { separate_outs: true, shares_state_dir: false, hosts: vec![0, 0, 0, 1], ..Setup::nodes(4) };
    let mut job = Setup { assembly: Assembly::UntrimmedContigs, ..setup }.run();
    job.run_until(job.all(), Spot::COUNT);
    job
}

fn check_results_on(job: &Job, host: usize) {
    SAMPLE.check(job.setup.assembly, |name| fs::read(job.out(host).join(name)).unwrap());
}

/// It would do too little of the work to be worth a new epoch for that alone.
#[test]
fn the_second_host_of_a_stream_is_taken_back_for_its_copies() {
    let mut job = counting_on_unequal_hosts();
    job.destroy(3);
    job.await_status("it goes on without node 3", |status| status.faults.iter().any(|it| it.node == Some(3)));
    job.start_node(3);
    // The team that is held would in the end be formed anew, with all nodes.
    let faults = job.await_role(3, Role::Member).faults;
    assert!(faults.iter().all(|it| !it.what.contains("no progress")), "{faults:?}");
    job.run_until([3], Spot::PUBLISH);
    assert!(SAMPLE.batches.iter().all(|batch| job.holders(batch.bytes()).contains(&3)));
    job.release_all();
    job.succeeds();
    check_results_on(&job, 1);
}

#[test]
fn a_second_host_that_has_missed_the_publishing_gets_its_copy_before_the_end() {
    let setup = Setup { separate_outs: true, assembly: Assembly::UntrimmedContigs, ..Setup::nodes(2) };
    let mut job = setup.with("--serve").run();
    job.run_until(job.all(), Spot::COUNT);
    job.kill([1]);
    job.release_all();
    job.await_status("it has published", |status| status.published);
    job.start_node(1);
    job.await_role(1, Role::Member);
    job.stop();
    job.succeeds();
    check_results_on(&job, 1);
}

#[test]
fn parts_that_have_lost_a_copy_get_another_before_the_end() {
    let mut job = serving(Setup::nodes(3).with("--parts"));
    job.destroy(1);
    fs::remove_dir_all(job.out(1)).unwrap();
    job.await_role(1, Role::Absent);
    job.start_node(1);
    job.await_role(1, Role::Member);
    job.stop();
    job.ends_well();
    let manifest: serde_json::Value = serde_json::from_slice(&fs::read(job.out(0).join(MANIFEST)).unwrap()).unwrap();
    let exists = |copy: &serde_json::Value| {
        let host = copy["host"].as_str().unwrap()["host-".len()..].parse().unwrap();
        job.out(host).join(copy["file"].as_str().unwrap()).exists()
    };
    for part in manifest[CONTIGS]["parts"].as_array().unwrap() {
        assert_eq!(part["copies"].as_array().unwrap().iter().filter(|it| exists(it)).count(), 2, "{part}");
    }
    assert!(job.out(1).join(MANIFEST).exists());
}

/// A node that has been lost three times is not taken back. The reads that it keeps must be enough to make the results again.
#[test]
fn a_second_host_that_gets_no_results_keeps_the_reads_of_the_stream() {
    let mut job = counting_on_unequal_hosts();
    for (earlier_losses, role) in [Role::Member, Role::Member, Role::Standby].into_iter().enumerate() {
        job.kill([3]);
        let has_all_losses = |it: &Status| it.faults.iter().filter(|it| it.node == Some(3)).count() > earlier_losses;
        job.await_status("it goes on without node 3", has_all_losses);
        job.start_node(3);
        job.await_role(3, role);
    }
    job.release_all();
    job.succeeds();
    assert!(job.node(0).output().contains("copy the results from host-0"));
    assert!((0..3).all(|node| !job.node(node).output().contains("is kept, since")));
    let log = job.node(3).output();
    let kept = log.split_once("with --state-dir ").and_then(|it| it.1.lines().next()).expect("the reads are kept");

    job.take_exits();
    job.named_folders.insert(3, kept.to_owned());
    fs::remove_dir_all(job.out(0)).unwrap();
    (0..3).for_each(|node| drop(fs::remove_dir_all(job.path(&job.state_dir(node)))));
    job.start_all();
    job.succeeds();
}

/// Restarts a node of a job that serves, with all that it has on its disks.
fn restart(job: &mut Job, node: usize) {
    job.kill([node]);
    job.await_role(node, Role::Absent);
    job.start_node(node);
    job.await_role(node, Role::Member);
    job.await_status("it serves again", |status| status.published);
}

/// The host and the path of each copy of the first part of the contigs.
fn first_part(job: &Job) -> Vec<(usize, PathBuf)> {
    let manifest: serde_json::Value = serde_json::from_slice(&fs::read(job.out(0).join(MANIFEST)).unwrap()).unwrap();
    let locate = |copy: &serde_json::Value| {
        let host = copy["host"].as_str().unwrap()["host-".len()..].parse().unwrap();
        (host, job.out(host).join(copy["file"].as_str().unwrap()))
    };
    manifest[CONTIGS]["parts"][0]["copies"].as_array().unwrap().iter().map(locate).collect()
}

/// Gives a check that the edits are still there.
fn edit(copies: &[(usize, PathBuf)]) -> impl Fn() {
    copies.iter().for_each(|(_, path)| fs::write(path, "edited").unwrap());
    || assert!(copies.iter().all(|(_, path)| fs::read(path).unwrap() == b"edited"), "an edit is lost")
}

#[test]
fn a_part_that_is_edited_while_the_job_serves_stays_and_fails_no_job_that_has_another_copy() {
    for is_restarted in [false, true] {
        let mut job = serving(Setup { shares_state_dir: false, ..Setup::nodes(3) }.with("--parts"));
        let copies = first_part(&job);
        if is_restarted {
            restart(&mut job, (0..3).find(|&node| copies.iter().all(|it| it.0 != node)).unwrap());
        }
        let check_edit = edit(&copies[..1]);
        job.stop();
        job.ends_well();
        check_edit();
        // The reads are the second copy now, and no host has all of them.
        assert!(job.all().all(|node| job.node(node).output().contains("is kept, since")));
    }
}

/// The same team would give the new parts the same names.
#[test]
fn a_part_of_which_all_copies_are_edited_is_not_published_over() {
    let mut job = serving(Setup::nodes(3).with("--parts"));
    let copies = first_part(&job);
    let check_edits = edit(&copies);
    job.stop();
    job.all().for_each(|node| assert_eq!(eventually("it ends", || job.node(node).exit()).code(), Some(75)));
    check_edits();
}

#[test]
fn a_file_of_the_users_that_is_in_the_way_of_further_copies_fails_no_job() {
    let mut job = serving(Setup::nodes(3).without_stream().with("--parts"));
    fs::write(job.out(0).join(CONTIGS), "joined").unwrap();
    restart(&mut job, 2);
    job.stop();
    job.ends_well();
    assert_eq!(fs::read(job.out(0).join(CONTIGS)).unwrap(), b"joined");
    assert!(job.node(0).output().contains("may have only one copy"));
    job.all().for_each(|host| _ = thresh_files::out::verify(&job.out(host)).unwrap());
}

#[test]
fn parts_whose_holders_have_all_been_restarted_fail_no_job_beside_a_file_of_the_users() {
    let mut job = serving(Setup::nodes(3).without_stream().with("--parts"));
    restart(&mut job, 0);
    fs::write(job.out(0).join(CONTIGS), "joined").unwrap();
    restart(&mut job, 1);
    restart(&mut job, 2);
    job.stop();
    job.ends_well();
    assert_eq!(fs::read(job.out(0).join(CONTIGS)).unwrap(), b"joined");
    job.all().for_each(|host| _ = thresh_files::out::verify(&job.out(host)).unwrap());
}

/// Only reading shows that, since the holders have forgotten the times of their files.
#[test]
fn a_part_that_is_edited_after_its_holders_have_been_restarted_is_not_taken_for_sound() {
    let mut job = serving(Setup::nodes(3).without_stream().with("--parts"));
    job.all().for_each(|node| restart(&mut job, node));
    for (_, copy) in first_part(&job) {
        fs::write(&copy, fs::read(&copy).unwrap().to_ascii_lowercase()).unwrap();
    }
    job.stop();
    job.all().for_each(|node| assert_eq!(eventually("it ends", || job.node(node).exit()).code(), Some(75)));
}

#[test]
fn parts_that_the_group_may_write_to_are_not_trusted_until_that_is_undone() {
    let mut job = serving(Setup::nodes(2).without_stream().with("--parts"));
    let copies = first_part(&job);
    let chmod = |path: &PathBuf, mode| fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
    job.all().for_each(|host| chmod(&job.out(host), 0o755));
    copies.iter().for_each(|(_, copy)| chmod(copy, 0o664));
    job.stop();
    job.all().for_each(|node| job.node(node).gives_up_saying(&["chmod -R go-w"]));
    job.take_exits();
    copies.iter().for_each(|(_, copy)| chmod(copy, 0o644));
    job.start_all();
    job.await_status("it serves again", |status| status.published);
    job.stop();
    job.ends_well();
}

/// The host that returns is the first, so the team's rank 0 is not the one that has the results.
#[test]
#[cfg(target_os = "linux")]
fn a_host_that_returns_without_room_for_its_copy_keeps_the_reads_and_fails_no_job() {
    let setup = Setup { separate_outs: true, shares_state_dir: false, hosts: vec![0, 1, 1], ..Setup::nodes(3) };
    let mut job = Setup { assembly: Assembly::UntrimmedContigs, ..setup }.with("--serve").run();
    job.run_until(job.all(), Spot::COUNT);
    job.kill([0]);
    job.release_all();
    job.await_status("it has published", |status| status.published);
    job.change(|script| _ = script.outs.insert(0, crate::rig::OutFault::Full));
    job.start_node(0);
    job.await_role(0, Role::Member);
    job.stop();
    job.ends_well();
    check_results_on(&job, 1);
    let log = job.node(0).output();
    assert!(log.contains("copy the results from host-1") && log.contains("is kept, since"), "{log}");
}

/// The host that stayed knows only that the job has succeeded, and nothing tells a lost result from one that was moved.
#[test]
fn the_reads_of_a_host_that_had_left_are_named_and_can_be_used_if_the_result_is_lost() {
    let mut job = Setup { shares_state_dir: false, ..Setup::nodes(2) }.run();
    job.run_until(job.all(), Spot::COUNT);
    job.kill([1]);
    job.release_all();
    job.ends_well();
    job.take_exits();
    fs::remove_dir_all(job.out(0)).unwrap();

    job.start_all();
    let folder = eventually("the reads are named", || {
        let log = job.node(1).output();
        Some(log.split_once("with --state-dir ")?.1.split_once('\n')?.0.to_owned())
    });
    job.kill(job.all());
    fs::remove_dir_all(job.path(&job.state_dir(0))).unwrap();
    job.named_folders.insert(1, folder);
    job.start_all();
    job.ends_well();
    job.check_results();
}

/// The new parts have the names of the old ones, and are younger than the receipt that lists those.
#[test]
fn parts_are_published_again_if_somebody_has_removed_their_manifest() {
    let mut job = serving(Setup::nodes(2).with("--parts"));
    job.all().for_each(|host| fs::remove_file(job.out(host).join(MANIFEST)).unwrap());
    job.stop();
    job.ends_well();
    job.all().for_each(|host| _ = thresh_files::out::verify(&job.out(host)).unwrap());
}
