//! Every process is killed, and the same command is run again.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::time::SystemTime;

use flate2::Compression;
use flate2::write::GzEncoder;
use rustix::fs::{CWD, Mode, mkfifoat};
use thresh_cluster::{Phase, Role};
use xxhash_rust::xxh3::xxh3_64;

use crate::harness::{FILE, Job, SAMPLE, STREAM, Setup, eventually};
use crate::rig::{Event, Spot};

in_every_phase!(after_a_power_cut_with_other_threads_and_the_inputs_gone);
fn after_a_power_cut_with_other_threads_and_the_inputs_gone(spot: Spot) {
    let mut job = Setup::nodes(3).start();
    job.run_until([1], spot);
    // In ingest, the job still needs the file, and the client carries on by itself.
    if spot.phase != Phase::INGEST {
        job.await_status("all is saved", |status| status.saved);
        [FILE, STREAM].iter().for_each(|name| fs::remove_file(job.path(name)).unwrap());
    }
    job.cut_power();
    job.setup.threads = 3;
    job.start_all();
    job.succeeds();
}

#[test]
fn with_a_node_that_never_comes_back() {
    let mut job = Setup::nodes(4).start();
    job.run_until([1], Spot::JOIN);
    job.cut_power();
    job.setup.args.push("--gone=0");
    (1..4).for_each(|node| job.start_node(node));
    job.succeeds();
}

/// The nodes gather for longer than the pause limit.
#[test]
fn with_a_pipe_and_a_node_that_never_comes_back() {
    let mut job = Setup { args: vec![FILE, "pipe"], ..Setup::nodes(4) }.prepare();
    let pipe = job.path("pipe");
    mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
    std::thread::spawn(|| fs::write(pipe, SAMPLE.text(STREAM)));
    job.start_node(0);
    job.setup.args.pop();
    (1..4).for_each(|node| job.start_node(node));
    job.await_first_team();
    job.run_until(job.all(), Spot::SCATTER);
    job.kill(job.all());
    job.release_all();

    job.setup.pause_limit = 4;
    job.setup.args.push("--gone=3");
    (1..3).for_each(|node| job.start_node(node));
    job.setup.args.extend(["pipe", "--use-saved-pipes"]);
    job.start_node(0);
    job.succeeds();
}

#[test]
fn with_one_nodes_word_that_the_node_which_was_comparing_a_pipe_is_gone() {
    let mut job = Setup { args: vec![FILE], ..Setup::nodes(3) }.prepare();
    let pipe = job.path("pipe");
    mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
    std::thread::spawn(|| fs::write(pipe, SAMPLE.text(STREAM)));
    let start = |job: &mut Job| {
        job.setup.args.push("pipe");
        job.start_node(0);
        job.setup.args.pop();
        (1..3).for_each(|node| job.start_node(node));
    };
    start(&mut job);
    job.await_first_team();
    job.run_until(job.all(), Spot::SCATTER);
    job.kill(job.all());
    job.wipe(0);

    let _silent_writer = File::options().read(true).write(true).open(job.path("pipe")).unwrap();
    start(&mut job);
    job.await_status("it compares", |it| it.nodes.iter().all(|node| node.phase == Some(Phase::INGEST)));
    job.kill([0]);
    job.await_role(0, Role::Absent);
    job.kill([2]);
    job.setup.args.push("--gone=0");
    job.start_node(2);
    job.succeeds();
}

/// A job that was killed at the spot.
fn interrupted(spot: Spot) -> Job {
    let mut job = Setup::nodes(3).without_stream().start();
    job.run_until(job.all(), spot);
    job.kill(job.all());
    job
}

/// Changes one base of each of some reads in the middle of the file, and nothing else.
fn change_the_middle(job: &Job) {
    let (text, file) = (SAMPLE.text(FILE), File::options().write(true).open(job.path(FILE)).unwrap());
    for offset in (text.len() / 4..text.len() / 4 * 3).filter(|&offset| text[offset..].starts_with(b"A\n+")) {
        file.write_all_at(b"C", offset as u64).unwrap();
    }
    file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
}

fn grow_and_resume(mut job: Job) {
    fs::write(job.path(FILE), [SAMPLE.text(FILE), SAMPLE.text(STREAM)].concat()).unwrap();
    job.start_all();
    job.fails_saying(&[FILE, "has changed"]);
}

#[test]
fn a_file_that_has_grown_is_refused() {
    grow_and_resume(interrupted(Spot::COUNT));
}

#[test]
fn a_file_that_has_grown_before_most_of_it_was_read_is_refused() {
    grow_and_resume(interrupted(Spot::INGEST));
}

#[test]
fn a_file_that_has_changed_only_where_it_was_not_yet_read_gives_the_new_contigs() {
    let mut job = Setup::nodes(3).without_stream().prepare();
    change_the_middle(&job);
    job.start_all();
    job.await_first_team();
    job.run_until(job.all(), Spot::INGEST);
    job.kill(job.all());

    fs::write(job.path(FILE), SAMPLE.text(FILE)).unwrap();
    job.start_all();
    job.succeeds();
}

in_every_phase!(a_file_that_has_changed_in_the_middle_is_refused: in_ingest LATE_INGEST, in_count COUNT);
fn a_file_that_has_changed_in_the_middle_is_refused(spot: Spot) {
    let mut job = interrupted(spot);
    change_the_middle(&job);
    job.start_all();
    job.fails_saying(&[FILE, "has changed"]);

    fs::write(job.path(FILE), SAMPLE.text(FILE)).unwrap();
    job.start_all();
    job.succeeds();
}

in_every_phase!(a_file_that_was_merely_touched_is_accepted: in_ingest LATE_INGEST, in_count COUNT);
fn a_file_that_was_merely_touched_is_accepted(spot: Spot) {
    let mut job = interrupted(spot);
    File::open(job.path(FILE)).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    job.start_all();
    job.succeeds();
}

#[test]
fn a_command_that_names_fewer_files_is_refused() {
    let mut job = interrupted(Spot::COUNT);
    job.setup.args = vec![FILE];
    job.start_all();
    job.fails_saying(&[STREAM, "no longer named"]);
}

/// A compressed file is read from its start again. A node that showed no progress meanwhile would be taken for stuck.
#[test]
fn reading_past_the_saved_batches_of_a_compressed_file_counts_as_progress() {
    let mut job = Setup::nodes(1).without_stream().prepare();
    let mut compressed = GzEncoder::new(File::create(job.path(FILE)).unwrap(), Compression::new(2));
    compressed.write_all(SAMPLE.text(FILE)).and_then(|()| compressed.finish()).unwrap();
    let segments = |job: &Job| {
        let names = fs::read_dir(job.disk(0)).unwrap().map(|entry| entry.unwrap().file_name());
        names.filter(|name| name.to_string_lossy().starts_with("batches-")).count()
    };
    job.start_all();
    let epoch = job.run_until([0], Spot::LATE_INGEST);
    job.kill([0]);
    assert_eq!(segments(&job), 1);

    job.hold(0, Spot::new(Phase::INGEST, Spot::LATE_INGEST.steps / 2).after_epoch(epoch));
    job.start_all();
    job.await_hold(0);
    assert_eq!(segments(&job), 1, "it showed progress only once it had new batches to save");
    job.release_all();
    job.succeeds();
}

/// Kills every process at the spot and runs the job again. Gives the k of each round, and the phases of the second run.
fn phases_after_a_requeue(spot: Spot, returning: std::ops::Range<usize>) -> (Vec<usize>, Vec<(usize, String)>) {
    let mut job = Setup::nodes(3).without_stream().start();
    job.run_until([1], spot);
    job.kill(job.all());
    job.release_all();
    job.setup.args.extend((returning.start > 0).then_some("--gone=0"));
    returning.for_each(|node| job.start_node(node));
    let run = job.succeeds();
    (run.rounds.iter().map(|round| round.k).collect(), run.job.phases.into_iter().map(|it| (it.k, it.phase)).collect())
}

#[test]
fn a_requeued_job_does_not_repeat_the_rounds_that_it_had_finished() {
    for returning in [0..3, 1..3] {
        let (ks, phases) = phases_after_a_requeue(Spot::LATER_CLEAN, returning);
        assert!(phases.iter().all(|(k, _)| *k != ks[0]) && phases.contains(&(ks[1], "clean".into())), "{phases:?}");
        assert!(phases.contains(&(ks[2], "count".into())), "{phases:?}");
    }
}

#[test]
fn a_job_that_is_requeued_while_publishing_only_publishes() {
    for returning in [0..3, 1..3] {
        let (_, phases) = phases_after_a_requeue(Spot::PUBLISH, returning);
        assert!(phases.iter().all(|(_, phase)| phase == "ingest" || phase == "publish"), "{phases:?}");
    }
}

#[test]
fn a_host_that_is_lost_in_cleaning_repeats_neither_counting_nor_joining() {
    let mut job = Setup::nodes(3).without_stream().start();
    job.run_until([2], Spot::AMID_PASSES);
    job.destroy(2);
    job.survives_losing(&[2]);
    let entered = |phase| {
        let is_it = |event: &Event| matches!(event, Event::Entered(at) if at.phase == phase && at.round == 0);
        job.events().iter().filter(|(node, event)| *node == 0 && is_it(event)).count()
    };
    assert_eq!([Phase::COUNT, Phase::JOIN, Phase::CLEAN].map(entered), [1, 1, 2]);
}

fn checkpoint_files(job: &Job, node: usize) -> Vec<std::path::PathBuf> {
    let entries = fs::read_dir(job.disk(node)).unwrap().map(|entry| entry.unwrap());
    entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("checkpoint-")).map(|it| it.path()).collect()
}

/// The header and the body of each record in the file of a checkpoint. A header has the part's number, the length and the
/// checksum of the body, and its own checksum.
fn records_in(mut bytes: &mut [u8]) -> impl Iterator<Item = (&mut [[u8; 8]], &mut [u8])> {
    std::iter::from_fn(move || {
        let header: &mut [[u8; 8]] = bytes.split_off_mut(..32)?.as_chunks_mut().0;
        let body = bytes.split_off_mut(..u64::from_le_bytes(header[1]) as usize).unwrap();
        Some((header, body))
    })
}

#[test]
fn superseded_checkpoints_are_deleted_and_a_damaged_one_is_computed_again() {
    let mut job = interrupted(Spot::PUBLISH);
    for node in job.all() {
        let files = checkpoint_files(&job, node);
        assert!(
            matches!(files.len(), 2 | 3),
            "only the totals of trimming, the choice of k and the last contigs are needed: {files:?}"
        );
        for path in files {
            let mut bytes = fs::read(&path).unwrap();
            // Each node has a copy of every part, in the order of arrival, so the first halves alone may add up to a whole.
            records_in(&mut bytes).filter(|(header, _)| header[0] == [0; 8]).for_each(|(header, _)| header[2][0] ^= 2);
            let half = bytes.len() / 2;
            bytes[half..].iter_mut().for_each(|byte| *byte ^= 1);
            fs::write(path, bytes).unwrap();
        }
    }
    job.release_all();
    job.start_all();
    let run = job.succeeds();
    assert!(run.rounds.len() > 1 && run.job.phases.iter().any(|phase| phase.k == run.rounds[0].k));
}

/// The parts of a checkpoint have checksums of their own, but those are taken only as the parts are written.
#[test]
fn a_graph_that_was_damaged_before_it_was_saved_is_built_again() {
    is_built_again(interrupted(Spot::PUBLISH), |body| {
        // A part of the graph ends in two bytes beyond its words, and a list of kept unitigs in one.
        if body.len() % 8 == 2 && body.len() > 2 {
            // This is one base of the part's first unitig, beyond its first k-mer.
            body[8 + 40] ^= 1;
        }
    });
}

/// The last word of a part begins with a base of its last unitig.
#[test]
fn unitigs_that_were_damaged_before_they_were_saved_are_built_again() {
    let mut job = Setup::nodes(3).without_stream().start();
    job.run_until([2], Spot::AMID_PASSES);
    job.kill(job.all());
    is_built_again(job, |body| body[body.len() - 8] ^= 1);
}

/// Damages each saved part of a killed job in a way that its own checksum does not show.
fn is_built_again(mut job: Job, damage: fn(&mut [u8])) {
    for path in job.all().flat_map(|node| checkpoint_files(&job, node)) {
        let mut bytes = fs::read(&path).unwrap();
        for (header, body) in records_in(&mut bytes) {
            // The records that hold no part have the highest bit set.
            if i64::from_le_bytes(header[0]) >= 0 {
                damage(body);
                header[2] = xxh3_64(body).to_le_bytes();
                header[3] = xxh3_64(header[..3].as_flattened()).to_le_bytes();
            }
        }
        fs::write(path, bytes).unwrap();
    }
    job.release_all();
    job.start_all();
    assert!(job.succeeds().job.phases.iter().any(|phase| phase.phase == "count"));
}

#[test]
fn hosts_that_have_changed_their_ranks_draw_no_new_job_beside_acknowledged_reads() {
    let mut job = Setup { shares_state_dir: false, ..Setup::nodes(3) }.run();
    let stream = job.half_saved();
    job.kill(job.all());
    let rotate = |job: &Job| {
        for (from, to) in [(2, 3), (1, 2), (0, 1), (3, 0)] {
            fs::rename(job.path(&job.state_dir(from)), job.path(&job.state_dir(to))).unwrap();
        }
    };
    rotate(&job);
    job.start_all();
    job.fails_saying(&["/node-", "under another rank"]);

    (0..2).for_each(|_| rotate(&job));
    job.start_all();
    stream.finish();
    job.succeeds();
    assert!(job.all().all(|node| !job.path(&job.state_dir(node)).exists()));
}

#[test]
fn a_blank_node_that_starts_first_is_not_refused_for_the_folders_beside_its_own() {
    let mut job = Setup::nodes(3).run();
    let stream = job.half_saved();
    job.kill(job.all());
    job.wipe(0);
    job.start_node(0);
    eventually("it has looked at the folders", || job.disk(0).join("pid").exists().then_some(()));
    (1..3).for_each(|node| job.start_node(node));
    stream.finish();
    job.succeeds();
}
