//! Bytes with a forged checksum are refused, or make a batch whose views agree with one another.
#![no_main]

use thresh_reads::{Batch, BatchBuilder};
use xxhash_rust::xxh3::xxh3_64;

libfuzzer_sys::fuzz_target!(|body: &[u8]| {
    let _ = Batch::decode(body.to_vec().into());
    let Ok(batch) = Batch::decode([&xxh3_64(body).to_le_bytes(), body].concat().into()) else { return };
    let (summary, mut spans) = (batch.summary(), Vec::new());
    let stretches = batch.stretches(&mut spans);
    assert!(stretches.spans.iter().all(|span| span.start < span.end && u64::from(span.end) <= summary.bases));
    // A few bytes can stand for billions of empty reads.
    if summary.reads < 100_000 {
        let mut builder = BatchBuilder::default();
        batch.packed_reads().for_each(|read| builder.push_read(read));
        let rebuilt = if batch.is_paired() { builder.finish_pairs(false) } else { builder.finish(false) };
        assert!(rebuilt.reads().eq(batch.reads()));
        assert_eq!(rebuilt.summary(), summary);
        assert_eq!(rebuilt.stretches(&mut Vec::new()).spans, stretches.spans);
    }
});
