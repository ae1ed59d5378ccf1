//! Lanes of pairs give the batches of the definition, and mates that do not belong together are refused.

use std::fs::File;
use std::io::Write;

use fastrand::Rng;
use thresh_reads::{Batch, Cause, FileStart, InputError, Lane, MateError};

use crate::texts::*;

/// A lane of awkward but well-formed texts, with the batches that it has by definition.
pub fn sample_lane(random: &mut Rng, records: usize, batch_bytes: u64) -> (Lane<Vec<u8>>, Vec<Batch>) {
    let kind = random.u8(..4);
    let first = Sample::with_names(random, records * if kind == 1 { 2 } else { 1 }, true, |number| match kind {
        1 => format!("r{}/{}", number / 2, number % 2 + 1),
        _ => format!("r{number}/1"),
    });
    if kind == 0 {
        return (Lane::Single(first.text.clone()), first.batches(batch_bytes));
    }
    let second = Sample::with_names(random, records, true, |number| format!("r{number}/2"));
    let pairs: Vec<_> = match kind {
        1 => first.records.chunks(2).map(|pair| (&pair[0], &pair[1])).collect(),
        _ => first.records.iter().zip(&second.records).collect(),
    };
    let batch_bytes = if kind == 1 { batch_bytes } else { batch_bytes.div_ceil(2) };
    let count = (first.text.len() as u64).div_ceil(batch_bytes).max(1);
    let batch = |ordinal| {
        let within = pairs.iter().filter(|(first, _)| first.offset / batch_bytes == ordinal);
        packed(within.flat_map(|&(first, second)| [first, second])).finish_pairs(ordinal + 1 == count)
    };
    let batches = (0..count).map(batch).collect();
    (if kind == 1 { Lane::Interleaved(first.text) } else { Lane::Paired(first.text, second.text) }, batches)
}

pub fn from_lane(contents: &Lane<Vec<u8>>, batch_bytes: u64, threads: usize) -> Outcome {
    let files = contents.as_ref().map(|content| file(content));
    gather(|deliver| files.for_each_batch(batch_bytes, threads, || true, deliver))
}

pub fn fastq(names: impl IntoIterator<Item = usize>) -> Vec<u8> {
    names.into_iter().flat_map(|name| format!("@r{name} x\nACGT\n+\nFFFF\n").into_bytes()).collect()
}

#[test]
fn a_lane_gives_the_defined_batches_however_it_is_compressed() {
    for seed in 0..400 {
        let random = &mut Rng::with_seed(seed);
        let batch_bytes = [random.u64(5..20), random.u64(100..900), 1 << 20][random.usize(..3)];
        let (texts, expected) = sample_lane(random, seed as usize % 40, batch_bytes);
        let contents = texts.map(|text| [gzip(&text), zstd(&text), text][random.usize(..3)].clone());
        assert_eq!(from_lane(&contents, batch_bytes, random.usize(1..5)).unwrap(), expected, "seed {seed}");
    }
}

#[test]
fn the_first_record_without_its_mate_is_named() {
    let names = |first: &str, second: &str| Some([first, second].map(|name| format!("{name:?}")));
    let twice = |names: std::ops::Range<usize>| fastq(names.flat_map(|name| [name, name]));
    let cases = [
        (
            Lane::Paired(fastq(0..50), fastq((0..20).chain(21..50))),
            MateError::OutOfStep { record: 21, names: names("r20", "r21") },
        ),
        (Lane::Paired(fastq(0..50), fastq(0..49)), MateError::Unequal { records: 49, is_first_shorter: false }),
        (Lane::Paired(fastq(0..49), fastq(0..50)), MateError::Unequal { records: 49, is_first_shorter: true }),
        (Lane::Paired(Vec::new(), fastq(0..50)), MateError::Unequal { records: 0, is_first_shorter: true }),
        (Lane::Interleaved(fastq(0..50)), MateError::NotInterleaved { record: 1, names: names("r0", "r1") }),
        (
            Lane::Interleaved([twice(0..20), fastq((20..30).flat_map(|name| [name + 1, name]))].concat()),
            MateError::NotInterleaved { record: 41, names: names("r21", "r20") },
        ),
        // Each fragment has an index read too.
        (
            Lane::Interleaved(fastq((0..20).flat_map(|name| [name; 3]))),
            MateError::NotInterleaved { record: 3, names: names("r0", "r1") },
        ),
    ];
    for (lane, expected) in cases {
        for (batch_bytes, threads) in [(7, 1), (50, 3), (333, 2), (1 << 20, 1)] {
            let error = from_lane(&lane, batch_bytes, threads).unwrap_err();
            assert!(error.is_bad_content() && error.to_string().contains("--single"), "{error}");
            assert!(matches!(&error.cause, Cause::Mates(found) if *found == expected), "{error}");
        }
    }
}

#[test]
fn one_program_may_write_both_pipes_in_turn() {
    let folder = tempfile::tempdir().unwrap();
    let pipes = Lane::Paired(folder.path().join("1"), folder.path().join("2"));
    assert!(std::process::Command::new("mkfifo").args(pipes.files()).status().unwrap().success());
    let batches = std::thread::scope(|scope| {
        scope.spawn(|| {
            // It opens the second pipe first, and each pipe gets far more than it can hold within one batch.
            let mut ends = [pipes.second().unwrap(), pipes.first()].map(|path| File::create(path).unwrap());
            (0..500).for_each(|step| {
                ends.iter_mut().for_each(|end| end.write_all(&fastq(step * 100..step * 100 + 100)).unwrap())
            });
        });
        gather(|deliver| pipes.for_each_batch::<InputError>(1 << 19, 1, || true, deliver)).unwrap()
    });
    assert_eq!(batches.iter().map(|batch| batch.summary().pairs).sum::<u64>(), 50_000);
}

#[test]
fn files_hold_mates_if_they_share_a_name_even_out_of_step() {
    let start = |content: &[u8]| FileStart::of(file(content).path(), FileStart::READS).unwrap();
    let share = |first: Vec<u8>, second: Vec<u8>| start(&first).shares_names(&start(&gzip(&second)));
    assert!(share(fastq(0..10), fastq(0..10)) && share(fastq(0..10), fastq(9..20)));
    assert!(!share(fastq(0..10), fastq(10..20)));
    assert!(start(b"").is_empty() && start(&gzip(b"")).is_empty() && start(&fastq(0..10)).lengths == [4, 4]);
}

#[test]
fn orphans_between_interleaved_pairs_are_single_reads_wherever_the_batches_end() {
    for seed in 0..300 {
        let random = &mut Rng::with_seed(seed);
        let mut names = vec![0, 0];
        (1..seed as usize % 9).for_each(|name| names.extend([name].repeat(random.usize(1..=2))));
        let turn = if random.bool() && names.len() > 2 { 2 } else { 0 };
        names.rotate_left(turn);
        let sample = Sample::with_names(random, names.len(), true, |number| format!("r{}", names[number]));
        let is_orphan = |number: usize| names.iter().filter(|&&name| name == names[number]).count() == 1;
        let batch_bytes = [random.u64(5..20), random.u64(100..900), 1 << 20][random.usize(..3)];
        let outcome = from_lane(&Lane::Interleaved(sample.text), batch_bytes, random.usize(1..5));
        if (0..names.len()).position(is_orphan) == Some(names.len() - 1) {
            assert!(outcome.unwrap_err().to_string().contains("cut short"), "seed {seed}");
            continue;
        }
        let batches = outcome.unwrap();
        for is_paired in [true, false] {
            let mut found = thresh_reads::BatchBuilder::default();
            let of_kind = batches.iter().filter(|batch| batch.is_paired() == is_paired);
            of_kind.flat_map(Batch::packed_reads).for_each(|read| found.push_read(read));
            let records = sample.records.iter().enumerate().filter(|&(number, _)| is_orphan(number) != is_paired);
            assert_eq!(found.finish(true), packed(records.map(|it| it.1)).finish(true), "seed {seed}");
        }
    }
}

#[test]
fn an_interleaved_text_may_begin_with_all_its_orphans() {
    let text = [fastq(0..110_000), fastq((110_000..130_000).flat_map(|name| [name; 2]))].concat();
    let batches = from_lane(&Lane::Interleaved(text), 1 << 20, 2).unwrap();
    assert_eq!(batches.iter().map(|batch| batch.summary().pairs).sum::<u64>(), 20_000);
}

#[test]
fn the_advice_for_seqkit_fits_the_names() {
    for (first, second, needs_option) in [(">a/1\nA\n", ">b/2\nA\n", true), (">a\nA\n", ">b\nA\n", false)] {
        let complaint = from_lane(&Lane::Paired(first.into(), second.into()), 100, 1).unwrap_err().to_string();
        assert_eq!(complaint.contains("--id-regexp"), needs_option, "{complaint}");
    }
}
