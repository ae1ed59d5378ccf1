//! A team that reads in slices makes the batches that one reader makes, and gives up or refuses when it must.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use fastrand::Rng;
use flate2::{Compression, GzBuilder};
use parking_lot::Mutex;
use tempfile::NamedTempFile;
use thresh_exchange::{Interrupted, Result, Team};
use thresh_reads::{Batch, InputError, Lane};
use thresh_slices::{AccessPoints, Node, Outcome, Task};

type Batches = BTreeMap<(usize, u64), Batch>;

/// FASTQ or FASTA with reads of unequal lengths, some empty or all N. Reads get longer or shorter along the file, so
/// that mates lie at quite different fractions of their files.
fn text(random: &mut Rng, names: impl Iterator<Item = String>) -> Vec<u8> {
    let (is_fastq, mut longest, mut text) = (random.u8(..4) > 0, random.usize(20..200), Vec::new());
    for name in names {
        longest = if random.u8(..) == 0 { random.usize(20..200) } else { longest };
        let alphabet: &[u8] = [&b"ACGT"[..], b"ACGT", b"ACGT", b"ACGTacgtN", b"N"][random.usize(..5)];
        let length = [0, longest, longest, random.usize(..longest)][random.usize(..4)];
        let mut pick = |alphabet: &[u8]| {
            (0..length).map(|_| char::from(alphabet[random.usize(..alphabet.len())])).collect::<String>()
        };
        let (letters, qualities) = (pick(alphabet), pick(b"@+FFFF"));
        let record =
            if is_fastq { format!("@{name} x\n{letters}\n+\n{qualities}\n") } else { format!(">{name}\n{letters}\n") };
        text.extend(record.bytes());
    }
    text
}

/// One member or many, with a new block at least every few kilobytes of text.
fn gzip(random: &mut Rng, mut text: &[u8]) -> Vec<u8> {
    let (member_bytes, block_bytes) = ([usize::MAX, 50_000, 3000][random.usize(..3)], random.usize(1000..9000));
    let mut file = Vec::new();
    while file.is_empty() || !text.is_empty() {
        let member = text.split_off(..random.usize(..member_bytes).min(text.len())).unwrap();
        let mut encoder = GzBuilder::new().extra(*b"BC").write(&mut file, Compression::new(random.u32(2..10)));
        member.chunks(block_bytes).for_each(|block| encoder.write_all(block).and_then(|()| encoder.flush()).unwrap());
        encoder.finish().unwrap();
    }
    file
}

/// Streams of bzip2 or xz, or frames of zstd, of which there are at least two.
fn frames(random: &mut Rng, text: &[u8]) -> Vec<u8> {
    let codec = random.u8(..3);
    let compress = |piece: &[u8]| match codec {
        0 => {
            let mut encoder = bzip2::write::BzEncoder::new(Vec::new(), bzip2::Compression::fast());
            encoder.write_all(piece).and_then(|()| encoder.finish())
        }
        1 => liblzma::encode_all(piece, 0),
        _ => zstd::encode_all(piece, 1),
    };
    text.chunks(text.len() / random.usize(3..40)).flat_map(|piece| compress(piece).unwrap()).collect()
}

fn draw_texts(random: &mut Rng, records: usize) -> Lane<Vec<u8>> {
    let names = |mate| (0..records).map(move |number| format!("r{number}/{mate}"));
    match random.u8(..4) {
        0 => Lane::Single(text(random, names(1))),
        1 => Lane::Interleaved(text(random, names(1).zip(names(2)).flat_map(<[_; 2]>::from))),
        _ => Lane::Paired(text(random, names(1)), text(random, names(2))),
    }
}

/// Lanes in files, and a team to read them.
struct Job {
    files: Vec<Lane<NamedTempFile>>,
    batch_bytes: u64,
    nodes: usize,
    threads: usize,
    readers: Vec<Vec<usize>>,
    /// A rank whose disk is unfit.
    supplier: Option<usize>,
    access_points: Vec<Mutex<AccessPoints>>,
}

/// What one node of a team does with the batches, and when it dies.
struct Recorder<'a> {
    held: &'a Batches,
    saved: Mutex<Batches>,
    slices: &'a AtomicU64,
    own_progress: &'a AtomicU64,
    dies_after_slices: u64,
    supplier: Option<usize>,
}

impl Node for Recorder<'_> {
    fn is_missing(&self, lane: usize, ordinal: u64) -> bool {
        !self.held.contains_key(&(lane, ordinal))
    }

    fn should_save(&self, rank: usize) -> bool {
        self.supplier != Some(rank)
    }

    fn ensure_unmodified(&self, _: usize) -> Result<()> {
        if self.slices.fetch_add(1, Relaxed) < self.dies_after_slices { Ok(()) } else { Err(Interrupted::Dissolved) }
    }

    fn note_progress(&self) {
        self.own_progress.fetch_add(1, Relaxed);
    }

    fn ensure_same(&self, lane: usize, ordinal: u64, batch: &Batch) -> Result<()> {
        if self.held[&(lane, ordinal)] == *batch { Ok(()) } else { Err(Interrupted::Dissolved) }
    }

    fn save(&self, lane: usize, ordinal: u64, batch: Batch) -> Result<()> {
        assert!(self.is_missing(lane, ordinal) && self.saved.lock().insert((lane, ordinal), batch).is_none());
        Ok(())
    }
}

struct Run {
    /// It is `None` if the team was interrupted.
    outcomes: Option<Vec<Outcome>>,
    saved_by_rank: Vec<Batches>,
    progress_by_rank: Vec<u64>,
    slices: u64,
}

impl Job {
    fn new(random: &mut Rng, contents: Vec<Lane<Vec<u8>>>) -> Self {
        let write = |content: Vec<u8>| {
            let mut file = NamedTempFile::new().unwrap();
            file.write_all(&content).unwrap();
            file
        };
        let (nodes, threads, batch_bytes) = (random.usize(1..10), random.usize(1..4), random.u64(300..4000));
        let readers = |_| match random.u8(..4) {
            0 => vec![random.usize(..nodes)],
            1 => (random.usize(..nodes)..nodes).step_by(2).collect(),
            _ => (0..nodes).collect(),
        };
        let readers = (0..contents.len()).map(readers).collect();
        let files = contents.into_iter().map(|lane| lane.map(write)).collect();
        Self {
            files,
            batch_bytes,
            nodes,
            threads,
            readers,
            supplier: None,
            access_points: (0..nodes).map(|_| Mutex::default()).collect(),
        }
    }

    fn by_one_reader(&self) -> Result<Batches, InputError> {
        let batches = Mutex::default();
        self.read_alone(&batches).map(|()| batches.into_inner())
    }

    fn read_alone(&self, batches: &Mutex<Batches>) -> Result<(), InputError> {
        for (lane, files) in self.files.iter().enumerate() {
            files.for_each_batch(
                self.batch_bytes,
                1,
                || true,
                |ordinal, batch| {
                    batches.lock().insert((lane, ordinal), batch);
                    Ok::<_, InputError>(())
                },
            )?;
        }
        Ok(())
    }

    fn run(&self, held: &Batches, dies_after_slices: u64) -> Run {
        let task = |(lane, files): (usize, &'_ Lane<NamedTempFile>)| {
            let missing = |&ordinal: &u64| !held.contains_key(&(lane, ordinal));
            let last = held.range((lane, 0)..(lane + 1, 0)).find(|(_, batch)| batch.is_last());
            let end =
                last.map_or(u64::MAX, |(&(_, last), _)| (0..last).rfind(missing).map_or(0, |ordinal| ordinal + 1));
            (
                files.as_ref().map(|file| file.path().to_str().unwrap().to_owned()),
                (0..end).find(missing).unwrap_or(0)..end,
            )
        };
        let lanes: Vec<_> = self.files.iter().enumerate().map(task).collect();
        let tasks: Vec<_> = (0..lanes.len())
            .map(|lane| Task {
                id: lane as u64,
                files: lanes[lane].0.as_ref().map(String::as_str),
                batch_bytes: self.batch_bytes,
                readers: self.readers[lane].clone(),
                missing: lanes[lane].1.clone(),
            })
            .collect();
        let (slices, interrupters) = (AtomicU64::new(0), Mutex::new(Vec::new()));
        let progress = Vec::from_iter((0..self.nodes).map(|_| AtomicU64::new(0)));
        let results = Team::run_in_memory(self.nodes, self.threads, |team| {
            interrupters.lock().push(team.interrupter());
            team.all_gather(()).ok();
            let (supplier, own_progress, saved) = (self.supplier, &progress[team.rank()], Mutex::default());
            let node = Recorder { supplier, held, saved, slices: &slices, own_progress, dies_after_slices };
            let outcomes =
                thresh_slices::read(team, &tasks, 1 << 30, &mut self.access_points[team.rank()].lock(), &node);
            if outcomes.is_err() {
                interrupters.lock().iter().for_each(|other| other.interrupt(Interrupted::Dissolved));
            }
            (outcomes.ok(), node.saved.into_inner())
        });
        let (mut outcomes, saved_by_rank): (Vec<_>, _) = results.into_iter().unzip();
        assert!(
            outcomes
                .iter()
                .flatten()
                .all(|own| outcomes[0].as_ref().is_none_or(|first| format!("{own:?}") == format!("{first:?}")))
        );
        let progress_by_rank = progress.into_iter().map(AtomicU64::into_inner).collect();
        Run { outcomes: outcomes.swap_remove(0), saved_by_rank, progress_by_rank, slices: slices.into_inner() }
    }
}

impl Run {
    fn saved(&self) -> Batches {
        let all: Batches = self.saved_by_rank.iter().flatten().map(|(&id, batch)| (id, batch.clone())).collect();
        assert_eq!(all.len(), self.saved_by_rank.iter().map(Batches::len).sum::<usize>(), "a batch is saved twice");
        all
    }

    fn is_success(&self) -> bool {
        self.outcomes.as_ref().is_some_and(|all| all.iter().all(|outcome| matches!(outcome, Outcome::Saved)))
    }
}

fn draw_job(random: &mut Rng, lanes: usize, records: std::ops::Range<usize>) -> Job {
    let mut lane = |_| {
        let records = random.usize(records.clone());
        draw_texts(random, records).map(|text| if random.u8(..3) > 0 { gzip(random, &text) } else { text })
    };
    let contents = (0..lanes).map(&mut lane).collect();
    Job::new(random, contents)
}

#[test]
fn the_batches_are_those_of_one_reader_and_are_saved_evenly() {
    for seed in 0..150 {
        let random = &mut Rng::with_seed(seed);
        let job = draw_job(random, 1 + seed as usize % 4, 0..[3, 100, 2000][seed as usize % 3]);
        let (run, expected) = (job.run(&Batches::new(), u64::MAX), job.by_one_reader().unwrap());
        assert!(run.is_success() && run.saved() == expected, "seed {seed}: {:?}", run.outcomes);
        let reads = |batches: &Batches| batches.values().map(Batch::read_count).sum::<u64>();
        let most = reads(&expected) / job.nodes as u64 + expected.values().map(Batch::read_count).max().unwrap();
        assert!(run.saved_by_rank.iter().all(|saved| reads(saved) <= most), "seed {seed}");
    }
}

#[test]
fn gzip_that_one_node_sees_is_parsed_by_all_but_a_supplier_also_after_a_fault() {
    for seed in 0..20 {
        let random = &mut Rng::with_seed(seed);
        let contents = draw_texts(random, 4000).map(|text| gzip(random, &text));
        let mut job = Job::new(random, vec![contents]);
        (job.nodes, job.readers, job.supplier) = (5, vec![vec![random.usize(..4)]], Some(4));
        job.access_points.resize_with(job.nodes, Mutex::default);
        let (whole, expected) = (job.run(&Batches::new(), u64::MAX), job.by_one_reader().unwrap());
        assert!(whole.is_success() && whole.saved() == expected, "seed {seed}: {:?}", whole.outcomes);
        let has_parsed = Vec::from_iter(whole.progress_by_rank.iter().map(|&slices| slices > 0));
        // With one thread a node, each of the two files would have two threads, and fewer than three do not share one.
        if job.threads > 1 {
            assert_eq!(has_parsed, [true, true, true, true, false], "seed {seed}");
        }

        job.access_points.fill_with(Mutex::default);
        let mut held = job.run(&Batches::new(), random.u64(..whole.slices)).saved();
        let rest = job.run(&held, u64::MAX);
        held.extend(rest.saved());
        assert!(rest.is_success() && held == expected, "seed {seed}: {:?}", rest.outcomes);
    }
}

#[test]
fn files_of_frames_give_the_same_batches_beside_any_mates_and_after_a_fault() {
    for seed in 0..24 {
        let random = &mut Rng::with_seed(seed);
        let mut is_first = true;
        let contents = draw_texts(random, 1500).map(|text| match random.u8(..4) {
            _ if std::mem::take(&mut is_first) => frames(random, &text),
            0 => gzip(random, &text),
            1 => text,
            _ => frames(random, &text),
        });
        let job = Job::new(random, vec![contents]);
        let (whole, expected) = (job.run(&Batches::new(), u64::MAX), job.by_one_reader().unwrap());
        assert!(whole.is_success() && whole.saved() == expected, "seed {seed}: {:?}", whole.outcomes);
        let mut held = job.run(&Batches::new(), random.u64(..whole.slices)).saved();
        let rest = job.run(&held, u64::MAX);
        held.extend(rest.saved());
        assert!(rest.is_success() && held == expected, "seed {seed}: {:?}", rest.outcomes);
    }
}

#[test]
fn after_a_fault_little_more_than_the_unsaved_slices_is_read_again() {
    let (mut undisturbed, mut disturbed) = (0, 0);
    for seed in 0..30 {
        let random = &mut Rng::with_seed(seed);
        let mut job = draw_job(random, 1 + seed as usize % 2, 4000..6000);
        (job.nodes, job.threads, job.batch_bytes) = (job.nodes.max(2), 2, 1500);
        job.access_points.resize_with(job.nodes, Mutex::default);
        let slices = job.run(&Batches::new(), u64::MAX).slices;
        job.access_points.fill_with(Mutex::default);

        let first = job.run(&Batches::new(), random.u64(slices / 2..slices));
        assert!(first.outcomes.is_none());
        // One node loses its memory, and the last batch that it made was not yet copied.
        let (mut held, lost) = (first.saved(), random.usize(..job.nodes));
        *job.access_points[lost].lock() = AccessPoints::default();
        first.saved_by_rank[lost].keys().next_back().and_then(|id| held.remove(id));
        let second = job.run(&held, u64::MAX);
        held.extend(second.saved());
        assert!(second.is_success() && held == job.by_one_reader().unwrap(), "seed {seed}");
        (undisturbed, disturbed) = (undisturbed + slices, disturbed + first.slices + second.slices);
    }
    // Starting again from the beginning would read 1.75 times as much.
    assert!(disturbed < undisturbed * 5 / 4, "{disturbed} slices instead of {undisturbed}");
}

#[test]
fn any_batches_can_be_made_again_with_or_without_access_points() {
    for seed in 0..40 {
        let random = &mut Rng::with_seed(seed);
        let job = draw_job(random, 2, 500..1500);
        let expected = job.by_one_reader().unwrap();
        for _ in 0..3 {
            let mut held = expected.clone();
            held.retain(|_, _| random.u8(..30) > 0);
            let run = job.run(&held, u64::MAX);
            held.extend(run.saved());
            assert!(run.is_success() && held == expected, "seed {seed}");
        }
    }
}

#[test]
fn gzip_never_gets_its_last_batch_while_another_that_is_held_differs_from_the_file() {
    for seed in 0..40 {
        let random = &mut Rng::with_seed(seed);
        let contents = draw_texts(random, 600).map(|text| gzip(random, &text));
        let job = Job::new(random, vec![contents]);
        let mut held = job.by_one_reader().unwrap();
        let ((_, count), _) = held.pop_last().unwrap();
        let wrong = [count - 1, random.u64(1..count)][seed as usize % 2];
        held.insert((0, wrong), held[&(0, 0)].clone());
        // The second team has the access points of the first.
        for _ in 0..2 {
            let run = job.run(&held, u64::MAX);
            assert!(!run.is_success() && run.saved().is_empty(), "seed {seed}");
        }
    }
}

#[test]
fn damaged_lanes_never_become_complete_and_sound_ones_are_never_refused() {
    let mut verdicts = BTreeMap::<_, u32>::new();
    for seed in 0..600 {
        let random = &mut Rng::with_seed(seed);
        let (stage, mut is_victim) = (random.u8(..3), random.bool());
        let damage = |random: &mut Rng, bytes: &mut Vec<u8>| {
            let at = if random.u8(..4) == 0 { bytes.len() - random.usize(1..9) } else { random.usize(50..bytes.len()) };
            match random.u8(..4) {
                0 => bytes.truncate(at),
                1 => drop(bytes.drain(at..bytes.len().min(at + random.usize(..400)))),
                _ => bytes[at] ^= 1 << random.u8(..8),
            }
        };
        let texts = draw_texts(random, 400);
        is_victim |= texts.second().is_none();
        let contents = texts.map(|mut bytes| {
            is_victim = !is_victim;
            if !is_victim && stage < 2 {
                damage(random, &mut bytes);
            }
            bytes = if stage > 0 { gzip(random, &bytes) } else { bytes };
            if !is_victim && stage == 2 {
                damage(random, &mut bytes);
            }
            bytes
        });
        let job = Job::new(random, vec![contents]);
        let (run, expected) = (job.run(&Batches::new(), u64::MAX), job.by_one_reader());
        // A file that is damaged at its very start cannot even be opened.
        let Some(outcome) = run.outcomes.as_ref().map(|outcomes| &outcomes[0]) else { continue };
        let saved = run.saved();
        match (outcome, &expected) {
            (Outcome::Saved, Ok(expected)) => assert!(saved == *expected, "seed {seed}"),
            (Outcome::NeedsOneReader { .. }, Ok(expected)) => {
                assert!(saved.iter().all(|(id, batch)| expected[id] == *batch), "seed {seed}");
            }
            (Outcome::NeedsOneReader { .. } | Outcome::Refused(_), Err(_)) => {
                let last = saved.iter().find(|(_, batch)| batch.is_last());
                assert!(last.is_none_or(|(&(_, last), _)| saved.len() as u64 <= last), "seed {seed}");
            }
            _ => panic!("seed {seed}: {outcome:?}, but one reader gives {:?}", expected.map(|all| all.len())),
        }
        *verdicts.entry(format!("{outcome:?}").split(['(', ' ']).next().unwrap().to_owned()).or_default() += 1;
    }
    assert!(verdicts.len() == 3 && verdicts.values().all(|&count| count > 30), "{verdicts:?}");
}

/// Slices are shorter than the tail that they pass on, or about as long, or long enough for markers.
#[test]
fn compressed_long_reads_are_shared_and_lent_also_after_a_fault() {
    for seed in 0..18 {
        let random = &mut Rng::with_seed(seed);
        let (batch_bytes, records) = [(3000, 20), (20_000, 40), (150_000, 150)][seed as usize % 3];
        let mut record = |number| {
            let length = if number % 9 == 8 { 65_000 } else { random.usize(2000..30_000) };
            let [letters, scores] = [&b"ACGT"[..], b"@+~~~~~~"]
                .map(|it| String::from_iter((0..length).map(|_| char::from(it[random.usize(..it.len())]))));
            format!("@movie/{number}/ccs\n{letters}\n+\n{scores}\n").into_bytes()
        };
        let text = Vec::from_iter((0..records).flat_map(&mut record));
        let file = if seed % 6 == 4 { frames(random, &text) } else { gzip(random, &text) };
        let mut job = Job::new(random, vec![Lane::Single(file)]);
        (job.nodes, job.threads, job.batch_bytes) = (3, 3, batch_bytes);
        job.readers = vec![if seed % 2 == 0 { vec![0, 1, 2] } else { vec![1] }];
        job.access_points.resize_with(job.nodes, Mutex::default);
        let (whole, expected) = (job.run(&Batches::new(), u64::MAX), job.by_one_reader().unwrap());
        assert!(whole.is_success() && whole.saved() == expected, "seed {seed}: {:?}", whole.outcomes);
        assert!(whole.slices > 3, "seed {seed}");

        job.access_points.fill_with(Mutex::default);
        let mut held = job.run(&Batches::new(), random.u64(..whole.slices)).saved();
        let rest = job.run(&held, u64::MAX);
        held.extend(rest.saved());
        assert!(rest.is_success() && held == expected, "seed {seed}: {:?}", rest.outcomes);
    }
}

#[test]
fn records_that_are_longer_than_the_overlap_of_gzip_slices_go_to_one_reader() {
    // A file that begins with short reads has the shorter overlap.
    for (short_reads, length) in [(0, 200_000), (2000, 50_000)] {
        let random = &mut Rng::with_seed(1);
        let mut record = |length| {
            [b">read\n".to_vec(), (0..length).map(|_| b"ACGT"[random.usize(..4)]).collect(), b"\n".to_vec()].concat()
        };
        let text = Vec::from_iter([vec![20; short_reads], vec![length; 4]].concat().into_iter().flat_map(&mut record));
        let contents = vec![Lane::Single(gzip(random, &text)), Lane::Single(text)];
        let outcomes = Job::new(random, contents).run(&Batches::new(), u64::MAX).outcomes.unwrap();
        let is_expected = matches!(outcomes[..], [Outcome::NeedsOneReader { is_unexpected: true }, Outcome::Saved]);
        assert!(is_expected, "{length}: {outcomes:?}");
    }
}

#[test]
fn mates_that_go_out_of_step_late_are_refused_without_reading_again() {
    let records = |last: &str| [">\nA\n".repeat(4_100_000).into_bytes(), last.into()].concat();
    for (second, complaint) in [(">b\nA\n", "record 4100001 has different names"), ("", "ends after 4100000 records")] {
        let mut job = Job::new(&mut Rng::with_seed(1), vec![Lane::Paired(records(">a\nA\n"), records(second))]);
        job.batch_bytes = 1 << 20;
        let outcomes = job.run(&Batches::new(), u64::MAX).outcomes.unwrap();
        assert!(
            matches!(&outcomes[0], Outcome::Refused(error) if error.to_string().contains(complaint)),
            "{outcomes:?}"
        );
    }
}

#[test]
fn no_batch_is_saved_from_the_first_orphan_on() {
    for seed in 0..200 {
        let random = &mut Rng::with_seed(seed);
        let mut names = Vec::from_iter((0..600).flat_map(|number| [1, 2].map(|mate| format!("r{number}/{mate}"))));
        // Two orphans bring the later pairs back to even places.
        let first = [0, 1198, random.usize(..1198)][random.usize(..3)];
        names.remove(first);
        if random.bool() && first + 9 < names.len() {
            names.remove(first + 7);
        }
        let text = text(random, names.into_iter());
        let content = if random.bool() { gzip(random, &text) } else { text };
        let job = Job::new(random, vec![Lane::Interleaved(content)]);
        let (run, expected) = (job.run(&Batches::new(), u64::MAX), Mutex::default());
        let is_cut = job.read_alone(&expected).err().map(|error| error.to_string().contains("cut short"));
        assert_eq!(is_cut, (first == 1198).then_some(true), "seed {seed}");
        assert!(run.saved().iter().all(|(id, batch)| expected.lock()[id] == *batch), "seed {seed}");
        let outcomes = run.outcomes.unwrap();
        assert!(
            matches!(outcomes[..], [Outcome::NeedsOneReader { is_unexpected: false }]),
            "seed {seed}: {outcomes:?}"
        );
    }
}

#[test]
fn a_team_makes_the_batches_of_bam_and_cram_that_one_reader_makes_also_after_a_fault() {
    for seed in 0..30 {
        let random = &mut Rng::with_seed(seed);
        let mut record = |read: usize| {
            let letters = String::from_iter((0..random.usize(1..100)).map(|_| ['A', 'C', 'G', 'T'][random.usize(..4)]));
            format!("r{}\t{}\t*\t0\t0\t*\t*\t0\t0\t{letters}\t*\n", read / 2, [77, 141][read % 2])
        };
        let mut records = Vec::from_iter((0..4001).map(&mut record));
        records.chunks_mut([2, 50, 5000][seed as usize % 3]).for_each(|near| random.shuffle(near));
        let sam = NamedTempFile::new().unwrap();
        std::fs::write(&sam, format!("@HD\tVN:1.6\n{}", records.concat())).unwrap();
        let format = ["bam", "cram,seqs_per_slice=100"][seed as usize % 2];
        let converted = std::process::Command::new("samtools").args(["view", "-O", format]).arg(sam.path()).output();
        let contents = vec![draw_texts(random, 300), Lane::Single(converted.expect("this test needs samtools").stdout)];
        let job = Job { batch_bytes: 30_000, ..Job::new(random, contents) };
        let (run, expected) = (job.run(&Batches::new(), u64::MAX), job.by_one_reader().unwrap());
        assert!(run.is_success() && run.saved() == expected, "seed {seed}: {:?}", run.outcomes);
        let of_alignments = expected.range((1, 0)..).map(|(_, batch)| batch.summary());
        assert_eq!(of_alignments.fold((0, 0), |sums, it| (sums.0 + it.reads, sums.1 + it.pairs)), (4001, 2000));

        let mut held = job.run(&Batches::new(), random.u64(..run.slices)).saved();
        for _ in 0..2 {
            held.retain(|_, _| random.u8(..5) > 0);
            let run = job.run(&held, u64::MAX);
            held.extend(run.saved());
            assert!(run.is_success() && held == expected, "seed {seed}");
        }
    }
}

/// Its leftovers are too many for the memory of one member, but not for that of the others together.
#[test]
fn a_reader_of_bam_needs_no_disk_of_its_own() {
    let record = |read: usize| {
        format!("r{}\t{}\t*\t0\t0\t*\t*\t0\t0\t{}\t*\n", read % 25_000, [77, 141][read / 25_000], "ACGTC".repeat(20))
    };
    let sam = NamedTempFile::new().unwrap();
    std::fs::write(&sam, format!("@HD\tVN:1.6\n{}", String::from_iter((0..50_000_usize).map(record)))).unwrap();
    let converted = std::process::Command::new("samtools").args(["view", "-b"]).arg(sam.path()).output().unwrap();
    let job = Job::new(&mut Rng::with_seed(1), vec![Lane::Single(converted.stdout)]);
    let job = Job { batch_bytes: 200_000, nodes: 4, readers: vec![vec![1]], supplier: Some(1), ..job };
    let job = Job { access_points: (0..4).map(|_| Mutex::default()).collect(), ..job };
    let expected = job.by_one_reader().unwrap();
    thresh_reads::set_scratch(sam.path(), 1 << 30);
    let run = job.run(&Batches::new(), u64::MAX);
    assert!(run.is_success() && run.saved() == expected, "{:?}", run.outcomes);
}

/// Slices must be long for markers to take the place of their second pass. Among several nodes their lengths follow the clock, so the
/// odd names may all miss the markers, and are then read rightly. The slices of a lone node are always the same.
#[test]
fn long_slices_give_the_same_batches_and_a_name_that_is_taken_for_a_marker_is_left_to_one_reader() {
    const RECORDS: usize = 40_000;
    for (seed, member_bytes, odd_record) in [(1, usize::MAX, None), (2, 1_900_000, None), (3, usize::MAX, Some(9000))] {
        let random = &mut Rng::with_seed(seed);
        let file = |mate: usize| {
            let (mut text, mut file) = (Vec::new(), Vec::new());
            for number in 0..RECORDS {
                let [letters, scores] = [b'A'..b'H', b'#'..b'K']
                    .map(|bytes| String::from_iter((0..100).map(|_| char::from(random.u8(bytes.clone())))));
                // Some of these lie beyond the place at which their slice has got its markers.
                let is_odd = odd_record.is_some_and(|first| number >= first && number % 2500 == 0);
                text.extend(b"@machine:run:".iter().chain(is_odd.then_some(&0xff)));
                text.extend(format!("{number}/{mate}\n{letters}\n+\n{scores}\n").bytes());
            }
            for member in text.chunks(member_bytes) {
                let mut encoder = GzBuilder::new().write(&mut file, Compression::new(2));
                encoder.write_all(member).and_then(|()| encoder.try_finish()).unwrap();
            }
            file
        };
        let contents = Lane::Paired(1, 2).map(file);
        let mut job = Job::new(random, vec![contents]);
        job.batch_bytes = 1_000_000;
        let expected = job.by_one_reader().unwrap();
        for (nodes, threads) in [(3, 2), (1, 6)] {
            (job.nodes, job.threads, job.readers) = (nodes, threads, vec![Vec::from_iter(0..nodes)]);
            job.access_points = (0..nodes).map(|_| Mutex::default()).collect();
            let run = job.run(&Batches::new(), u64::MAX);
            let (outcomes, saved) = (run.outcomes.as_deref(), run.saved());
            if odd_record.is_none() || (nodes > 1 && run.is_success()) {
                assert!(run.is_success() && saved == expected, "seed {seed}, {nodes} nodes: {outcomes:?}");
            } else {
                assert!(matches!(outcomes, Some([Outcome::NeedsOneReader { .. }])), "{nodes} nodes: {outcomes:?}");
                assert!(saved.iter().all(|(id, batch)| *batch == expected[id] && !batch.is_last()));
            }
        }
    }
}
