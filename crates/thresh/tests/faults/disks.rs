//! Promise 1 when disks damage what they hold, fill up, or fail.

use std::fs;

use thresh_cluster::Phase;

use crate::harness::{FILE, Job, SAMPLE, STREAM, Setup, Stream, assert_refused, eventually, thresh};
use crate::rig::{DiskFault, Event, Spot};

/// Node 1's copies are damaged while the job is down. Once they have been made good, node 2's are lost.
fn repair_before_the_run(damage: fn(&Job, usize)) {
    let mut job = Setup::nodes(3).start();
    let epoch = job.run_until([0], Spot::SCATTER);
    job.kill(job.all());
    damage(&job, 1);
    job.hold(2, Spot::SCATTER.after_epoch(epoch));
    job.start_all();
    job.await_hold(2);
    job.await_whole_raft_group();
    job.destroy(2);
    job.survives_losing(&[2]);
}

#[test]
fn corrupt_copies_are_repaired_before_a_run() {
    repair_before_the_run(Job::corrupt);
}

#[test]
fn torn_copies_are_repaired_before_a_run() {
    repair_before_the_run(Job::tear);
}

/// Node 1's copies are damaged under it, before it has read them. Once they have been made good, node 2's are lost.
fn repair_during_the_run(damage: fn(&Job, usize)) {
    let mut job = Setup::nodes(3).start();
    let epoch = job.run_until([1], Spot::new(Phase::SCATTER, 0));
    damage(&job, 1);
    job.run_until([2], Spot::JOIN.after_epoch(epoch));
    job.destroy(2);
    let run = job.survives_losing(&[2]);
    assert!(run.job.faults[0].what.contains("saved copy"), "{:?}", run.job.faults);
}

#[test]
fn a_flipped_bit_in_every_copy_and_a_lost_host_cost_no_batch() {
    let mut job = Setup { pause_limit: 10, ..Setup::nodes(3) }.start();
    job.run_until([1], Spot::new(Phase::SCATTER, 0));
    job.all().for_each(|node| job.rot(node));
    job.destroy(2);
    job.release_all();
    job.survives_losing(&[2]);
}

#[test]
fn corrupt_copies_are_repaired_during_a_run() {
    repair_during_the_run(Job::corrupt);
}

#[test]
fn torn_copies_are_repaired_during_a_run() {
    repair_during_the_run(Job::tear);
}

/// Zeroes all that the only node has spilled when it is at this spot. Gives the job once it has succeeded.
fn damage_spills_at(spot: Spot, options: &[&'static str]) -> Job {
    let args = [&["reads/L1_R1.fq", "reads/L1_R2.fq", "-k", "31", "--memory", "64M"], options].concat();
    let mut job = Setup { args, pause_limit: 30, ..Setup::nodes(1) }.prepare();
    let run = |command: &str, args: &str| {
        assert!(thresh(command).args(args.split(' ')).current_dir(job.path("")).output().unwrap().status.success());
    };
    run("simulate", "-t 1 -o reads --profile plant --genome-size 500k");
    run("reference", &[&["-t 2 -o expected -k 31 --single reads/L1_R1.fq reads/L1_R2.fq"], options].concat().join(" "));
    job.hold(0, spot);
    job.start_all();
    job.await_hold(0);
    let open = fs::read_dir(format!("/proc/{}/fd", job.node(0).id())).unwrap().map(|file| file.unwrap().path());
    for spill in open.filter(|file| fs::read_link(file).is_ok_and(|it| it.to_string_lossy().ends_with("(deleted)"))) {
        fs::write(&spill, vec![0; spill.metadata().unwrap().len() as usize]).unwrap();
    }
    job.release_all();
    job.ends_well();
    let read = |name: &str| fs::read_to_string(job.path(name)).unwrap();
    assert!(read("out/contigs.fa") == read("expected/contigs.fa"));
    assert!(job.node(0).output().contains("spilled"), "no damage was met");
    job
}

/// The only node has no other to take over from it, so it has to give up what it has counted.
#[test]
fn a_counted_shard_whose_spill_is_damaged_is_counted_again() {
    damage_spills_at(Spot::new(Phase::LINK, 0), &[]);
}

#[test]
fn a_sample_whose_spill_is_damaged_is_taken_again() {
    damage_spills_at(Spot::new(Phase::named("sample"), 2000), &[]);
}

#[test]
fn a_spill_that_cannot_be_read_while_the_results_are_written_is_not_blamed_on_out() {
    // With all errors kept, the contigs do not fit into memory.
    let mut job = damage_spills_at(Spot::PUBLISH, &["--unitigs", "--min-count=1"]);
    assert!(!job.node(0).output().contains("cannot write in"));
}

#[test]
fn a_write_that_outlasts_a_success_leaves_no_folder() {
    let mut job = Setup::nodes(3).without_stream().prepare();
    job.change(|script| script.disks = (0..3).map(|node| (node, DiskFault::WritesLinger)).collect());
    job.start_all();
    job.await_first_team();
    job.release_all();
    job.succeeds();
    assert!(job.has_seen(&Event::DiskFailed(DiskFault::WritesLinger)));
    job.all().for_each(|node| assert!(!job.disk(node).exists(), "node {node} left a folder"));
}

#[test]
fn a_node_that_cannot_read_its_disk_is_done_without() {
    let mut job = Setup::nodes(3).start();
    job.run_until([1], Spot::SCATTER);
    job.change(|script| script.disks = [(1, DiskFault::ReadsFail)].into());
    job.release_all();
    job.succeeds();
    assert!(job.has_seen(&Event::DiskFailed(DiskFault::ReadsFail)));
}

/// Of two nodes, both hold every batch.
fn acknowledges_nothing(fault: DiskFault) {
    for faulty in 0..2 {
        let job = Setup::nodes(2).run();
        let (stream, [_, second]) = (job.half_saved(), Stream::halves());
        job.change(|script| script.disks = [(faulty, fault)].into());
        assert_eq!(stream.try_to_save(second), [0; 0]);
        assert!(job.has_seen(&Event::DiskFailed(fault)));
    }
}

#[test]
fn a_full_disk_acknowledges_nothing() {
    acknowledges_nothing(DiskFault::Full);
}

#[test]
fn a_disk_that_fails_to_sync_acknowledges_nothing() {
    acknowledges_nothing(DiskFault::SyncsFail);
}

/// A process can go on writing to such a file, and sync it, but the file is gone when the process is. The node may notice
/// the deletion first, and save its batches again. Only then may it acknowledge any.
#[test]
fn a_file_of_batches_that_has_been_deleted_acknowledges_nothing() {
    let job = Setup { args: vec!["--stream", STREAM], ..Setup::nodes(2) }.run();
    let (stream, [_, second]) = (job.half_saved(), Stream::halves());
    job.delete_batches(1);
    for ordinal in [second.start, 0].into_iter().flat_map(|ordinal| stream.try_to_save([ordinal])) {
        assert_eq!(job.durable_copies(SAMPLE.batches[ordinal].bytes()), 2, "batch {ordinal}");
    }
}

/// Nothing more is written to those files, so no sync shows that they are gone.
#[test]
fn batches_whose_files_are_deleted_from_an_idle_job_are_saved_again() {
    let mut job = Setup { args: vec!["--stream", STREAM], ..Setup::nodes(2) }.run();
    let (stream, [first, second]) = (job.half_saved(), Stream::halves());
    job.all().for_each(|node| job.delete_batches(node));
    eventually("both copies are back", || {
        first.clone().all(|ordinal| job.durable_copies(SAMPLE.batches[ordinal].bytes()) == 2).then_some(())
    });
    job.cut_power();
    job.start_all();
    assert_refused(stream.submit(1, &SAMPLE.batches[0]), "with other reads");
    stream.save(second);
    stream.close();
    job.all().for_each(|node| job.node(node).succeeds());
}

/// A cleaner that goes by age takes the mark and the notes first, and may leave the batches.
#[test]
fn a_job_resumes_from_a_folder_that_a_cleaner_has_emptied() {
    let resume_after_cleaning = |spared: &str| {
        let mut job = Setup { args: vec!["--stream", STREAM], ..Setup::nodes(2) }.run();
        let (stream, names) = (job.half_saved(), fs::read_dir(job.disk(0)).unwrap().flatten());
        let note = fs::read(job.disk(0).join("record.json")).unwrap();
        let doomed = Vec::from_iter(names.filter(|it| !it.file_name().to_string_lossy().starts_with(spared)));
        doomed.iter().for_each(|file| fs::remove_file(file.path()).unwrap());
        eventually("they are back", || job.node(0).output().contains("are saved again").then_some(()));
        job.cut_power();
        job.wipe(1);
        assert_eq!(fs::read(job.disk(0).join("record.json")).unwrap(), note);
        job.start_all();
        assert_refused(stream.submit(1, &SAMPLE.batches[0]), "with other reads");
        stream.finish();
        job.ends_well();
    };
    std::thread::scope(|scope| ["nothing", "batches-"].map(|it| scope.spawn(move || resume_after_cleaning(it))).len());
}

#[test]
fn the_batches_of_a_node_whose_whole_folder_is_deleted_are_copied_to_the_others() {
    let job = Setup { args: vec!["--stream", STREAM], ..Setup::nodes(3) }.run();
    let (_stream, [first, _]) = (job.half_saved(), Stream::halves());
    let bytes = Vec::from_iter(first.map(|ordinal| SAMPLE.batches[ordinal].bytes()));
    job.wipe(job.holders(bytes[0])[0]);
    eventually("both copies are back", || bytes.iter().all(|it| job.holders(it).len() == 2).then_some(()));
}

/// What is acknowledged meanwhile must be on two sound disks, since one of those is lost afterwards.
fn is_done_without(fault: DiskFault) {
    let mut job = Setup::nodes(5).run();
    let (stream, faulty) = (job.half_saved(), job.leader());
    let victim = (faulty + 1) % 5;
    job.change(|script| script.disks = [(faulty, fault)].into());
    job.hold(victim, Spot::COUNT);
    stream.finish();
    job.await_hold(victim);
    assert!(job.has_seen(&Event::DiskFailed(fault)));
    job.destroy(faulty);
    job.destroy(victim);
    job.survives_losing(&[faulty, victim]);
}

#[test]
fn the_job_goes_on_without_a_leader_whose_disk_is_full() {
    is_done_without(DiskFault::Full);
}

#[test]
fn the_job_goes_on_without_a_leader_whose_disk_fails_to_sync() {
    is_done_without(DiskFault::SyncsFail);
}

#[test]
fn the_job_goes_on_without_a_leader_whose_disk_hangs() {
    is_done_without(DiskFault::SyncsHang);
}

/// Only the sick host names the second file.
fn is_sick_from_the_start(sick: usize, error: Option<i32>) {
    let mut job = Setup { shares_state_dir: false, pause_limit: 40, ..Setup::nodes(3) }.prepare();
    job.change(|script| script.disks = [(sick, DiskFault::Unusable(error))].into());
    job.release_all();
    for node in job.all() {
        job.setup.args = if node == sick { vec![FILE, STREAM] } else { vec![FILE] };
        job.start_node(node);
    }
    job.succeeds();
    assert!(job.node(sick).output().contains("only supplies its reads"));
}

#[test]
fn a_host_whose_disk_is_full_or_fails_from_the_start_supplies_its_reads() {
    is_sick_from_the_start(0, Some(libc::ENOSPC));
    is_sick_from_the_start(2, Some(libc::EIO));
    is_sick_from_the_start(1, Some(libc::EROFS));
}

#[test]
fn a_host_whose_disk_hangs_from_the_start_supplies_its_reads() {
    is_sick_from_the_start(1, None);
}

#[test]
fn a_job_that_has_published_ends_well_though_no_disk_has_room_to_record_that() {
    let mut job = Setup { pause_limit: 20, ..Setup::nodes(3) }.start();
    job.run_until([0], Spot::PUBLISH);
    job.change(|script| script.disks = job.all().map(|node| (node, DiskFault::Full)).collect());
    job.release_all();
    job.succeeds();
    assert!(job.has_seen(&Event::DiskFailed(DiskFault::Full)));
}

#[test]
fn a_job_whose_disks_are_all_full_says_so_and_resumes_once_there_is_room() {
    let mut job = Setup { pause_limit: 10, ..Setup::nodes(3).without_stream() }.start();
    job.change(|script| script.disks = job.all().map(|node| (node, DiskFault::Full)).collect());
    job.release_all();
    job.gives_up_saying(&["space"]);

    job.change(|script| script.disks.clear());
    job.start_all();
    job.succeeds();
}
