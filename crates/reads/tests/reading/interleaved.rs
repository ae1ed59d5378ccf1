//! Interleaved reads are paired, or refused, alike as text and as BAM or CRAM without the flags of mates.

use fastrand::Rng;
use thresh_reads::{InputError, Lane, Reading, Stream};

use crate::alignments::Run;
use crate::texts::*;

/// The letters of each pair or single read, sorted, or the refusal.
type Fragments = Result<Vec<Vec<Vec<u8>>>, String>;

/// Reads records of these names and lengths as FASTQ, BAM and CRAM, each in small and in large batches.
fn read_each_way(records: impl Iterator<Item = (String, usize)>) -> Vec<Fragments> {
    let (run, random) = (Run::new(0, 0, 1), &mut Rng::with_seed(1));
    let record = |(name, length)| {
        format!("@{name}\n{}\n+\n{}\n", pick(random, b"ACGT", length).escape_ascii(), "F".repeat(length))
    };
    std::fs::write(run.path("reads.fq"), String::from_iter(records.map(record))).unwrap();
    run.samtools("import -0 reads.fq -o reads.bam");
    run.samtools("import -0 reads.fq -O cram,seqs_per_slice=77 -o reads.cram");
    let read = |file, batch_bytes| {
        let lane = Lane::Interleaved(run.path(file));
        let batches = gather(|deliver| lane.for_each_batch::<InputError>(batch_bytes, 2, || true, deliver));
        let mut fragments = Vec::new();
        for batch in batches.map_err(|error| error.to_string())? {
            let reads = Vec::from_iter(batch.packed_reads().map(|it| it.letters()));
            fragments.extend(reads.chunks(1 + usize::from(batch.is_paired())).map(Vec::from));
        }
        fragments.sort();
        Ok(fragments)
    };
    ["reads.fq", "reads.bam", "reads.cram"].map(|file| [30_000, 8 << 20].map(|bytes| read(file, bytes))).concat()
}

#[track_caller]
fn assert_refused(records: impl Iterator<Item = (String, usize)>, words: &str) {
    let complaints = Vec::from_iter(read_each_way(records).into_iter().map(Result::err));
    assert!(complaints.iter().all(|it| it.as_ref().is_some_and(|it| it.contains(words))), "{complaints:?}");
}

#[test]
fn alignments_without_flags_give_the_pairs_and_the_orphans_of_their_text() {
    for (seed, orphan_in) in [(1, u32::MAX), (2, 3), (3, 50)] {
        let random = &mut Rng::with_seed(seed);
        let counts = Vec::from_iter((1..=2000).map(|_| if random.u32(..orphan_in) == 0 { 1 } else { 2 }));
        let found =
            read_each_way((1..).zip(&counts).flat_map(|(spot, &count)| vec![(format!("SRR7.{spot}"), 100); count]));
        assert!(found[0].is_ok());
        assert_eq!(found.iter().position(|it| *it != found[0]), None, "seed {seed}");
    }
}

#[test]
fn single_reads_are_not_taken_for_interleaved_in_any_format() {
    assert_refused((1..2000).map(|spot| (format!("SRR7.{spot}"), 100)), "--single");
}

#[test]
fn index_reads_are_not_taken_for_mates_in_any_format() {
    let spots = |lengths: &'static [usize]| {
        (5..1000).flat_map(move |spot| lengths.iter().map(move |&length| (format!("SRR7.{spot}"), length)))
    };
    for lengths in [&[150, 8, 8, 150][..], &[8, 100, 100, 10], &[150, 8]] {
        assert_refused(spots(lengths), "an index");
        assert_refused(spots(lengths).take(43).chain(spots(lengths).skip(44)), "an index");
    }
    for lengths in [&[150, 24][..], &[25, 25], &[100, 100, 8, 8]] {
        assert!(read_each_way(spots(lengths)).iter().all(Result::is_ok), "{lengths:?}");
    }
}

#[test]
fn a_stream_that_an_earlier_release_has_begun_is_not_refused_by_later_rules() {
    let spots = |second: &str| {
        String::from_iter((5..50).map(|spot| format!(">r{spot}\n{}\n>r{spot}\n{second}\n", "A".repeat(100))))
    };
    for text in [spots("ACGTACGT"), spots(&"C".repeat(100)) + ">last\nACGT\n"] {
        let is_read = |reading| {
            let lane = Lane::Interleaved(Stream { reading, ..Stream::new("pipe", text.as_bytes()) });
            gather(|deliver| lane.cut(1 << 20, 2, deliver)).is_ok()
        };
        assert_eq!([Reading::Second, Reading::Current].map(is_read), [true, false]);
    }
}
