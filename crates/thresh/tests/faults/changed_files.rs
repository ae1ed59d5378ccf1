//! Promises 2 and 4 when a file gives other reads than before, although its size, its ends and its time are the same.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::symlink;

use flate2::Compression;
use flate2::write::GzEncoder;
use rustix::process::Signal;

use crate::harness::{FILE, Job, SAMPLE, STREAM, Setup, Snapshot, Stream, eventually};
use crate::rig::{Damage, Event, Spot};

/// Writes over the file, and gives it back its time of modification.
fn rewrite(job: &Job, bytes: &[u8]) {
    let mut file = File::options().write(true).open(job.path(FILE)).unwrap();
    let time = file.metadata().unwrap().modified().unwrap();
    file.write_all(bytes).and_then(|()| file.set_modified(time)).unwrap();
}

/// The places of the last bases of reads that end with A, where the fingerprint does not look.
fn places_of_bases(bytes: &[u8]) -> impl Iterator<Item = usize> {
    let middle = 64 << 10..bytes.len() - (64 << 10);
    middle.filter(|&at| bytes[at..].starts_with(b"A\n+"))
}

fn with_other_bases(bytes: &[u8], count: usize) -> Vec<u8> {
    let mut other = bytes.to_vec();
    places_of_bases(bytes).take(count).for_each(|at| other[at] = b'C');
    other
}

fn segments(job: &Job, node: usize) -> impl Iterator<Item = fs::DirEntry> {
    let files = fs::read_dir(job.disk(node)).unwrap().flatten();
    files.filter(|file| file.file_name().to_string_lossy().starts_with("batches-"))
}

fn remove_batches(job: &Job) {
    job.all().flat_map(|node| segments(job, node)).for_each(|file| fs::remove_file(file.path()).unwrap());
}

/// It is not deflated, so that a base can be damaged without any sign but the checksum.
fn gzip_file() -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::none());
    encoder.write_all(SAMPLE.text(FILE)).and_then(|()| encoder.finish()).unwrap()
}

#[test]
fn a_file_that_is_exchanged_while_it_is_read_is_not_mixed_with_its_former_self() {
    let mut job = Setup::nodes(1).without_stream().start();
    job.run_until([0], Spot::LATE_INGEST);
    rewrite(&job, &with_other_bases(SAMPLE.text(FILE), usize::MAX));
    job.release_all();
    job.fails_saying(&[FILE, "has changed"]);
}

#[test]
fn a_file_that_is_moved_while_it_is_read_and_then_written_to_is_read_no_further() {
    let mut job = Setup::nodes(1).without_stream().start();
    job.run_until([0], Spot::LATE_INGEST);
    fs::rename(job.path(FILE), job.path("moved")).unwrap();
    let mut moved = File::options().write(true).open(job.path("moved")).unwrap();
    moved.write_all(&with_other_bases(SAMPLE.text(FILE), usize::MAX)).unwrap();
    job.release_all();
    job.await_pause(FILE);
    fs::write(job.path("copy"), SAMPLE.text(FILE)).and_then(|()| fs::rename(job.path("copy"), job.path(FILE))).unwrap();
    job.succeeds();
}

/// The stream's reads are acknowledged, so starting afresh would not be an answer.
#[test]
fn a_gzip_file_that_is_mended_before_its_checksum_was_reached_is_read_anew() {
    let mut job = Setup::nodes(2).prepare();
    fs::write(job.path(FILE), with_other_bases(&gzip_file(), 1)).unwrap();
    job.start_all();
    job.await_first_team();
    job.hold(0, Spot::LATE_INGEST);
    job.hold(1, Spot::LATE_INGEST);
    eventually("the reader is held", || {
        let is_held = |event| matches!(event, Event::Held(at) if Spot::LATE_INGEST.covers(&at));
        job.events().into_iter().map(|(_, event)| event).any(is_held).then_some(())
    });
    job.kill(job.all());

    rewrite(&job, &gzip_file());
    job.release_all();
    job.start_all();
    job.supply_stream();
    job.succeeds();
}

#[test]
fn what_was_misread_from_a_sound_gzip_file_is_not_kept_after_its_checksum_has_failed() {
    let mut job = Setup::nodes(1).without_stream().with("--keep-state").prepare();
    fs::write(job.path(FILE), gzip_file()).unwrap();
    let at = places_of_bases(&gzip_file()).next().unwrap() as u64;
    job.change(|script| script.damage = vec![Damage { file: FILE.into(), range: at..at + 1, byte: b'C' }]);
    job.release_all();
    job.start_all();
    job.fails_saying(&[FILE, "checksum"]);

    job.change(|script| script.damage.clear());
    job.start_all();
    job.succeeds();

    // The batches that were misread are still on the disk.
    fs::remove_file(job.path(FILE)).and_then(|()| fs::remove_dir_all(job.out(0))).unwrap();
    job.take_exits();
    job.start_all();
    job.succeeds();
}

/// Gives a job that has misread this byte, has failed, and has then lost its batches. Also gives the disk that node 1 had before that.
fn after_misreading(at: u64) -> (Job, Snapshot) {
    let mut job = Setup::nodes(2).without_stream().with("--keep-state").prepare();
    fs::write(job.path(FILE), gzip_file()).unwrap();
    job.change(|script| script.damage = vec![Damage { file: FILE.into(), range: at..at + 1, byte: b'C' }]);
    job.release_all();
    job.start_all();
    job.fails_saying(&[FILE, "checksum"]);
    job.change(|script| script.damage.clear());
    let misread = job.snapshot(1);
    remove_batches(&job);
    job.take_exits();
    (job, misread)
}

#[test]
fn what_was_misread_from_a_gzip_file_is_not_kept_when_its_holder_joins_a_later_reading() {
    let (mut job, misread) = after_misreading(places_of_bases(&gzip_file()).last().unwrap() as u64);
    job.all().for_each(|node| job.hold(node, Spot::INGEST));
    job.start_all();
    let epoch = job.await_hold(0);
    job.kill([1]);
    job.hold(0, Spot::START.after_epoch(epoch));
    job.replace_disk(1, &misread);
    job.hold(1, Spot::START.after_epoch(epoch));
    job.start_node(1);
    job.await_hold(1);
    job.release_all();
    job.succeeds();
}

#[test]
fn what_was_misread_from_a_gzip_file_does_not_stand_in_for_a_later_batch_that_is_lost() {
    for is_file_there in [true, false] {
        let (mut job, misread) = after_misreading(places_of_bases(&gzip_file()).next().unwrap() as u64);
        job.all().for_each(|node| job.hold(node, Spot::SCATTER));
        job.start_all();
        job.await_hold(0);
        job.kill(job.all());

        job.replace_disk(1, &misread);
        assert_eq!(job.corrupt_other_versions(0, &misread), 1);
        job.release_all();
        if !is_file_there {
            fs::rename(job.path(FILE), job.path("away")).unwrap();
            job.start_all();
            job.await_pause("on no live node");
            job.kill(job.all());
            fs::rename(job.path("away"), job.path(FILE)).unwrap();
        }
        job.start_all();
        job.succeeds();
    }
}

#[test]
fn what_was_misread_from_a_gzip_file_is_not_kept_if_its_reader_dies_before_the_checksum() {
    let mut job = Setup::nodes(2).without_stream().prepare();
    fs::write(job.path(FILE), gzip_file()).unwrap();
    let at = places_of_bases(&gzip_file()).next().unwrap() as u64;
    job.change(|script| script.damage = vec![Damage { file: FILE.into(), range: at..at + 1, byte: b'C' }]);
    job.start_all();
    job.await_first_team();
    job.run_until([0], Spot::LATE_INGEST);
    let saved_bytes = |node| segments(&job, node).map(|it| it.metadata().unwrap().len()).sum::<u64>();
    eventually("node 1 has the copies", || (saved_bytes(1) >= saved_bytes(0)).then_some(()));
    job.change(|script| script.damage.clear());
    job.destroy(0);
    job.release_all();
    job.succeeds();
}

/// Only the last node names the file.
fn start_with_kept_state(job: &mut Job, forced: &[usize]) {
    start_with(job, forced, &["--keep-state"]);
}

fn start_with(job: &mut Job, forced: &[usize], options: &[&'static str]) {
    for node in job.all() {
        job.setup.args = [&[if node == 2 { FILE } else { STREAM }], options].concat();
        job.setup.args.extend(forced.contains(&node).then_some("--force"));
        job.start_node(node);
    }
}

/// Gives a job that has succeeded with another version of the file than there is now.
fn kept_before_an_edit() -> Job {
    let mut job = Setup { separate_outs: true, ..Setup::nodes(3) }.prepare();
    rewrite(&job, &with_other_bases(SAMPLE.text(FILE), usize::MAX));
    job.release_all();
    start_with_kept_state(&mut job, &[]);
    job.ends_well();
    job.take_exits();
    rewrite(&job, SAMPLE.text(FILE));
    job
}

#[test]
fn force_on_every_host_starts_afresh_after_an_edit_that_keeps_the_size_and_the_ends() {
    let mut job = kept_before_an_edit();
    start_with_kept_state(&mut job, &[0, 1, 2]);
    job.succeeds();
}

/// The job is resumed, so the assembly that it would publish has the id of the old one.
#[test]
fn a_node_that_has_missed_a_failure_does_not_take_the_assembly_that_it_was_to_replace_for_a_success() {
    let mut job = kept_before_an_edit();
    job.setup.pause_limit = 12;
    job.all().for_each(|node| job.hold(node, Spot::START));
    start_with_kept_state(&mut job, &[0]);
    job.await_first_team();
    job.node(0).signal(Signal::STOP);
    job.release_all();
    (1..3).for_each(|node| job.node(node).fails_saying(&[FILE, "has changed"]));
    job.node(0).signal(Signal::CONT);
    assert!(!eventually("it ends", || job.node(0).exit()).success());
}

/// Loses the only node that sees the file once its team has come to `spot`.
fn resume_and_lose_the_reader(job: &mut Job, spot: Spot) {
    job.all().for_each(|node| job.hold(node, spot));
    start_with_kept_state(job, &[]);
    job.all().for_each(|node| _ = job.await_hold(node));
    job.await_whole_raft_group();
    job.kill([2]);
    job.release_all();
}

fn remove_outs(job: &Job) {
    job.all().for_each(|node| drop(fs::remove_dir_all(job.out(node))));
}

#[test]
fn an_edited_file_does_not_pass_because_its_node_is_lost_before_it_has_compared_it() {
    let mut job = kept_before_an_edit();
    remove_outs(&job);
    resume_and_lose_the_reader(&mut job, Spot::START);
    eventually("the job pauses for the file", || {
        assert!(!job.has_published(), "the old reads were assembled");
        job.status()?.pause.filter(|pause| pause.reason.contains("--gone 2"))
    });
    job.setup.args = vec![FILE, "--keep-state"];
    job.start_node(2);
    job.fails_saying(&[FILE, "has changed"]);
}

#[test]
fn the_old_reads_of_an_edited_file_whose_node_is_gone_are_used_only_if_they_are_asked_for() {
    let mut job = kept_before_an_edit();
    remove_outs(&job);
    resume_and_lose_the_reader(&mut job, Spot::START);
    job.setup.args = vec![STREAM, "--keep-state"];
    for more in ["--gone=2", "--use-saved-pipes"] {
        eventually("the job pauses for the file", || {
            assert!(!job.has_published(), "the old reads were assembled");
            job.status()?.pause.filter(|pause| pause.reason.contains("may have changed"))
        });
        job.kill(0..2);
        job.setup.args.push(more);
        (0..2).for_each(|node| job.start_node(node));
    }
    job.ends_well();
}

#[test]
fn the_node_of_a_touched_file_is_not_needed_once_it_has_compared_it() {
    let mut job = Setup { separate_outs: true, ..Setup::nodes(3) }.prepare();
    job.release_all();
    start_with_kept_state(&mut job, &[]);
    job.ends_well();
    job.take_exits();
    remove_outs(&job);
    rewrite(&job, SAMPLE.text(FILE));
    resume_and_lose_the_reader(&mut job, Spot::PUBLISH);
    job.succeeds();
}

/// Gives a job whose second node has published the contigs of a file that has been edited since, and of which nothing is
/// saved any more. So the job will make other contigs under the same id.
fn published_on_the_second_host_before_an_edit(is_killed_at_its_end: bool, options: &[&'static str]) -> Job {
    let mut job = Setup { separate_outs: true, ..Setup::nodes(3) }.prepare();
    let mut other = SAMPLE.text(FILE).to_vec();
    let places = (64 << 10..other.len() - (64 << 10)).filter(|&at| SAMPLE.text(FILE)[at..].starts_with(b"ACGTA"));
    places.for_each(|at| other[at] = b'C');
    rewrite(&job, &other);
    job.all().for_each(|node| job.hold(node, Spot::PUBLISH));
    start_with(&mut job, &[], &[&["--keep-state"], options].concat());
    job.all().for_each(|node| _ = job.await_hold(node));
    job.await_whole_raft_group();
    let disks = Vec::from_iter(job.all().filter(|_| is_killed_at_its_end).map(|node| job.snapshot(node)));
    job.kill([0]);
    job.release_all();
    job.ends_well();
    job.take_exits();
    disks.iter().enumerate().for_each(|(node, disk)| job.replace_disk(node, disk));
    rewrite(&job, SAMPLE.text(FILE));
    remove_batches(&job);
    job
}

#[track_caller]
fn succeeds_and_leaves_no_old_contigs(mut job: Job, forced: &[usize]) {
    let contigs = [0, 1].map(|node| job.out(node).join("contigs.fa"));
    let old = fs::read(&contigs[1]).unwrap();
    start_with_kept_state(&mut job, forced);
    job.succeeds();
    assert!(fs::read(&contigs[0]).unwrap() != old, "the edit has made no difference");
    assert!(!contigs[1].exists(), "the old contigs have stayed");
}

#[test]
fn a_forced_host_does_not_keep_contigs_of_other_reads_that_have_the_id_of_the_new_ones() {
    succeeds_and_leaves_no_old_contigs(published_on_the_second_host_before_an_edit(false, &[]), &[1]);
}

#[test]
fn a_host_that_was_killed_after_publishing_does_not_keep_its_contigs_once_the_job_has_other_reads() {
    succeeds_and_leaves_no_old_contigs(published_on_the_second_host_before_an_edit(true, &[]), &[]);
}

#[test]
fn a_host_does_not_keep_such_contigs_while_the_job_serves() {
    let mut job = published_on_the_second_host_before_an_edit(true, &["--no-trim"]);
    let id = thresh_files::out::held(&job.out(1)).unwrap().unwrap();
    thresh_files::Drafts::new(&job.out(1), id, 0, 0).begin_serving().unwrap();
    start_with(&mut job, &[], &["--serve"]);
    job.await_status("it has published", |status| status.published);
    assert!(job.out(0).join("contigs.fa").exists());
    eventually("the old contigs have gone", || (!job.out(1).join("contigs.fa").exists()).then_some(()));
}

/// Gives a job that has succeeded while node 2 was paused, which has a copy of its own with these bytes. The path is a link,
/// which leads to that copy only while the node runs.
fn finished_without_the_copy(bytes: &[u8]) -> Job {
    finished_without_the_copy_after(bytes, |_| ())
}

/// The same, with a further fault once node 2 has stopped.
fn finished_without_the_copy_after(bytes: &[u8], fault: impl FnOnce(&Job)) -> Job {
    let mut job = Setup::nodes(3).without_stream().prepare();
    let lead_to = |job: &Job, copy| {
        symlink(job.path(copy), job.path("link")).and_then(|()| fs::rename(job.path("link"), job.path(FILE))).unwrap();
    };
    fs::rename(job.path(FILE), job.path("theirs")).and_then(|()| fs::write(job.path("own"), bytes)).unwrap();
    lead_to(&job, "own");
    job.start_all();
    job.await_first_team();
    job.node(2).signal(Signal::STOP);
    eventually("it has stopped", || job.node(2).is_stopped().then_some(()));
    fault(&job);
    lead_to(&job, "theirs");
    job.release_all();
    (0..2).for_each(|node| job.node(node).succeeds());
    job.check_results();
    lead_to(&job, "own");
    job.node(2).signal(Signal::CONT);
    job
}

#[test]
fn a_host_that_was_paused_does_not_succeed_with_the_contigs_of_another_hosts_differing_copy() {
    assert_refuses_its_copy(finished_without_the_copy(&with_other_bases(SAMPLE.text(FILE), 1)));
}

#[test]
fn nor_does_one_that_learns_of_the_end_only_from_out() {
    let cut_off = |job: &Job| job.change(|script| script.cuts.extend([(2, 0), (0, 2), (2, 1), (1, 2)]));
    let job = finished_without_the_copy_after(&with_other_bases(SAMPLE.text(FILE), 1), cut_off);
    assert!(assert_refuses_its_copy(job));
}

/// Gives whether node 2 has kept its record. It does unless it has read the leader's own news of the end, which takes a connection
/// from before it stopped. It cannot tell otherwise whether the leader has recorded the end. A scenario of the simulator forces both.
fn assert_refuses_its_copy(mut job: Job) -> bool {
    job.node(2).fails_saying(&[FILE, "differs from another host's copy"]);
    let Ok(left) = fs::read_dir(job.disk(2)) else { return false };
    let names = left.map(|it| it.unwrap().file_name().into_string().unwrap());
    assert_eq!(Vec::from_iter(names.filter(|it| !it.starts_with(".thresh-job-"))), ["record.json"]);
    assert!(fs::read_to_string(job.disk(2).join("record.json")).unwrap().contains(r#""stage":"Spent""#));
    true
}

#[test]
fn a_host_that_was_paused_succeeds_with_the_contigs_of_another_hosts_equal_copy() {
    finished_without_the_copy(SAMPLE.text(FILE)).succeeds();
}

#[test]
fn a_file_that_has_been_compared_may_be_deleted_while_a_stream_is_open() {
    let mut job = Setup::nodes(3).run();
    let has_read_file = |job: &Job| {
        job.stream().save(Stream::halves()[0].clone());
        job.await_status("it has only the stream left", |status| status.total > 0 && status.done == status.total);
        // Nothing shows when the team has come to wait for the stream.
        std::thread::sleep(std::time::Duration::from_secs(3));
    };
    has_read_file(&job);
    job.kill(job.all());
    rewrite(&job, SAMPLE.text(FILE));
    job.start_all();
    has_read_file(&job);
    fs::remove_file(job.path(FILE)).unwrap();
    job.stream().finish();
    job.succeeds();
}

/// One host has missed the new reading. Some of the other's batches and the file are then lost, so that only dropped ones could fill in.
#[test]
fn batches_that_were_dropped_never_count_again() {
    let mut job = Setup { pause_limit: 10, ..Setup::nodes(2) }.without_stream().with("--keep-state").prepare();
    fs::write(job.path(FILE), with_other_bases(&gzip_file(), 1)).unwrap();
    job.release_all();
    job.start_all();
    job.fails_saying(&[FILE, "checksum"]);
    job.take_exits();
    let stale = job.snapshot(1);

    rewrite(&job, &gzip_file());
    job.hold(0, Spot::SCATTER);
    job.start_all();
    job.await_hold(0);
    job.kill(job.all());
    for file in fs::read_dir(job.disk(0))
        .unwrap()
        .flatten()
        .filter(|it| it.file_name().to_string_lossy().starts_with("batches-"))
    {
        let zeros = vec![0; file.metadata().unwrap().len() as usize / 2];
        File::options().write(true).open(file.path()).unwrap().write_all(&zeros).unwrap();
    }
    job.replace_disk(1, &stale);
    assert!(job.has_batches(1));
    fs::remove_file(job.path(FILE)).unwrap();
    job.release_all();
    job.start_all();
    job.await_pause("are on no live node");
    assert!(!job.has_published());
}

#[test]
fn a_file_that_grows_while_a_stream_is_awaited_is_read_again() {
    let (mut job, whole) = (Setup::nodes(2).prepare(), SAMPLE.text(FILE));
    let first_reads = Vec::from_iter(whole.split_inclusive(|&byte| byte == b'\n').take(40)).concat();
    fs::write(job.path(FILE), &first_reads).unwrap();
    job.release_all();
    job.start_all();
    eventually("the file's only batch is saved", || job.all().all(|node| job.has_batches(node)).then_some(()));
    let stream = job.half_saved();
    File::options().append(true).open(job.path(FILE)).unwrap().write_all(&whole[first_reads.len()..]).unwrap();
    let [_, second] = Stream::halves();
    stream.save(second);
    // The closing is what ends the job, which may be gone before it has answered.
    eventually("the stream is closed", || {
        (stream.try_to_close_after(SAMPLE.batches.len()) || job.node(0).exit().is_some()).then_some(())
    });
    job.fails_saying(&[FILE, "has grown"]);
    job.start_all();
    job.succeeds();
}
