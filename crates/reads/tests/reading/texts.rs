//! Seeded texts, and the ways to read them.

use std::io::{self, Read, Write};

use fastrand::Rng;
use parking_lot::Mutex;
use tempfile::NamedTempFile;
use thresh_reads::{Batch, BatchBuilder, Input, InputError, Scratch, for_each_batch, for_each_batch_of};

/// A well-formed text, with its records.
#[derive(Default)]
pub struct Sample {
    pub text: Vec<u8>,
    pub records: Vec<Record>,
}

pub struct Record {
    /// Where it starts in its text.
    pub offset: u64,
    pub letters: Vec<u8>,
    /// FASTA has none.
    pub qualities: Option<Vec<u8>>,
}

/// A builder that holds these records.
pub fn packed<'a>(records: impl Iterator<Item = &'a Record>) -> BatchBuilder {
    let mut builder = BatchBuilder::default();
    for Record { letters, qualities, .. } in records {
        match qualities {
            Some(qualities) => builder.push_with_qualities(letters, qualities),
            None => builder.push(letters),
        }
    }
    builder
}

pub fn pick(random: &mut Rng, alphabet: &[u8], count: usize) -> Vec<u8> {
    (0..count).map(|_| alphabet[random.usize(..alphabet.len())]).collect()
}

pub fn read(random: &mut Rng) -> Vec<u8> {
    let length = [0, random.usize(..70), 64, 150, 150, random.usize(..700)][random.usize(..6)];
    let alphabets: [&[u8]; 6] = [b"ACGT", b"ACGT", b"ACGT", b"ACGTacgt", b"ACGTACGTacgtacgtUuNnRY.", b"N"];
    let alphabet = alphabets[random.usize(..6)];
    pick(random, alphabet, length)
}

impl Sample {
    /// FASTQ or FASTA with all that is awkward yet allowed, `blank_lines` only on request.
    pub fn new(random: &mut Rng, records: usize, blank_lines: bool) -> Self {
        Self::with_names(random, records, blank_lines, |number| format!("r{number}"))
    }

    pub fn with_names(random: &mut Rng, records: usize, blank_lines: bool, name: impl Fn(usize) -> String) -> Self {
        let (fastq, ending) = (random.u8(..3) > 0, if random.u8(..4) == 0 { "\r\n" } else { "\n" }.as_bytes());
        let Self { mut text, records: mut placed } = Self::default();
        for number in 0..records {
            if blank_lines && random.u8(..8) == 0 {
                text.extend(ending.repeat(random.usize(1..4)));
            }
            let (letters, comment_bytes) = (read(random), random.usize(..80));
            let marker = if fastq { '@' } else { '>' };
            let mut lines =
                vec![[format!("{marker}{} ", name(number)).into(), pick(random, b"@+> \tA", comment_bytes)].concat()];
            let qualities = fastq.then(|| {
                let (mut qualities, tails) = (pick(random, b"@+>AF", letters.len()), &mut random.clone());
                let tail = tails.usize(..=letters.len()) * tails.usize(..2);
                qualities.splice(letters.len() - tail.., pick(tails, b"##+>", tail));
                qualities
            });
            if let Some(qualities) = &qualities {
                let separator = if random.u8(..8) == 0 { format!("+r{number}") } else { "+".into() };
                lines.extend([letters.clone(), separator.into(), qualities.clone()]);
            } else {
                lines.extend(letters.chunks(random.usize(1..200)).map(Vec::from));
            }
            placed.push(Record { offset: text.len() as u64, letters, qualities });
            text.extend(lines.join(ending));
            text.extend(ending);
        }
        match random.u8(..4) {
            // A header needs its line end.
            0 if fastq || placed.last().is_some_and(|it| !it.letters.is_empty()) => {
                text.truncate(text.len().saturating_sub(ending.len()))
            }
            1 if blank_lines => text.extend(ending.repeat(random.usize(..200))),
            _ => {}
        }
        Self { text, records: placed }
    }

    /// The batches by their definition.
    pub fn batches(&self, batch_bytes: u64) -> Vec<Batch> {
        let count = (self.text.len() as u64).div_ceil(batch_bytes).max(1);
        let reads = |ordinal| self.records.iter().filter(move |record| record.offset / batch_bytes == ordinal);
        (0..count).map(|ordinal| packed(reads(ordinal)).finish(ordinal + 1 == count)).collect()
    }
}

/// A read as a batch gives it back.
pub fn folded(letters: &[u8]) -> Vec<u8> {
    letters
        .to_ascii_uppercase()
        .into_iter()
        .map(|letter| if letter == b'U' { b'T' } else { letter })
        .map(|letter| if b"ACGT".contains(&letter) { letter } else { b'N' })
        .collect()
}

/// Level 1 would use only the fixed codes, which one thread reads alone.
pub fn gzip(text: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::new(2));
    encoder.write_all(text).unwrap();
    encoder.finish().unwrap()
}

pub fn bgzf(text: &[u8], block_bytes: usize) -> Vec<u8> {
    let block = |piece: &[u8]| {
        let builder = flate2::GzBuilder::new().extra(*b"BC\x02\0\0\0");
        let mut encoder = builder.write(Vec::new(), flate2::Compression::new(2));
        encoder.write_all(piece).unwrap();
        let mut block = encoder.finish().unwrap();
        let size = block.len() as u16 - 1;
        block[16..18].copy_from_slice(&size.to_le_bytes());
        block
    };
    text.chunks(block_bytes).chain([&[][..]]).flat_map(block).collect()
}

pub fn zstd(text: &[u8]) -> Vec<u8> {
    let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
    encoder.include_checksum(true).unwrap();
    encoder.write_all(text).unwrap();
    encoder.finish().unwrap()
}

pub fn bzip2(text: &[u8]) -> Vec<u8> {
    let mut encoder = bzip2::write::BzEncoder::new(Vec::new(), bzip2::Compression::fast());
    encoder.write_all(text).unwrap();
    encoder.finish().unwrap()
}

pub fn xz(text: &[u8], level: u32) -> Vec<u8> {
    liblzma::encode_all(text, level).unwrap()
}

pub fn compressed_each_way(text: &[u8]) -> [Vec<u8>; 5] {
    [text.to_vec(), gzip(text), zstd(text), bzip2(text), xz(text, 0)]
}

pub fn file(content: &[u8]) -> NamedTempFile {
    let mut file = NamedTempFile::new().unwrap();
    file.write_all(content).unwrap();
    file
}

/// A pipe that gives a few bytes at a time, and is sometimes interrupted.
pub struct Trickle<'a>(pub &'a [u8], pub Rng);

impl Read for Trickle<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.1.usize(..40) {
            0 => Err(io::ErrorKind::Interrupted.into()),
            count => self.0.by_ref().take(count as u64).read(buffer),
        }
    }
}

pub type Outcome = Result<Vec<Batch>, InputError>;
type Deliver<'a> = &'a (dyn Fn(u64, Batch) -> Result<(), InputError> + Sync);

/// Also checks that each ordinal comes once, and the last batch last and only on success.
pub fn gather(run: impl FnOnce(Deliver) -> Result<u64, InputError>) -> Outcome {
    let delivered = Mutex::new(Vec::new());
    let count = run(&|ordinal, batch| {
        delivered.lock().push((ordinal, batch));
        Ok(())
    });
    let mut delivered = delivered.into_inner();
    assert_eq!(delivered.iter().position(|(_, batch)| batch.is_last()), count.as_ref().ok().map(|&n| n as usize - 1));
    delivered.sort_by_key(|&(ordinal, _)| ordinal);
    assert!(delivered.iter().map(|&(ordinal, _)| ordinal).eq(0..count?));
    Ok(delivered.into_iter().map(|(_, batch)| batch).collect())
}

pub fn from_stream(stream: impl Read + Send, batch_bytes: u64, threads: usize) -> Outcome {
    gather(|deliver| for_each_batch_of("pipe", stream, batch_bytes, threads, deliver))
}

pub fn from_file(content: &[u8], batch_bytes: u64, threads: usize) -> Outcome {
    gather(|deliver| for_each_batch(file(content).path(), batch_bytes, threads, deliver))
}

/// Makes each batch on its own, the last first, if the content allows that.
pub fn one_by_one(content: &[u8], batch_bytes: u64) -> Outcome {
    let (input, mut scratch) = (Input::open(file(content).path())?, Scratch::default());
    let Some(batches) = input.batches(batch_bytes) else { return from_file(content, batch_bytes, 2) };
    let ordinals = (0..batches).rev();
    let backwards =
        ordinals.map(|ordinal| input.read_batch(ordinal, batch_bytes, &mut scratch)).collect::<Outcome>()?;
    Ok(backwards.into_iter().rev().collect())
}
