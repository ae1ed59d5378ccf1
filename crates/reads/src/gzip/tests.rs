//! The parallel decoder against the serial one, on slices small enough that a test has many.

use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use fastrand::Rng;
use flate2::{Compression, GzBuilder};

use super::*;

/// Like FASTQ in what matters here: lines that are copied for ever, lines that are not, and bytes of any value.
fn text(random: &mut Rng, records: usize) -> Vec<u8> {
    let mut text = Vec::new();
    for number in 0..records {
        text.extend(format!("@läne:{number}\n").bytes());
        text.extend((0..100).map(|_| b"ACGT"[random.usize(..4)]));
        text.extend([b'\n', b'+', random.u8(..), b'\n']);
        text.extend((0..100).map(|_| if random.u8(..20) == 0 { b':' } else { b'F' }));
    }
    text
}

/// Members of random sizes, with blocks that end at least every `block_bytes` of text.
fn compress(random: &mut Rng, mut text: &[u8], member_bytes: usize, block_bytes: usize) -> Vec<u8> {
    let mut file = Vec::new();
    while !text.is_empty() {
        let member = text.split_off(..random.usize(..member_bytes).min(text.len())).unwrap();
        let header =
            if random.bool() { GzBuilder::new() } else { GzBuilder::new().extra(*b"BC").filename("r").comment("c") };
        let mut encoder = header.write(&mut file, Compression::new(random.u32(2..10)));
        for block in member.chunks(block_bytes) {
            encoder.write_all(block).unwrap();
            encoder.flush().unwrap();
        }
        encoder.finish().unwrap();
    }
    file
}

fn read_all(text: &mut impl Text) -> Result<Vec<u8>, Cause> {
    let (mut all, mut buffer) = (Vec::new(), [0; 5000]);
    while let count @ 1.. = text.read(all.len() as u64, &mut buffer)? {
        all.extend(&buffer[..count]);
    }
    Ok(all)
}

/// The text, and whether the workers made all of it.
fn in_parallel(content: &[u8], slice_bytes: u64, threads: usize) -> Option<(Vec<u8>, bool)> {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(content).unwrap();
    let input = Input::open(file.path()).ok()?;
    std::thread::scope(|scope| {
        let mut gzip = ParallelText::spawn(scope, &input, slice_bytes, threads, &|| true);
        Some((read_all(&mut gzip).ok()?, gzip.serial.is_none()))
    })
}

#[test]
fn the_workers_inflate_ordinary_streams_unaided() {
    for seed in 0..24 {
        let random = &mut Rng::with_seed(seed);
        // Long unflushed blocks start at every bit of a byte. Tiny slices hold less text than a history.
        let (records, block_bytes, slice_bytes) =
            if seed % 2 == 0 { (20_000, usize::MAX, 150_000) } else { (2000, 3000, 3000) };
        let text = text(random, records);
        let content = compress(random, &text, [usize::MAX, 500_000, 60_000][seed as usize % 3], block_bytes);
        assert!(in_parallel(&content, slice_bytes, random.usize(1..6)) == Some((text, true)), "seed {seed}");
    }
}

#[test]
fn a_valid_header_amid_other_bytes_is_not_taken_for_a_block() {
    for seed in 0..8 {
        let random = &mut Rng::with_seed(seed);
        let mut encoder = flate2::write::DeflateEncoder::new(Vec::new(), Compression::default());
        encoder.write_all(&text(random, 20)).unwrap();
        let mut decoy = encoder.finish().unwrap();
        // Half are final blocks.
        decoy[0] ^= seed as u8 & 1;
        decoy.extend([0xff; 1000]);
        assert_eq!(blocks::Finder::new().first_block(&decoy, 4), None, "seed {seed}");
    }
}

#[test]
fn there_are_as_many_slices_as_have_room() {
    for (workers, file_bytes) in (1..9).flat_map(|workers| (10..400).map(move |bytes| (workers, bytes))) {
        let slicing = Slicing { file_bytes, slice_bytes: 10, workers, is_gzip: true };
        assert_eq!(
            slicing.slices(),
            (0..).take_while(|&slice| slicing.offset(slice) + 10 <= file_bytes).count() as u64
        );
    }
}

#[test]
fn unusual_streams_fall_back_without_a_seam() {
    let random = &mut Rng::with_seed(1);
    let text = text(random, 1000);
    let mut stored = flate2::write::GzEncoder::new(Vec::new(), Compression::none());
    stored.write_all(&text).unwrap();
    let ordinary = compress(random, &text, usize::MAX, 3000);
    let content = [&ordinary[..], &stored.finish().unwrap(), &ordinary].concat();
    assert!(in_parallel(&content, 3000, 3) == Some((text.repeat(3), false)));

    // zlib-ng writes only the fixed codes at level 1.
    let mut fixed = flate2::write::GzEncoder::new(Vec::new(), Compression::fast());
    fixed.write_all(&text).unwrap();
    let content = [&ordinary[..], &fixed.finish().unwrap(), &ordinary].concat();
    assert!(in_parallel(&content, 3000, 3) == Some((text.repeat(3), false)));

    let bomb = [text.clone(), vec![b'N'; 50 << 20]].concat();
    assert!(in_parallel(&compress(random, &bomb, usize::MAX, usize::MAX), 1 << 20, 3) == Some((bomb, false)));
}

#[test]
fn a_reader_that_starts_again_shows_that_it_is_not_stuck() {
    let mut member = flate2::write::GzEncoder::new(Vec::new(), Compression::new(2));
    let mut random = Rng::with_seed(3);
    let read: Vec<u8> = (0..1 << 20).map(|_| b"ACGT"[random.usize(..4)]).collect();
    member.write_all(&[&b">read\n"[..], &read, b"\n"].concat()).unwrap();
    let content = member.finish().unwrap().repeat(48);
    let rereads_of = |content: &[u8], wanted| {
        let (mut file, rereads) = (tempfile::NamedTempFile::new().unwrap(), AtomicU64::new(0));
        file.write_all(content).unwrap();
        let note = || rereads.fetch_add(1, Relaxed) + 1 < wanted;
        let read = crate::Lane::Single(&file).for_each_batch(8 << 20, 4, note, |_, _| Ok::<_, crate::InputError>(()));
        (read.is_ok(), rereads.into_inner())
    };
    assert_eq!(rereads_of(&content, u64::MAX), (true, 0));
    assert!(matches!(rereads_of(&content[..content.len() - 1000], u64::MAX), (false, 4..=5)));
    assert_eq!(rereads_of(&content[..content.len() - 1000], 2), (false, 2), "it went on after it was called off");
}

#[test]
fn damaged_streams_get_the_verdict_of_the_serial_decoder() {
    let random = &mut Rng::with_seed(2);
    let text = text(random, 400);
    let intact = [usize::MAX, 5000].map(|member_bytes| compress(random, &text, member_bytes, 3000));
    for round in 0..600 {
        let mut content = intact[round % 2].clone();
        let at =
            if random.u8(..4) == 0 { content.len() - random.usize(1..20) } else { random.usize(100..content.len()) };
        match random.u8(..4) {
            0 => content.truncate(at),
            1 => content.insert(at, random.u8(..)),
            _ => content[at] ^= 1 << random.u8(..8),
        }
        let serial = read_all(&mut Decompressed::new(&content[..]).unwrap()).ok();
        assert!(in_parallel(&content, 3000, 3).map(|(text, _)| text) == serial, "round {round}");
    }
}
