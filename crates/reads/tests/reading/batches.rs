//! A batch gives back what went into it.

use fastrand::Rng;
use thresh_dna::{LETTERS, Stretches};
use thresh_reads::{Batch, BatchBuilder, CorruptBatch, PackedRead, Summary};

use crate::texts::{folded, pick, read};

/// Checks the fast views of a batch against its reads.
pub fn assert_holds(batch: &Batch, reads: &[Vec<u8>]) {
    let expected: Vec<_> = reads.iter().flat_map(|read| read.split(|&letter| letter == b'N')).collect();
    let expected: Vec<_> = expected.into_iter().filter(|stretch| !stretch.is_empty()).collect();
    let mut spans = vec![0..1, 1..2];
    let stretches = batch.stretches(&mut spans);
    let letter = |at| LETTERS[stretches.base(at as usize) as usize];
    assert_eq!(
        stretches.spans.iter().map(|span| span.clone().map(letter).collect()).collect::<Vec<Vec<_>>>(),
        expected
    );
    let runs_of = |read: PackedRead| read.stretches().map(|run| read.letters()[run].to_vec()).collect::<Vec<_>>();
    assert_eq!(batch.packed_reads().flat_map(runs_of).collect::<Vec<_>>(), expected);
    let summary = batch.summary();
    assert_eq!((summary.reads, summary.bases), (reads.len() as u64, reads.concat().len() as u64));
    assert!(stretches.packed.len() >= summary.bases.div_ceil(4) as usize + Stretches::PADDING);
    assert_eq!(summary.kmers(1) - summary.kmers(2), expected.len() as u64);
    for k in [1, 15, 31, 127] {
        assert_eq!(summary.kmers(k), expected.iter().flat_map(|stretch| stretch.windows(k)).count() as u64);
    }
}

#[test]
fn reads_stretches_and_totals_survive_encoding() {
    for seed in 0..300 {
        let random = &mut Rng::with_seed(seed);
        let (reads, last): (Vec<_>, _) = ((0..seed % 30).map(|_| read(random)).collect(), random.bool());
        let batch = Batch::decode(Batch::from_reads(&reads, last).bytes().clone()).unwrap();
        let reads: Vec<_> = reads.iter().map(|read| folded(read)).collect();
        assert_eq!((batch.reads().collect::<Vec<_>>(), batch.is_last()), (reads.clone(), last));
        assert_holds(&batch, &reads);
        let mut merged = Summary::default();
        reads.chunks(7).for_each(|some| merged.merge(&Batch::from_reads(some, false).summary()));
        assert_eq!(merged, batch.summary());
    }
}

#[test]
fn pairs_keep_their_mates_and_can_be_cut_short_in_place() {
    for seed in 0..300 {
        let random = &mut Rng::with_seed(seed);
        let pairs: Vec<_> = (0..seed % 20).map(|_| [folded(&read(random)), folded(&read(random))]).collect();
        let batch = Batch::decode(Batch::from_pairs(pairs.clone(), false).bytes().clone()).unwrap();
        assert_eq!(batch.pairs().map(|pair| pair.map(|read| read.letters())).collect::<Vec<_>>(), pairs);
        assert_eq!((batch.is_paired(), batch.summary().pairs), (true, pairs.len() as u64));
        assert_eq!(Batch::from_reads(pairs.concat(), false).pairs().count(), 0);

        let (mut builder, mut kept) = (BatchBuilder::default(), pairs.concat());
        for (read, letters) in batch.packed_reads().zip(&mut kept) {
            let length = random.usize(..200);
            letters.truncate(length);
            assert_eq!(read.truncated(length).has_unknown(), letters.contains(&b'N'));
            builder.push_read(read.truncated(length));
        }
        assert_eq!(builder.finish(true), Batch::from_reads(kept, true));
    }
}

#[test]
fn low_quality_tails_survive_encoding_copying_and_cutting() {
    for seed in 0..300 {
        let (random, mut builder, mut tails) = (&mut Rng::with_seed(seed), BatchBuilder::default(), Vec::new());
        for _ in 0..seed {
            let letters = read(random);
            let tail = if random.u64(..=seed % 7 * 40) == 0 { random.usize(..letters.len().max(1)) } else { 0 };
            builder.push_with_qualities(&letters, &[vec![b'I'; letters.len() - tail], vec![b'#'; tail]].concat());
            tails.push(tail);
        }
        let batch = Batch::decode(builder.finish(false).bytes().clone()).unwrap();
        for (read, tail) in batch.packed_reads().zip(tails) {
            assert_eq!(read.low_quality_tail(), tail);
            assert_eq!(read.truncated(read.len().saturating_sub(5)).low_quality_tail(), tail.saturating_sub(5));
            builder.push_read(read);
        }
        assert_eq!(builder.finish(false), batch);
    }
}

#[test]
fn packed_sequences_give_the_same_batch_as_their_letters() {
    let random = &mut Rng::with_seed(1);
    let letters = pick(random, b"ACGT", 200);
    let (whole, mut spans) = (Batch::from_reads([&letters], false), Vec::new());
    let packed = &whole.stretches(&mut spans).packed[..50];
    let mut builder = BatchBuilder::default();
    for end in 0..=200 {
        (0..=end).for_each(|start| builder.push_packed(packed, start..end));
        assert_eq!(builder.finish(true), Batch::from_reads((0..=end).map(|start| &letters[start..end]), true));
    }
}

#[test]
fn every_flipped_bit_and_every_cut_is_caught() {
    let bytes = Batch::from_reads(["ACGTNNA", "", "TTT"], true).bytes().clone();
    for bit in 0..bytes.len() * 8 {
        let mut flipped = bytes.to_vec();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(Batch::decode(flipped.into()), Err(CorruptBatch::Checksum));
        assert_eq!(Batch::decode(bytes.slice(..bit / 8)), Err(CorruptBatch::Checksum));
    }
}

#[test]
fn the_format_is_pinned_and_takes_two_bits_a_base() {
    assert_eq!(Batch::from_reads(["ACGTNNacgt", "", "GATTACA"], true).digest(), 0xa922f9eb2d7fa0c3);
    assert_eq!(Batch::from_pairs([["ACGTNNacgt", "GATTACA"]], true).digest(), 0x59e89bc85d28139a);
    assert_eq!(Batch::from_reads(vec![[b'C'; 150]; 1000], false).bytes().len(), 150 * 1000 / 4 + 178);

    let mut builder = BatchBuilder::default();
    (0..1000).for_each(|_| builder.push_with_qualities(&[b'C'; 150], &[[b'I'; 75], [b'#'; 75]].concat()));
    let with_tails = builder.finish(false);
    assert_eq!((with_tails.bytes().len(), with_tails.digest()), (150 * 1000 / 4 + 178 + 2 * 1000, 0xa2731c4a9cb5ade6));
}
