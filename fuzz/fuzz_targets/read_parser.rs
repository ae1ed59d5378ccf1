//! Any bytes get the same verdict, and give the same reads, record by record, as a stream and batch by batch.
#![no_main]

use std::sync::Mutex;

use thresh_reads::{Batch, InputError, for_each_batch, for_each_batch_of, for_each_record_of};

type Deliver<'a> = &'a (dyn Fn(u64, Batch) -> Result<(), InputError> + Sync);

fn gather(run: impl FnOnce(Deliver) -> Result<u64, InputError>) -> Option<Vec<Batch>> {
    let batches = Mutex::new(Vec::new());
    let outcome = run(&|_, batch| {
        batches.lock().unwrap().push(batch);
        Ok(())
    });
    outcome.ok().map(|_| batches.into_inner().unwrap())
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some((&size, content)) = data.split_first() else { return };
    let batch_bytes = 1 + u64::from(size).pow(2) / 16;
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, content).unwrap();

    let streamed = gather(|deliver| for_each_batch_of("stream", content, batch_bytes, 1, deliver));
    assert_eq!(gather(|deliver| for_each_batch(&file, batch_bytes, 1, deliver)), streamed);

    let mut reads = Vec::new();
    let by_record = for_each_record_of("stream", content, |_, letters| {
        reads.push(letters.to_vec());
        Ok::<_, InputError>(())
    });
    assert_eq!(
        streamed.map(|batches| Batch::from_reads(batches.iter().flat_map(Batch::reads), true)),
        by_record.ok().map(|()| Batch::from_reads(reads, true))
    );
});
