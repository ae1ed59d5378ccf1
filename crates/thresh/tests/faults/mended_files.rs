//! A damaged file costs a job none of the reads that its stream has had acknowledged.

use std::fs;
use std::io::Write;

use flate2::Compression;
use flate2::write::GzEncoder;

use crate::harness::{FILE, Job, SAMPLE, STREAM, Setup};
use crate::rig::Spot;

fn gzip(text: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::none());
    encoder.write_all(text).and_then(|()| encoder.finish()).unwrap()
}

/// Gives a job that has failed because its file is cut short, after its stream was closed.
fn failed_for_a_cut_file() -> Job {
    let (mut job, whole) = (Setup::nodes(2).prepare(), gzip(SAMPLE.text(FILE)));
    fs::write(job.path(FILE), &whole[..whole.len() - 1000]).unwrap();
    job.start_all();
    job.await_first_team();
    job.all().for_each(|node| job.hold(node, Spot::LATE_INGEST));
    job.half_saved().finish();
    job.release_all();
    job.fails_saying(&[FILE, "cut off"]);
    job
}

/// One node comes back with the manifest that lists the file as it was before.
#[test]
fn a_job_goes_on_with_its_stream_once_a_file_that_was_cut_short_is_mended() {
    for stale in 0..2 {
        let mut job = failed_for_a_cut_file();
        let before = job.snapshot(stale);
        fs::write(job.path(FILE), gzip(SAMPLE.text(FILE))).unwrap();
        job.hold(0, Spot::SCATTER);
        job.start_all();
        job.await_hold(0);
        job.kill(job.all());
        job.replace_disk(stale, &before);
        job.start_all();
        job.succeeds();
    }
}

/// The source keeps its id then. Some reads had only been changed, and their batches were saved.
#[test]
fn a_plain_file_that_is_mended_in_its_middle_is_read_anew() {
    let (mut job, whole) = (Setup::nodes(2).prepare(), SAMPLE.text(FILE));
    let mut damaged = whole.to_vec();
    let middle = &mut damaged[whole.len() * 2 / 5..whole.len() * 3 / 5];
    middle.iter_mut().filter(|letter| **letter == b'A').for_each(|letter| *letter = b'C');
    middle.iter_mut().rev().take(1000).for_each(|letter| *letter = 0);
    fs::write(job.path(FILE), damaged).unwrap();
    job.start_all();
    job.await_first_team();
    job.all().for_each(|node| job.hold(node, Spot::INGEST));
    job.half_saved().finish();
    job.release_all();
    job.fails_saying(&[FILE]);
    fs::write(job.path(FILE), whole).unwrap();
    job.start_all();
    job.succeeds();
}

#[test]
fn a_file_with_other_first_reads_replaces_a_damaged_one_only_if_that_is_asked_for() {
    let mut job = failed_for_a_cut_file();
    let renamed = [b"@other", &SAMPLE.text(FILE)[1..]].concat();
    fs::write(job.path(FILE), renamed).unwrap();
    job.start_all();
    job.fails_saying(&[FILE, "has changed", "--use-saved-pipes"]);
    job.setup.args.push("--use-saved-pipes");
    job.start_all();
    job.succeeds();
}

/// The damage may have been in another file, and this one may be a copy that is not whole yet.
#[test]
fn a_shorter_file_is_not_taken_for_a_mended_one_unasked() {
    let mut job = failed_for_a_cut_file();
    let first_reads = Vec::from_iter(SAMPLE.text(FILE).split_inclusive(|&byte| byte == b'\n').take(400));
    fs::write(job.path(FILE), first_reads.concat()).unwrap();
    job.start_all();
    job.fails_saying(&[FILE, "has changed", "--use-saved-pipes"]);
}

/// Nothing shows that the file was damaged, so it must both begin as before and be vouched for.
#[test]
fn a_job_that_was_killed_before_it_met_the_damage_takes_the_mended_file_if_that_is_asked_for() {
    let (mut job, whole) = (Setup::nodes(2).prepare(), SAMPLE.text(FILE));
    fs::write(job.path(FILE), &whole[..whole.len() - 1000]).unwrap();
    job.start_all();
    job.await_first_team();
    job.all().for_each(|node| job.hold(node, Spot::INGEST));
    job.half_saved().finish();
    job.kill(job.all());
    job.release_all();

    fs::write(job.path(FILE), whole).unwrap();
    job.start_all();
    job.fails_saying(&[FILE, "has changed", "--use-saved-pipes"]);
    job.setup.args.push("--use-saved-pipes");
    fs::write(job.path(FILE), [b"@other", &whole[1..]].concat()).unwrap();
    job.start_all();
    job.fails_saying(&[FILE, "has changed"]);
    let first_reads = Vec::from_iter(whole.split_inclusive(|&byte| byte == b'\n').take(400));
    fs::write(job.path(FILE), first_reads.concat()).unwrap();
    job.start_all();
    job.fails_saying(&[FILE, "has changed"]);
    fs::write(job.path(FILE), whole).unwrap();
    job.start_all();
    job.succeeds();
}

#[test]
fn a_mended_file_may_change_no_more_once_it_has_been_read() {
    let mut job = failed_for_a_cut_file();
    job.setup.args.push("--keep-state");
    fs::write(job.path(FILE), SAMPLE.text(FILE)).unwrap();
    job.start_all();
    job.succeeds();

    job.take_exits();
    fs::remove_dir_all(job.out(0)).unwrap();
    fs::write(job.path(FILE), [SAMPLE.text(FILE), SAMPLE.text(STREAM)].concat()).unwrap();
    job.setup.args.push("--use-saved-pipes");
    job.start_all();
    job.fails_saying(&[FILE, "has changed"]);
}

#[test]
fn a_job_whose_file_grows_while_it_is_read_asks_for_no_retry() {
    let mut job = Setup { pause_limit: 3, ..Setup::nodes(1).without_stream() }.start();
    job.run_until([0], Spot::LATE_INGEST);
    fs::write(job.path(FILE), SAMPLE.text(FILE).repeat(2)).unwrap();
    job.release_all();
    job.fails_saying(&[FILE, "has changed", "--force"]);
}

/// The file was still being copied when the job began.
#[test]
fn a_job_goes_on_with_its_stream_and_a_file_that_has_grown_while_it_was_read() {
    let (mut job, whole) = (Setup { pause_limit: 5, ..Setup::nodes(2) }.prepare(), SAMPLE.text(FILE));
    fs::write(job.path(FILE), &whole[..whole.len() - 1000]).unwrap();
    job.start_all();
    job.await_first_team();
    job.all().for_each(|node| job.hold(node, Spot::INGEST));
    job.all().for_each(|node| _ = job.await_hold(node));
    fs::write(job.path(FILE), whole).unwrap();
    job.release_all();
    job.gives_up_saying(&[FILE, "has changed", "resume the job"]);
    job.setup = Setup::nodes(2);
    job.start_all();
    job.supply_stream();
    job.succeeds();
}
