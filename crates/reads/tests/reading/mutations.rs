//! A seeded fuzzer. The coverage-guided one is in `fuzz/`.

use fastrand::Rng;
use thresh_reads::{Batch, InputError, for_each_record_of};
use xxhash_rust::xxh3::xxh3_64;

use crate::batches::assert_holds;
use crate::texts::*;

fn mutate(random: &mut Rng, bytes: &mut Vec<u8>) {
    for _ in 0..random.u8(1..4) {
        let start = random.usize(..=bytes.len());
        let reach = [0, 1, 1, 300][random.usize(..4)];
        let end = bytes.len().min(start + random.usize(..=reach));
        let replacement = match random.u8(..5) {
            0 => Vec::new(),
            1 => pick(random, b"\n\n\r@+>AN\0\x01\x80\xff", end - start),
            2 => pick(random, b"\n\n\r@+>A", 1),
            3 => (start..end).map(|_| random.u8(..)).collect(),
            _ => bytes[start..end].repeat(2),
        };
        bytes.splice(start..end, replacement);
    }
}

#[test]
fn all_readers_agree_on_damaged_text() {
    let mut accepted = 0;
    for seed in 0..8000 {
        let random = &mut Rng::with_seed(seed);
        let mut text = Sample::new(random, 6, true).text;
        mutate(random, &mut text);
        let batch_bytes = [random.u64(10..500), 1 << 20][random.usize(..2)];
        let in_order = from_stream(Trickle(&text, random.fork()), batch_bytes, 1).ok();
        assert_eq!(one_by_one(&text, batch_bytes).ok(), in_order, "seed {seed}");
        let mut reads = Vec::new();
        let by_record = for_each_record_of("pipe", &text[..], |_, letters| {
            reads.push(folded(letters));
            Ok::<_, InputError>(())
        });
        let batched = in_order.map(|batches| batches.iter().flat_map(Batch::reads).collect());
        assert_eq!(batched, by_record.ok().map(|()| reads), "seed {seed}");
        accepted += usize::from(batched.is_some());
    }
    assert!((1000..7000).contains(&accepted), "{accepted} accepted: the mutations test only one outcome");
}

#[test]
fn a_damaged_compressed_stream_never_gives_other_reads() {
    for seed in 0..3000 {
        let random = &mut Rng::with_seed(seed);
        let sample = Sample::new(random, 6, true);
        let mut content = if random.bool() { gzip(&sample.text) } else { zstd(&sample.text) };
        mutate(random, &mut content);
        if let (Ok(batches), false) = (from_stream(&content[..], 500, 1), content.is_empty()) {
            assert_eq!(batches, sample.batches(500), "seed {seed}");
        }
    }
}

#[test]
fn forged_batches_are_refused_or_consistent() {
    let mut accepted = 0;
    for seed in 0..50_000 {
        let random = &mut Rng::with_seed(seed);
        let reads: Vec<_> = (0..4).map(|_| read(random)).collect();
        let mut body = Batch::from_reads(&reads, false).bytes()[8..].to_vec();
        mutate(random, &mut body);
        if let Ok(batch) = Batch::decode([&xxh3_64(&body).to_le_bytes(), &body[..]].concat().into()) {
            assert_holds(&batch, &batch.reads().collect::<Vec<_>>());
            accepted += 1;
        }
    }
    assert!((1000..49_000).contains(&accepted), "{accepted} accepted: the mutations test only one outcome");
}
