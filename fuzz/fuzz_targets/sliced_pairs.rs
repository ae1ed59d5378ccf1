//! A team that reads any bytes in slices, as single reads or as pairs, agrees with one reader or hands over to it.
#![no_main]

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Mutex;

use thresh_exchange::{Result, Team};
use thresh_reads::{Batch, Input, InputError, Lane};
use thresh_slices::{AccessPoints, Node, Outcome, Task};

#[derive(Default)]
struct Saved(Mutex<BTreeMap<u64, Batch>>);

impl Node for Saved {
    fn is_missing(&self, _: usize, _: u64) -> bool {
        true
    }

    fn ensure_unmodified(&self, _: usize) -> Result<()> {
        Ok(())
    }

    fn save(&self, _: usize, ordinal: u64, batch: Batch) -> Result<()> {
        assert!(self.0.lock().unwrap().insert(ordinal, batch).is_none());
        Ok(())
    }
}

/// The fuzzer would hardly ever find a valid gzip file by itself. Repeating the text gives it several slices.
fn compressed(text: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
    for block in text.repeat(8).chunks(1500) {
        encoder.write_all(block).and_then(|()| encoder.flush()).unwrap();
    }
    encoder.finish().unwrap()
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some((&[mode, size, split], content)) = data.split_first_chunk() else { return };
    let (batch_bytes, nodes) = (16 + 4 * u64::from(size), 1 + usize::from(mode >> 5));
    let (first, second) = content.split_at(content.len() * usize::from(split) / 255);
    let contents = match mode % 4 {
        0 => Lane::Single(content),
        1 => Lane::Interleaved(content),
        2 => Lane::Paired(content, content),
        _ => Lane::Paired(first, second),
    };
    let files = contents.map(|content| {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, if mode & 4 == 0 { content.to_vec() } else { compressed(content) }).unwrap();
        file
    });
    // A job refuses these before any node starts.
    if files.files().any(|file| Input::open(file).is_err()) {
        return;
    }

    let (alone, together) = (Saved::default(), Saved::default());
    let keep = |ordinal, batch| Ok::<_, InputError>(alone.save(0, ordinal, batch).unwrap());
    let is_sound = files.for_each_batch(batch_bytes, 1, || true, keep).is_ok();
    let files = files.as_ref().map(|file| file.path().to_str().unwrap());
    let tasks = [Task { id: 0, files, batch_bytes, readers: (0..nodes).collect(), missing: 0..u64::MAX }];
    let read = |team: &Team| thresh_slices::read(team, &tasks, 1 << 30, &mut AccessPoints::default(), &together);
    let outcome = Team::run_in_memory(nodes, 1, read).swap_remove(0).unwrap().swap_remove(0);

    let [alone, together] = [alone, together].map(|saved| saved.0.into_inner().unwrap());
    let is_complete =
        together.last_key_value().is_some_and(|(&n, last)| last.is_last() && n + 1 == together.len() as u64);
    assert_eq!(is_complete, matches!(outcome, Outcome::Saved));
    if is_sound {
        assert!(!matches!(outcome, Outcome::Refused(_)));
        assert!(together.iter().all(|(ordinal, batch)| alone[ordinal] == *batch));
    } else {
        assert!(!is_complete);
    }
});
