//! A node that goes without its state folder, because its disk is sick, may have an earlier run's state there.

use std::fs;

use rustix::fs::{CWD, Mode, mkfifoat};
use thresh_cluster::{Phase, Role, Status};

use crate::harness::{FILE, Job, SAMPLE, STREAM, Setup, assert_refused, eventually};
use crate::rig::{DiskFault, Spot};

fn fill_disks(job: &Job, nodes: &[usize]) {
    let full = DiskFault::Unusable(Some(libc::ENOSPC));
    job.change(|script| script.disks = nodes.iter().map(|&node| (node, full)).collect());
}

#[test]
fn the_folder_that_a_node_has_gone_without_does_not_revive_the_job() {
    [DiskFault::Unusable(Some(libc::ENOSPC)), DiskFault::OnlyReadable]
        .into_iter()
        .for_each(run_again_after_going_without);
}

fn run_again_after_going_without(fault: DiskFault) {
    let mut job = Setup { shares_state_dir: false, ..Setup::nodes(3) }.with("--force").start();
    job.run_until(job.all(), Spot::COUNT);
    job.kill(job.all());
    job.change(|script| script.disks = [(2, fault)].into());
    job.release_all();
    job.start_all();
    job.succeeds();
    assert!(job.node(2).output().contains("only supplies its reads"));
    job.kill(job.all());

    fill_disks(&job, &[]);
    job.hold(0, Spot::START);
    job.start_all();
    let status = job.await_status("there is a team", |status| status.epoch > 0);
    assert_eq!(status.open_streams, [STREAM], "it has the closing of the last job");
    job.release_all();
    job.submitter(STREAM).succeeds();
    job.succeeds();
}

#[test]
fn a_stream_does_not_wait_for_one_full_host_with_two_nodes() {
    let mut job = Setup { hosts: vec![0, 0, 1, 1, 2, 2], shares_state_dir: false, ..Setup::nodes(0) }.prepare();
    fill_disks(&job, &[4, 5]);
    job.release_all();
    job.start_all();
    let status =
        job.await_status("it has begun, or paused", |status| status.epoch > 0 || is_paused_for_folders(status));
    assert!(!is_paused_for_folders(&status), "{status:?}");
    job.supply_stream();
    job.succeeds();
}

fn is_paused_for_folders(status: &Status) -> bool {
    status.pause.as_ref().is_some_and(|pause| pause.reason.contains("cannot use their state folders"))
}

/// The two sound nodes were away while the batches were saved, and so would take other reads in their place.
#[test]
fn nodes_without_their_folders_do_not_vouch_that_a_stream_has_saved_nothing() {
    let mut job = Setup { shares_state_dir: false, ..Setup::nodes(5) }.run();
    job.stream().save([0]);
    job.kill([3, 4]);
    job.half_saved();
    job.kill([0, 1, 2]);
    fill_disks(&job, &[0, 1, 2]);
    job.start_all();
    let is_decided = |status: &Status| {
        status.nodes.iter().all(|node| node.role != Role::Absent)
            && (status.pause.is_some() || status.nodes[3..].iter().all(|node| node.phase == Some(Phase::INGEST)))
    };
    job.await_status("all have joined", is_decided);
    let answer = job.stream().submit_and_abandon(1, &SAMPLE.batches[2]);
    assert!(!matches!(answer, Some(Ok(()))), "other reads have taken the place of a batch that was acknowledged");
    job.await_pause("nodes 0-2 cannot use their state folders");

    job.kill([0, 1]);
    fill_disks(&job, &[2]);
    [0, 1].into_iter().for_each(|node| job.start_node(node));
    job.await_pause("nodes 2 cannot use their state folders");

    job.kill([2]);
    job.wipe(2);
    fill_disks(&job, &[]);
    job.start_node(2);
    assert_refused(job.stream().submit(1, &SAMPLE.batches[2]), "other reads");
    job.stream().finish();
    job.succeeds();
}

/// The batches are on only two nodes. One has lost its disk, and the other cannot use its own.
#[test]
fn one_node_without_its_folder_is_awaited_if_another_has_lost_its_disk() {
    let mut job = Setup { shares_state_dir: false, ..Setup::nodes(3) }.run();
    job.stream().save([0]);
    job.kill([2]);
    job.half_saved();
    job.kill([0, 1]);
    job.wipe(0);
    fill_disks(&job, &[1]);
    job.start_all();
    job.await_pause("nodes 1 cannot use their state folders");

    job.kill([1]);
    fill_disks(&job, &[]);
    job.start_node(1);
    assert_refused(job.stream().submit(1, &SAMPLE.batches[2]), "other reads");
    job.stream().finish();
    job.succeeds();
}

#[test]
fn a_node_that_has_restarted_on_a_full_disk_clears_its_folder_away_after_a_success() {
    let mut job = Setup { shares_state_dir: false, ..Setup::nodes(3) }.run();
    let stream = job.half_saved();
    job.kill([2]);
    assert!(job.has_batches(2));
    fill_disks(&job, &[2]);
    job.start_node(2);
    eventually("it goes without its folder", || job.node(2).output().contains("only supplies its reads").then_some(()));
    job.await_status("it has joined", |status| status.nodes[2].role != Role::Absent);
    // Syncing a folder takes no room.
    job.change(|script| script.disks = [(2, DiskFault::Full)].into());
    stream.finish();
    job.succeeds();
    assert!(!job.disk(2).exists());
}

/// Has half of the stream acknowledged, and kills all nodes. Node 2 is then the only one that knows of those batches: the
/// others have earlier copies of their disks, or have been away.
fn known_only_to_node_2(away: &[usize], old: &[usize]) -> Job {
    let mut job = Setup { shares_state_dir: false, ..Setup::nodes(3) }.run();
    job.stream().save([0]);
    let snapshots = Vec::from_iter(old.iter().map(|&node| (node, job.snapshot(node))));
    job.kill(away.iter().copied());
    job.half_saved();
    job.kill(job.running());
    snapshots.iter().for_each(|(node, snapshot)| job.replace_disk(*node, snapshot));
    job
}

#[test]
fn a_full_disk_is_read_and_makes_good_an_old_one() {
    let mut job = known_only_to_node_2(&[0], &[1]);
    job.change(|script| script.disks = [(2, DiskFault::FullFromTheStart)].into());
    job.start_all();
    let stream = job.stream();
    assert_refused(stream.submit(1, &SAMPLE.batches[2]), "other reads");
    assert!(job.node(2).output().contains("only supplies its reads"));
    stream.finish();
    job.succeeds();
    assert!(!job.disk(2).exists());
}

#[test]
fn a_disk_that_cannot_sync_is_read_and_makes_good_an_old_one() {
    let mut job = known_only_to_node_2(&[0], &[1]);
    job.change(|script| script.disks = [(2, DiskFault::OnlyReadable)].into());
    job.start_all();
    let stream = job.stream();
    assert_refused(stream.submit(1, &SAMPLE.batches[2]), "other reads");
    stream.finish();
    job.succeeds();
}

#[test]
fn a_node_whose_disk_fails_as_it_starts_asks_for_a_retry() {
    let mut job = Setup::nodes(2).start();
    job.kill(job.all());
    job.change(|script| script.disks = [(1, DiskFault::ReadsFail)].into());
    job.start_node(1);
    job.gives_up_saying(&["cannot read `manifest-"]);
}

/// Starts all nodes. The last has a pipe that brings this text.
fn start_with_pipe(job: &mut Job, text: Vec<u8>) {
    let pipe = job.path("pipe");
    drop(fs::remove_file(&pipe));
    mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
    std::thread::spawn(|| fs::write(pipe, text));
    [0, 1].into_iter().for_each(|node| job.start_node(node));
    job.setup.args.push("pipe");
    job.start_node(2);
    job.setup.args.pop();
}

#[test]
fn a_node_whose_disk_is_sick_from_the_start_supplies_its_pipe() {
    let mut job = Setup { args: vec![FILE], shares_state_dir: false, ..Setup::nodes(3) }.prepare();
    fill_disks(&job, &[2]);
    job.release_all();
    start_with_pipe(&mut job, SAMPLE.text(STREAM).to_vec());
    job.succeeds();
}

#[test]
fn a_pipe_is_compared_with_its_saved_reads_though_its_disk_is_sick() {
    for fault in [DiskFault::FullFromTheStart, DiskFault::Unusable(Some(libc::EIO))] {
        let mut job = Setup { args: vec![FILE], shares_state_dir: false, ..Setup::nodes(3) }.prepare();
        start_with_pipe(&mut job, SAMPLE.text(STREAM).to_vec());
        job.await_first_team();
        job.run_until(job.all(), Spot::SCATTER);
        job.kill(job.all());
        job.change(|script| script.disks = [(2, fault)].into());

        start_with_pipe(&mut job, String::from_utf8_lossy(SAMPLE.text(STREAM)).replacen("\nA", "\nC", 20).into());
        job.all().for_each(|node| job.node(node).fails_saying(&["reads"]));
        assert!(!job.has_published());
        job.take_exits();
        start_with_pipe(&mut job, SAMPLE.text(STREAM).to_vec());
        job.succeeds();
    }
}

#[test]
fn one_of_two_nodes_assembles_shared_files_if_the_others_disk_is_sick_from_the_start() {
    let mut job = Setup { shares_state_dir: false, ..Setup::nodes(2) }.without_stream().prepare();
    job.change(|script| script.disks = [(1, DiskFault::Unusable(Some(libc::EIO)))].into());
    job.release_all();
    job.start_all();
    job.succeeds();
}

/// The two would be enough of the last team, if only one of them had an old disk.
#[test]
fn a_full_disk_is_heard_before_two_old_ones_take_other_reads() {
    let mut job = known_only_to_node_2(&[], &[0, 1]);
    job.change(|script| script.disks = [(2, DiskFault::FullFromTheStart)].into());
    job.start_all();
    assert_refused(job.stream().submit(1, &SAMPLE.batches[2]), "other reads");
    job.stream().save(0..SAMPLE.batches.len());
    job.stream().close();
    job.succeeds();
}

/// An old disk looks like a sound one, so the job sees only one that is sick.
#[test]
fn a_disk_that_cannot_be_read_is_awaited_since_another_may_be_old() {
    let mut job = known_only_to_node_2(&[0], &[1]);
    for fault in [DiskFault::Unusable(Some(libc::EIO)), DiskFault::FullAndBatchesFail, DiskFault::BatchesFail] {
        job.kill(job.running());
        job.change(|script| script.disks = [(2, fault)].into());
        job.start_all();
        job.await_pause("nodes 2 cannot use their state folders");
    }
    // The disk recovers for long enough to be read once.
    job.hold(2, Spot::START);
    fill_disks(&job, &[]);
    job.await_status("there is a team", |status| status.epoch > 0 && status.pause.is_none());
    job.change(|script| script.disks = [(2, DiskFault::BatchesFail)].into());
    job.release_all();
    assert_refused(job.stream().submit(1, &SAMPLE.batches[2]), "other reads");
    fill_disks(&job, &[]);
    job.stream().save(0..SAMPLE.batches.len());
    job.stream().close();
    job.succeeds();
}

/// What could not be read is known to hide no binding.
#[test]
fn bad_sectors_do_not_stop_a_job_with_an_open_stream() {
    resume_open_stream_beside(DiskFault::BadSectors);
}

#[test]
fn a_bad_sector_in_a_header_does_not_stop_a_job_with_an_open_stream() {
    resume_open_stream_beside(DiskFault::BadHeader);
}

fn resume_open_stream_beside(fault: DiskFault) {
    let mut job = Setup { shares_state_dir: false, ..Setup::nodes(3) }.run();
    job.half_saved();
    job.kill(job.all());
    job.change(|script| script.disks = [(1, fault), (2, fault)].into());
    job.start_all();
    assert_refused(job.stream().submit(1, &SAMPLE.batches[2]), "other reads");
    job.stream().save(0..SAMPLE.batches.len());
    job.stream().close();
    job.succeeds();
}

fn manifests(job: &Job, node: usize) -> impl Iterator<Item = fs::DirEntry> {
    fs::read_dir(job.disk(node))
        .unwrap()
        .flatten()
        .filter(|it| it.file_name().to_string_lossy().starts_with("manifest"))
}

#[test]
fn unread_batches_are_awaited_beside_two_old_disks_and_without_any_manifest() {
    let mut job = known_only_to_node_2(&[], &[0, 1]);
    job.change(|script| script.disks = [(2, DiskFault::BatchesFail)].into());
    job.start_all();
    job.await_pause("nodes 2 cannot use their state folders");

    job.kill(job.all());
    [0, 1].into_iter().for_each(|node| job.wipe(node));
    manifests(&job, 2).for_each(|it| fs::remove_file(it.path()).unwrap());
    job.start_all();
    job.await_pause("nodes 2 cannot use their state folders");
}

#[test]
fn a_folder_that_cannot_be_listed_is_awaited_though_no_other_has_a_trace_of_the_job() {
    let mut job = known_only_to_node_2(&[], &[]);
    [0, 1].into_iter().for_each(|node| job.wipe(node));
    job.change(|script| script.disks = [(2, DiskFault::Unusable(Some(libc::EIO)))].into());
    job.start_all();
    job.await_pause("nodes 2 cannot use their state folders");

    job.kill([0]);
    job.setup.args.push("--gone=2");
    job.start_node(0);
    job.half_saved().finish();
    job.succeeds();
}

#[test]
fn a_disk_that_has_always_been_full_or_read_only_is_not_awaited() {
    for fault in [DiskFault::FullFromTheStart, DiskFault::Unusable(Some(libc::EROFS))] {
        let mut job = Setup { shares_state_dir: false, ..Setup::nodes(3) }.prepare();
        job.change(|script| script.disks = [(2, fault)].into());
        job.release_all();
        job.start_all();
        job.half_saved();
        job.kill(job.all());
        job.start_all();
        job.stream().finish();
        job.succeeds();
    }
}

#[test]
fn a_folder_of_another_rank_is_awaited_on_a_full_disk_too() {
    let mut job = known_only_to_node_2(&[0], &[]);
    fs::remove_dir_all(job.path(&job.state_dir(1))).unwrap();
    fs::rename(job.path(&job.state_dir(2)), job.path(&job.state_dir(1))).unwrap();
    job.change(|script| script.disks = [(1, DiskFault::FullFromTheStart)].into());
    job.start_all();
    job.await_pause("under another rank");
}

#[test]
fn one_of_two_nodes_that_cannot_read_its_batches_is_not_awaited_if_the_other_has_run_on() {
    let mut job = Setup { shares_state_dir: false, ..Setup::nodes(2) }.run();
    job.half_saved();
    job.kill([0]);
    job.change(|script| script.disks = [(0, DiskFault::BatchesFail)].into());
    job.start_node(0);
    assert_refused(job.stream().submit(1, &SAMPLE.batches[2]), "other reads");
    fill_disks(&job, &[]);
    job.stream().finish();
    job.succeeds();
}

#[test]
fn the_last_holder_is_awaited_if_the_other_is_gone() {
    let mut job = known_only_to_node_2(&[0], &[]);
    job.change(|script| script.disks = [(2, DiskFault::BatchesFail)].into());
    job.setup.args.push("--gone=1");
    [0, 2].into_iter().for_each(|node| job.start_node(node));
    job.await_pause("nodes 2 cannot use their state folders");

    // Its host has moved up to the rank of the one that is gone.
    job.kill(job.running());
    fill_disks(&job, &[]);
    fs::remove_dir_all(job.path(&job.state_dir(1))).unwrap();
    fs::rename(job.path(&job.state_dir(2)), job.path(&job.state_dir(1))).unwrap();
    *job.setup.args.last_mut().unwrap() = "--gone=2";
    [0, 1].into_iter().for_each(|node| job.start_node(node));
    job.await_pause("under another rank");
}

/// Starts node 2 with this fault, once the others have been told to begin without it, and so without its batches.
fn begun_without_reading(fault: DiskFault) -> Job {
    let mut job = known_only_to_node_2(&[0], &[1]);
    job.change(|script| script.disks = [(2, fault)].into());
    job.setup.args.push("--gone=2");
    [0, 1].into_iter().for_each(|node| job.start_node(node));
    job.stream().save([0]);
    job.setup.args.pop();
    job.start_node(2);
    job.await_status("it has joined", |status| status.nodes[2].role != Role::Absent);
    job
}

#[test]
fn a_folder_that_could_not_be_read_stays_if_it_may_have_reads_that_the_job_has_forgotten() {
    let mut job = begun_without_reading(DiskFault::Unusable(Some(libc::ENOSPC)));
    let stream = job.half_saved();
    job.change(|script| script.disks = [(2, DiskFault::Full)].into());
    stream.finish();
    job.succeeds();
    assert!(job.disk(2).exists() && job.has_batches(2));
}

#[test]
fn a_node_that_cannot_read_its_batches_is_awaited_if_another_has_lost_its_disk() {
    let mut job = known_only_to_node_2(&[0], &[]);
    job.wipe(1);
    for fault in [DiskFault::FullAndBatchesFail, DiskFault::BatchesFail] {
        job.change(|script| script.disks = [(2, fault)].into());
        job.start_all();
        job.await_pause("nodes 2 cannot use their state folders");
        job.kill(job.all());
    }
    fill_disks(&job, &[]);
    job.start_all();
    assert_refused(job.stream().submit(1, &SAMPLE.batches[2]), "other reads");
    job.stream().finish();
    job.succeeds();
}

/// Lets a job succeed that has begun without the batches of node 2.
fn succeed_without_reading(fault: DiskFault) -> Job {
    let mut job = begun_without_reading(fault);
    eventually("it has tried to read", || job.node(2).output().contains("cannot read all of").then_some(()));
    fill_disks(&job, &[]);
    job.half_saved().finish();
    job.succeeds();
    job
}

#[test]
fn a_full_disk_keeps_the_batches_that_could_not_be_read_at_the_start() {
    let job = succeed_without_reading(DiskFault::FullAndBatchesFail);
    assert!(job.disk(2).exists() && job.has_batches(2));
}

#[test]
fn a_folder_whose_batches_could_not_be_read_at_the_start_is_set_aside() {
    let mut job = succeed_without_reading(DiskFault::BatchesFail);
    assert!(job.node(2).output().contains("is kept, since") && job.path(&job.state_dir(2)).exists());
}

#[test]
fn two_hosts_that_have_swapped_their_ranks_take_no_other_reads() {
    let mut job = known_only_to_node_2(&[0], &[]);
    let swap = |job: &Job| {
        for (from, to) in [(1, 3), (2, 1), (3, 2)] {
            fs::rename(job.path(&job.state_dir(from)), job.path(&job.state_dir(to))).unwrap();
        }
    };
    swap(&job);
    job.start_all();
    job.await_pause("under another rank");

    job.kill(job.all());
    swap(&job);
    job.start_all();
    assert_refused(job.stream().submit(1, &SAMPLE.batches[2]), "other reads");
    job.stream().finish();
    job.succeeds();
}

/// The first takes copies without a team, and the second then finds those beside its own folder.
#[test]
fn the_nodes_of_a_replacement_do_not_take_each_others_folders_for_stranded() {
    let mut job = Setup { hosts: vec![0, 0, 1, 1], ..Setup::nodes(0) }.run();
    let stream = job.half_saved();
    job.kill([0, 1]);
    [0, 1].into_iter().for_each(|node| job.wipe(node));
    job.start_node(1);
    eventually("it has taken copies", || job.has_batches(1).then_some(()));
    job.start_node(0);
    stream.finish();
    job.succeeds();
}

/// The only folder that knows of those batches lies beside that of node 0.
fn with_stranded_folder() -> Job {
    let job = known_only_to_node_2(&[0], &[1]);
    fs::rename(job.disk(2), job.disk(0).with_file_name("node-2")).unwrap();
    job
}

#[test]
fn a_folder_of_another_rank_is_awaited_though_it_lies_beside_one_that_is_in_use() {
    let mut job = with_stranded_folder();
    job.start_all();
    job.await_pause("under another rank");

    // A leader that had run on would have given the blank node its manifest.
    job.kill(job.all());
    for file in manifests(&job, 1) {
        fs::copy(file.path(), job.disk(2).join(file.file_name())).unwrap();
    }
    job.start_all();
    job.await_pause("under another rank");

    job.kill(job.all());
    fs::remove_dir_all(job.disk(2)).unwrap();
    fs::rename(job.disk(0).with_file_name("node-2"), job.disk(2)).unwrap();
    job.start_all();
    assert_refused(job.stream().submit(1, &SAMPLE.batches[2]), "other reads");
    job.stream().finish();
    job.succeeds();
}

#[test]
fn a_folder_of_another_rank_that_the_job_has_not_read_is_set_aside() {
    let mut job = with_stranded_folder();
    job.setup.args.push("--gone=2");
    [0, 1].into_iter().for_each(|node| job.start_node(node));
    job.half_saved().finish();
    job.succeeds();
    assert!(job.node(0).output().contains("is kept, since") && job.path(&job.state_dir(0)).exists());
}

#[test]
fn a_node_with_a_full_disk_still_refuses_the_closed_stream_of_a_finished_job() {
    let mut job = Setup { shares_state_dir: false, ..Setup::nodes(3) }.with("--keep-state").run();
    job.supply_stream();
    job.succeeds();
    job.take_exits();
    std::fs::remove_dir_all(job.out(0)).unwrap();
    job.change(|script| script.disks = [(2, DiskFault::FullFromTheStart)].into());
    job.start_node(2);
    job.node(2).fails_saying(&["its streams are closed"]);
    assert!(job.node(2).output().contains("only supplies its reads"));
}
