//! Reads give the same batches however their text was laid out, compressed or encoded.

use fastrand::Rng;
use thresh_reads::{Batch, BatchBuilder, Input, Lane, Reading, Stream};

use crate::texts::*;

/// All reads of some batches, with their tails, as one batch.
fn joined(outcome: Outcome) -> Batch {
    let mut builder = BatchBuilder::default();
    outcome.unwrap().iter().flat_map(Batch::packed_reads).for_each(|read| builder.push_read(read));
    builder.finish(true)
}

/// Writes the records again, with lines of at most `width` letters. Each line ends with what `ending` gives.
fn rewritten(records: &[Record], width: usize, mut ending: impl FnMut(bool) -> Vec<u8>) -> Vec<u8> {
    let mut text = Vec::new();
    for Record { letters, qualities, .. } in records {
        let mut lines = vec![if qualities.is_some() { &b"@r x"[..] } else { b">r x" }];
        lines.extend(letters.chunks(width).chain(letters.is_empty().then_some(&[][..])));
        if let Some(qualities) = qualities {
            lines.push(b"+");
            lines.extend(qualities.chunks(width).chain(qualities.is_empty().then_some(&[][..])));
        }
        for (number, line) in (1..).zip(&lines) {
            text.extend([line, &ending(number == lines.len())[..]].concat());
        }
    }
    text
}

#[test]
fn wrapping_blanks_and_a_byte_order_mark_change_no_read() {
    for seed in 0..1500 {
        let random = &mut Rng::with_seed(seed);
        let records = Sample::new(random, seed as usize % 9, false).records;
        let (width, most_blanks) =
            ([usize::MAX, random.usize(1..90)][random.usize(..2)], [0, 2, 40][random.usize(..3)]);
        let mark = if random.bool() { "\u{feff}" } else { "" };
        let ending = |is_last: bool| {
            let lines = if is_last { random.usize(1..3) } else { 1 };
            let mut line = |_| {
                let count = random.usize(..=most_blanks);
                [pick(random, b"  \t", count), [&b"\n"[..], b"\r\n"][count % 2].to_vec()].concat()
            };
            (0..lines).flat_map(&mut line).collect()
        };
        let text = [mark.as_bytes(), &rewritten(&records, width, ending)].concat();
        let batch_bytes = [random.u64(1..5), random.u64(10..500), 1 << 20][random.usize(..3)];
        let in_order = from_stream(Trickle(&text, random.fork()), batch_bytes, 1);
        assert_eq!(one_by_one(&text, batch_bytes).unwrap(), *in_order.as_ref().unwrap(), "seed {seed}");
        assert_eq!(joined(in_order), packed(records.iter()).finish(true), "seed {seed}");
    }
}

#[test]
fn a_long_wrapped_file_has_one_reader() {
    let records = (0..).map(|seed| Sample::new(&mut Rng::with_seed(seed), 2000, false).records);
    let records = records.into_iter().find(|records| records[0].qualities.is_some()).unwrap();
    let text = rewritten(&records, 60, |_| b"\n".to_vec());
    for content in [gzip(&text), text] {
        assert!(!Input::open(file(&content).path()).unwrap().is_divisible());
        assert_eq!(joined(from_file(&content, 10_000, 4)), packed(records.iter()).finish(true));
    }
}

#[test]
fn every_codec_gives_the_same_batches_also_in_several_members() {
    for seed in 0..20 {
        let random = &mut Rng::with_seed(seed);
        let sample = Sample::new(random, 30, true);
        let (start, end) = sample.text.split_at(random.usize(..sample.text.len()));
        for (start, end) in compressed_each_way(start).into_iter().zip(compressed_each_way(end)) {
            let content = [start, end].concat();
            assert_eq!(from_file(&content, 700, 3).unwrap(), sample.batches(700), "seed {seed}");
            assert_eq!(from_stream(Trickle(&content, random.fork()), 700, 1).unwrap(), sample.batches(700));
        }
    }
}

#[test]
fn the_window_of_xz_is_known_before_it_is_read() {
    for (level, mebibytes) in [(0, 0), (6, 0), (7, 16), (9, 64)] {
        let input = Input::open(file(&xz(b">r\nACGT\n", level)).path()).unwrap();
        assert_eq!(input.long_window_bytes(), mebibytes << 20);
    }
}

#[test]
fn u_and_phred_64_give_the_batches_of_t_and_phred_33_except_by_the_first_rules() {
    let text = |letters: &str, good: &str, bad: &str| {
        format!("@r\n{}\n+\n{}{}\n", letters.repeat(20), good.repeat(70), bad.repeat(10)).repeat(50)
    };
    let read = |text: String, reading| {
        let stream = Stream { reading, ..Stream::new("pipe", text.as_bytes()) };
        joined(gather(|deliver| Lane::Single(stream).cut(1 << 20, 1, deliver)))
    };
    let usual = read(text("ATGt", "I", "#"), Reading::Current);
    assert!(usual.packed_reads().all(|read| read.low_quality_tail() == 10));
    assert_eq!(read(text("AUGu", "h", "B"), Reading::Current), usual);
    assert_eq!(read(text("ATGt", "I", "#"), Reading::First), usual);
    assert_eq!(read(text("AUGu", "h", "B"), Reading::First), read(text("ANGN", "I", "I"), Reading::Current));
}
