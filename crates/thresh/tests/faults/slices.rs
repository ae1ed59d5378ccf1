//! Promises 2 and 4 while all nodes read the same two gzip files of mates, in slices.
//!
//! Each node here has two threads, and so reads one slice of each file in a superstep. Its steps in ingest are those two
//! slices and the five batches that it saves. Seven consecutive steps therefore find it holding slices that
//! no other node knows of yet, the histories that others wait for, and reads whose mates are elsewhere.

use std::fs::{self, Permissions};
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;

use flate2::Compression;
use flate2::write::GzEncoder;
use thresh_cluster::{Pause, Phase};

use crate::harness::{Assembly, FILE, Job, SAMPLE, STREAM, Setup};
use crate::rig::{Damage, Event, Spot};

/// About two thirds of the way through the files.
const LATE: Spot = Spot::new(Phase::INGEST, 36);

/// Flushing ends a deflate block, so that even these small files have one in every slice.
pub fn in_small_blocks(text: &[u8]) -> Vec<u8> {
    let mut file = GzEncoder::new(Vec::new(), Compression::default());
    text.chunks(8000).for_each(|text| file.write_all(text).and_then(|()| file.flush()).unwrap());
    file.finish().unwrap()
}

fn start_on_gzip_files() -> Job {
    let mut job = Setup { threads: 2, assembly: Assembly::Pairs, ..Setup::nodes(4) }.without_stream().prepare();
    for name in [FILE, STREAM] {
        fs::write(job.path(name), in_small_blocks(SAMPLE.text(name))).unwrap();
    }
    job.start_all();
    job.await_first_team();
    job
}

#[test]
fn a_node_dies_at_any_step_of_a_superstep() {
    // Node 0 has the true history for the next superstep only when node 3 has sent it.
    for (victim, steps) in [(0, 10), (3, 11), (1, 12), (0, 13), (3, 14), (2, 15), (3, 16)] {
        let mut job = start_on_gzip_files();
        job.run_until([victim], Spot::new(Phase::INGEST, steps));
        job.destroy(victim);
        let run = job.survives_losing(&[victim]);
        assert_eq!((2 * run.job.pairs, run.job.reads), (SAMPLE.reads().count() as u64, 2 * run.job.pairs));
    }
}

/// Has the nodes misread a part of a file, which is chosen from its size. Writing to the file would show in its stamp.
fn damage(job: &Job, name: &str, part: impl Fn(u64) -> Range<u64>) {
    let range = part(fs::metadata(job.path(name)).unwrap().len());
    job.change(|script| script.damage.push(Damage { file: name.into(), range, byte: 0xff }));
}

/// The job could not finish if it read the part that is damaged here.
#[test]
fn slices_that_are_saved_are_not_read_again() {
    let mut job = start_on_gzip_files();
    job.run_until([2], LATE);
    for name in [FILE, STREAM] {
        damage(&job, name, |size| size / 8..size / 8 + size / 8);
    }
    job.destroy(2);
    job.survives_losing(&[2]);
}

fn last_epoch(job: &Job) -> u64 {
    let epoch = |(_, event)| if let Event::Entered(at) = event { at.epoch } else { 0 };
    job.events().into_iter().map(epoch).max().unwrap()
}

/// Damage at its start keeps the file from being opened again, and damage near its end is met by a slice.
#[test]
fn a_file_that_is_damaged_after_some_of_it_was_saved_ends_the_job_at_once() {
    for eighths in [0, 7] {
        let mut job = start_on_gzip_files();
        let epoch = job.run_until([2], Spot::new(Phase::INGEST, 12));
        damage(&job, STREAM, |size| size * eighths / 8 + 10..size * eighths / 8 + 8010);
        job.destroy(2);
        job.fails_saying(&[STREAM]);
        assert_eq!(last_epoch(&job), epoch + 1);
    }
}

/// The loss of a node costs one epoch. The change of the file costs another if a reader reports it well before that.
#[test]
fn a_file_that_no_node_can_read_any_more_pauses_the_job_without_epoch_after_epoch() {
    let mut job = start_on_gzip_files();
    let epoch = job.run_until([2], LATE);
    fs::set_permissions(job.path(STREAM), Permissions::from_mode(0o000)).unwrap();
    job.destroy(2);
    pauses_until_it_can_be_read(job, epoch + 2);
}

#[test]
fn so_does_a_file_that_loses_its_permissions_between_two_epochs() {
    let mut job = start_on_gzip_files();
    let epoch = job.run_until([2], LATE);
    [0, 1, 3].into_iter().for_each(|node| job.hold(node, Spot::START.after_epoch(epoch)));
    job.destroy(2);
    [0, 1, 3].into_iter().for_each(|node| _ = job.await_hold(node));
    fs::set_permissions(job.path(STREAM), Permissions::from_mode(0o000)).unwrap();
    job.release_all();
    pauses_until_it_can_be_read(job, epoch + 1);
}

/// Node 0 fails once because the file has changed. If it then tried to open the file, it would be left out for failing twice.
#[test]
fn no_node_is_left_out_for_a_file_that_loses_its_permissions_while_it_is_read() {
    let mut job = start_on_gzip_files();
    let epoch = job.run_until([0], LATE);
    fs::set_permissions(job.path(STREAM), Permissions::from_mode(0o000)).unwrap();
    job.hold(2, Spot::START.after_epoch(epoch));
    job.release(0);
    let epoch = job.await_hold(2);
    job.destroy(2);
    pauses_until_it_can_be_read(job, epoch + 1);
}

fn pauses_until_it_can_be_read(mut job: Job, most_epochs: u64) {
    job.await_pause(&format!("{STREAM}: cannot be read: Permission denied"));
    let is_late = |pause: &Pause| pause.seconds_left + 5 < job.setup.pause_limit;
    job.await_status("the pause has lasted", |status| status.pause.as_ref().is_some_and(is_late));
    fs::set_permissions(job.path(STREAM), Permissions::from_mode(0o600)).unwrap();
    let faults = job.survives_losing(&[2]).job.faults;
    assert!(faults.iter().all(|fault| fault.node.is_none_or(|node| node == 2)), "{faults:?}");
    assert!(last_epoch(&job) <= most_epochs, "{} epochs: {faults:?}", last_epoch(&job));
}

#[test]
fn a_second_node_dies_while_the_reading_resumes() {
    let mut job = start_on_gzip_files();
    let [first, second, ..] = job.followers()[..] else { unreachable!() };
    let epoch = job.run_until([first], Spot::new(Phase::INGEST, 12));
    job.hold(second, Spot::new(Phase::INGEST, 6).after_epoch(epoch));
    job.destroy(first);
    job.await_hold(second);
    job.start_node(first);
    job.kill([second]);
    job.release_all();
    job.start_node(second);
    job.succeeds();
}

#[test]
fn all_nodes_die_and_the_job_resumes_without_access_points() {
    let mut job = start_on_gzip_files();
    job.run_until([1], LATE);
    job.kill(job.all());
    job.release_all();
    job.start_all();
    assert_eq!(job.succeeds().job.reads, SAMPLE.reads().count() as u64);
}

#[test]
fn a_file_of_mates_that_is_replaced_while_it_is_read_is_not_mixed_with_its_former_self() {
    let mut job = start_on_gzip_files();
    job.run_until([1], Spot::new(Phase::INGEST, 12));
    let (original, mut other) = (fs::read(job.path(STREAM)).unwrap(), SAMPLE.text(STREAM).to_vec());
    other.iter_mut().filter(|letter| **letter == b'T').for_each(|letter| *letter = b'G');
    fs::write(job.path(STREAM), other).unwrap();
    job.release_all();
    job.await_pause(STREAM);
    fs::write(job.path("restored"), original)
        .and_then(|()| fs::rename(job.path("restored"), job.path(STREAM)))
        .unwrap();
    job.succeeds();
}
