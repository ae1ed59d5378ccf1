//! Slices of any size against the serial decoder.

use std::io::Write;

use fastrand::Rng;

use super::*;
use crate::compression::{Codec, Decompressed};
use crate::input::Input;
use crate::window::Text;

const CODECS: [Codec; 3] = [Codec::Bzip2, Codec::Xz, Codec::Zstd];

fn text(random: &mut Rng, records: usize) -> Vec<u8> {
    let mut record = |number| {
        let letters = String::from_iter((0..random.usize(50..150)).map(|_| ['A', 'C', 'G', 'T'][random.usize(..4)]));
        format!(">{number}\n{letters}\n").into_bytes()
    };
    (0..records).flat_map(&mut record).collect()
}

/// Streams of random sizes, of which some are empty. Those of bzip2 and xz may have several blocks.
fn compress(random: &mut Rng, mut text: &[u8], codec: Codec, stream_bytes: usize) -> Vec<u8> {
    let mut file = Vec::new();
    while !text.is_empty() {
        let is_empty = !file.is_empty() && random.u8(..8) == 0;
        let piece = text.split_off(..if is_empty { 0 } else { random.usize(1..stream_bytes).min(text.len()) }).unwrap();
        if codec == Codec::Bzip2 {
            ::bzip2::read::BzEncoder::new(piece, ::bzip2::Compression::fast()).read_to_end(&mut file).unwrap();
        } else if codec == Codec::Xz {
            file.extend(vec![0; if file.is_empty() { 0 } else { 4 * random.usize(..3) }]);
            let mut encoder = liblzma::write::XzEncoder::new(&mut file, 0);
            piece
                .chunks(stream_bytes / 4)
                .for_each(|block| encoder.write_all(block).and_then(|()| encoder.flush()).unwrap());
            encoder.finish().unwrap();
        } else {
            let mut encoder = ::zstd::Encoder::new(Vec::new(), 1).unwrap();
            encoder.include_checksum(true).and_then(|()| encoder.write_all(piece)).unwrap();
            let frame = encoder.finish().unwrap();
            let announcement = [[0x50, 0x2a, 0x4d, 0x18], [4, 0, 0, 0], (frame.len() as u32).to_le_bytes()];
            file.extend(announcement.as_flattened().iter().filter(|_| stream_bytes.is_multiple_of(2)).chain(&frame));
        }
    }
    file
}

fn in_one(content: &[u8]) -> Option<Vec<u8>> {
    let (mut text, mut all, mut buffer) = (Decompressed::new(content).ok()?, Vec::new(), [0; 5000]);
    while let count @ 1.. = text.read(all.len() as u64, &mut buffer).ok()? {
        all.extend(&buffer[..count]);
    }
    Some(all)
}

fn in_slices(random: &mut Rng, content: &[u8], most_slice_bytes: u64) -> Result<Vec<u8>, Failure> {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(content).unwrap();
    let input = Input::open(file.path()).ok().filter(|it| it.frame_size().is_some()).ok_or(Failure::Unusual)?;
    let (mut buffer, mut seals, mut start) = (Vec::new(), Vec::new(), 0);
    let mut output = Output { buffer: &mut buffer, end: 0, seals: &mut seals };
    while start < input.size() {
        let end = input.size().min(start + random.u64(1..=most_slice_bytes));
        decode(
            input.object(),
            input.framing().unwrap(),
            std::mem::replace(&mut start, end)..end,
            &mut Vec::new(),
            &mut output,
        )?;
    }
    Seal::follow(0, output.seals).ok_or(Failure::Unusual)?;
    Ok(output.buffer[..output.end].to_vec())
}

#[test]
fn slices_of_any_size_give_the_whole_text() {
    for (seed, codec) in (0..36).zip(CODECS.into_iter().cycle()) {
        let random = &mut Rng::with_seed(seed);
        let (records, stream_bytes, slice_bytes) =
            [(40, 600, 9), (12_000, 400_000, 20_000), (12_000, 600_001, 400_000), (2000, 9001, 1 << 30)]
                [seed as usize % 4];
        let text = text(random, records);
        let content = compress(random, &text, codec, stream_bytes);
        assert!(in_slices(random, &content, slice_bytes).is_ok_and(|it| it == text), "seed {seed}");
    }
}

#[test]
fn slices_take_no_damaged_file_that_one_decoder_refuses() {
    for codec in CODECS {
        let random = &mut Rng::with_seed(1);
        let text = text(random, 30);
        let content = compress(random, &text, codec, 1200);
        for at in 0..content.len() {
            let mut flipped = content.clone();
            flipped[at] ^= 1 << random.u8(..8);
            let padded = [&content[..at], &[0; 8]].concat();
            for damaged in [&flipped[..], &content[..at], &padded] {
                let Ok(found) = in_slices(random, damaged, 500) else { continue };
                assert!(in_one(damaged).is_some_and(|it| it == found), "{codec:?} at {at}");
            }
        }
    }
}

#[test]
fn a_cut_file_of_bzip2_is_known_as_such_by_its_last_slice() {
    let random = &mut Rng::with_seed(1);
    let text = text(random, 4000);
    let content = compress(random, &text, Codec::Bzip2, 1 << 30);
    assert!(matches!(in_slices(random, &content[..content.len() - 100], 10_000), Err(Failure::CutOff)));
    assert!(matches!(in_slices(random, &[&content[..], b"more"].concat(), 10_000), Err(Failure::Unusual)));
}

#[test]
fn the_threads_of_one_host_give_the_same_batches_and_the_same_errors() {
    let random = &mut Rng::with_seed(1);
    let text = text(random, 130_000);
    let read = |content: &[u8], threads| {
        let (mut file, digests) = (tempfile::NamedTempFile::new().unwrap(), parking_lot::Mutex::new(Vec::new()));
        file.write_all(content).unwrap();
        let keep = |ordinal, batch: crate::Batch| {
            digests.lock().push((ordinal, batch.digest()));
            Ok::<_, crate::InputError>(())
        };
        crate::for_each_batch(file.path(), 1 << 20, threads, keep).map_err(|error| error.cause)?;
        digests.lock().sort_unstable();
        Ok::<_, crate::Cause>(digests.into_inner())
    };
    let expected = read(&text, 1).unwrap();
    let several = CODECS.map(|codec| compress(random, &text, codec, 3_000_000));
    for mut content in several.into_iter().chain([::zstd::encode_all(&text[..], 1).unwrap()]) {
        assert!(content.len() > 3 << 20 && read(&content, 3).unwrap() == expected);
        content.pop();
        assert!(matches!(read(&content, 3), Err(crate::Cause::Compression { .. })));
    }
}
