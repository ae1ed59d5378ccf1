//! Well-formed sources give the batches of the definition, however they are read.

use std::sync::atomic::{AtomicU64, Ordering};

use fastrand::Rng;
use thresh_reads::{Batch, Input, InputError, for_each_batch, for_each_record};

use crate::texts::*;

#[test]
fn every_way_of_reading_gives_the_defined_batches() {
    for seed in 0..400 {
        let random = &mut Rng::with_seed(seed);
        let sample = Sample::new(random, seed as usize % 40, true);
        let text = &sample.text[..];
        let size = [random.u64(1..20), random.u64(100..900), text.len().max(1) as u64, 1 << 20][random.usize(..4)];
        let (expected, threads) = (sample.batches(size), random.usize(1..5));
        let (head, tail) = text.split_at(random.usize(..=text.len()));
        assert_eq!(one_by_one(text, size).unwrap(), expected, "seed {seed}");
        let members = [gzip(head), gzip(b""), gzip(tail)].concat();
        let frames = [b"\x50\x2a\x4d\x18\0\0\0\0".to_vec(), zstd(head), zstd(tail)].concat();
        for content in [text, &gzip(text), &members, &bgzf(text, 999), &zstd(text), &frames] {
            assert_eq!(from_file(content, size, threads).unwrap(), expected, "seed {seed}");
            assert_eq!(from_stream(Trickle(content, random.fork()), size, threads).unwrap(), expected, "seed {seed}");
        }
    }
}

#[test]
fn reads_and_names_are_those_of_needletail() {
    for seed in 0..100 {
        let mut sample = Sample::new(&mut Rng::with_seed(seed), 50, false);
        // Needletail takes a final empty read for a cut-off one.
        while let Some(Record { offset, .. }) = sample.records.pop_if(|record| record.letters.is_empty()) {
            sample.text.truncate(offset as usize);
        }
        let (mut theirs, mut ours) = (Vec::new(), Vec::new());
        let mut reader = needletail::parse_fastx_reader(&sample.text[..]).unwrap();
        while let Some(record) = reader.next().map(Result::unwrap) {
            let name = str::from_utf8(record.id()).unwrap().split(' ').next().unwrap().to_owned();
            theirs.push((name, record.seq().into_owned()));
        }
        for_each_record(file(&gzip(&sample.text)).path(), |name, letters| {
            ours.push((name.to_owned(), letters.to_vec()));
            Ok::<_, InputError>(())
        })
        .unwrap();
        assert_eq!(ours, theirs, "seed {seed}");
        let batches = one_by_one(&sample.text, 5000).unwrap();
        assert!(batches.iter().flat_map(Batch::reads).eq(theirs.iter().map(|(_, read)| folded(read))), "seed {seed}");
    }
}

#[test]
fn a_record_may_be_longer_than_many_batches() {
    let letters = pick(&mut Rng::with_seed(1), b"ACGTACGTACGTN", 1_000_000);
    let wrapped = letters.chunks(60).collect::<Vec<_>>().join(&b'\n');
    let fasta = |body: &[u8]| [b">long\n", body, b"\n"].concat();
    let qualities = [vec![b'@'; letters.len() - 500], vec![b'#'; 500]].concat();
    let fastq = [b"@long\n", &letters[..], b"\n+\n", &qualities, b"\n"].concat();
    for (record, qualities) in [(fasta(&wrapped), None), (fasta(&letters), None), (fastq, Some(qualities))] {
        let records = Vec::from([0, record.len() as u64].map(|offset| Record {
            offset,
            letters: letters.clone(),
            qualities: qualities.clone(),
        }));
        let sample = Sample { text: record.repeat(2), records };
        assert_eq!(one_by_one(&sample.text, 300_000).unwrap(), sample.batches(300_000));
        assert_eq!(from_stream(&sample.text[..], 300_000, 1).unwrap(), sample.batches(300_000));
    }
}

#[test]
fn a_large_gzip_file_gives_the_same_batches_on_many_threads() {
    let sample = Sample::new(&mut Rng::with_seed(3), 60_000, true);
    let (ordinary, expected) = (gzip(&sample.text), sample.batches(1 << 20));
    assert!(ordinary.len() > 3 << 20, "too small to be inflated in parallel");
    for content in [&ordinary, &bgzf(&sample.text, 60_000)] {
        assert_eq!(from_file(content, 1 << 20, 4).unwrap(), expected);
        assert!(from_file(&content[..content.len() - 1], 1 << 20, 4).unwrap_err().is_bad_content());
        let refuse = |_, _| Err(Box::<dyn std::error::Error + Send + Sync>::from("disk full"));
        assert_eq!(for_each_batch(file(content).path(), 1000, 4, refuse).unwrap_err().to_string(), "disk full");
    }
}

#[test]
fn a_failed_delivery_stops_the_reading() {
    let text = b"@r\nACGT\n+\nFFFF\n".repeat(10_000);
    for (content, threads) in [(&text, 1), (&text, 4), (&gzip(&text), 1), (&gzip(&text), 4)] {
        let calls = AtomicU64::new(0);
        let outcome = for_each_batch(file(content).path(), 100, threads, |_, batch| {
            assert!(!batch.is_last());
            match calls.fetch_add(1, Ordering::Relaxed) {
                ..10 => Ok(()),
                _ => Err(Box::<dyn std::error::Error + Send + Sync>::from("disk full")),
            }
        });
        assert_eq!(outcome.unwrap_err().to_string(), "disk full");
        assert!(calls.into_inner() <= 10 + threads as u64);
    }
}

#[test]
fn an_input_knows_its_size_and_notices_changes_at_its_ends() {
    let text = Sample::new(&mut Rng::with_seed(2), 1000, false).text;
    let open = |content: &[u8]| Input::open(file(content).path()).unwrap();
    for content in [&text, &gzip(&text), &zstd(&text)] {
        let input = open(content);
        assert_eq!((input.size(), input.estimated_text_bytes()), (content.len() as u64, text.len() as u64));
        assert_eq!(input.batches(1 << 30), (content == &text).then_some(1));
        assert_eq!(input.fingerprint(), open(content).fingerprint());
    }
    for at in [1, text.len() - 1] {
        let mut changed = text.clone();
        changed[at] ^= 1;
        assert_ne!(open(&changed).fingerprint(), open(&text).fingerprint());
    }
}
