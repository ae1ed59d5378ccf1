//! Draws tables and matrices for tests, and writes them plainly, letter by letter.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use fastrand::Rng;
use thresh_dna::{Kmer, LETTERS, base_of, with_width};
use thresh_files::out::{KMER_INDEX, KMER_RECORDS, KMER_SUMS, MATRIX, RUN, SAMPLE_NAMES};

use crate::description::{Contents, Description, FORMAT, Sample};
use crate::key::Key;
use crate::layout::{Layout, matrix_head};
use crate::sums::records_per_block;

/// The letters of each k-mer, with its count or the words of its row.
pub type Records = BTreeMap<Vec<u8>, Vec<u64>>;

pub fn canonical(kmer: &[u8]) -> Vec<u8> {
    Vec::from_iter(kmer.iter().rev().map(|&it| LETTERS[usize::from(base_of(it).unwrap() ^ 3)])).min(kmer.to_vec())
}

/// Half of them begin alike, as those of a satellite do. The least and the greatest canonical k-mer may be among them.
pub fn draw_kmers(rng: &mut Rng, k: usize, kmers: usize) -> Vec<Vec<u8>> {
    let stem = Vec::from_iter((0..k - rng.usize(7..k)).map(|at| LETTERS[rng.usize(..=at.min(3))]));
    let extremes = [b"A".repeat(k), [b"T".repeat(k / 2), b"C".to_vec(), b"A".repeat(k / 2)].concat()];
    let draw = |_| {
        let mut kmer = if rng.bool() { stem.clone() } else { Vec::new() };
        kmer.resize_with(k, || LETTERS[rng.usize(..4)]);
        canonical(extremes.get(rng.usize(..kmers.max(3))).unwrap_or(&kmer))
    };
    (0..kmers).map(draw).collect()
}

pub fn table(max_count: u32) -> Contents {
    Contents::Table { min_count: 1, max_count, auto_min_count: 2, is_in_doubt: false }
}

pub fn matrix(names: impl Iterator<Item = usize>) -> Contents {
    let samples = names.map(|name| Sample { name: name.to_string(), min_count: 2, kmers: 0 }).collect();
    Contents::Matrix { min_samples: 0, samples, tables: Vec::new() }
}

fn number(letters: &[u8]) -> u64 {
    letters.iter().fold(0, |number, &letter| number << 2 | u64::from(base_of(letter).unwrap()))
}

pub fn matrix_bytes(k: usize, samples: usize, records: &Records) -> Vec<u8> {
    let words = records.iter().flat_map(|(kmer, row)| kmer.rchunks(32).map(number).chain(row.iter().copied()));
    matrix_head(k, samples).into_iter().chain(words.flat_map(u64::to_le_bytes)).collect()
}

pub fn sums_bytes(description: &Description, records: &Records) -> Vec<u8> {
    let (k, bound) = (description.k, u64::MAX / records_per_block(Layout::of(description)));
    let (mut words, mut checksum) = (vec![0; k.div_ceil(32) + 2], 0_u32);
    for (record, (kmer, values)) in (0..).zip(records) {
        if digest(k, kmer, values) <= bound {
            words.extend(kmer.rchunks(32).map(number).chain([record, checksum.into()]));
        }
        checksum = checksum.wrapping_add(digest(k, kmer, values) as u32);
    }
    words.extend(vec![u64::MAX; k.div_ceil(32)].into_iter().chain([records.len() as u64, checksum.into()]));
    words.into_iter().flat_map(u64::to_le_bytes).collect()
}

fn digest(k: usize, kmer: &[u8], values: &[u64]) -> u64 {
    with_width!(k, W => Key::of(Kmer::<W>::from_letters(kmer).unwrap(), k).digest(values))
}

pub fn describe(k: usize, contents: Contents, records: &Records) -> Description {
    let checksum = records.iter().map(|(kmer, values)| digest(k, kmer, values) as u32).fold(0, u32::wrapping_add);
    Description { format: FORMAT, k, kmers: records.len() as u64, checksum, contents }
}

pub fn save(folder: &Path, k: usize, contents: Contents, records: &Records) {
    let description = describe(k, contents, records);
    fs::create_dir_all(folder).unwrap();
    let write = |name, bytes: Vec<u8>| fs::write(folder.join(name), bytes).unwrap();
    let mut run = serde_json::to_value(&description).unwrap();
    run["thresholds_checksum"] = description.thresholds_checksum().into();
    write(RUN, run.to_string().into());
    write(KMER_SUMS, sums_bytes(&description, records));
    let Contents::Table { min_count, max_count, .. } = description.contents else {
        write(SAMPLE_NAMES, description.names().into());
        return write(MATRIX, matrix_bytes(k, description.samples().len(), records));
    };
    let (layout, mut index, mut bytes) = (Layout::of(&description), Vec::new(), Vec::new());
    for (record, (kmer, count)) in (0_u64..).zip(records) {
        let (prefix, suffix) = kmer.split_at(layout.prefix_bases);
        index.resize(number(prefix) as usize + 1, record.to_le_bytes());
        bytes.extend(suffix.chunks(4).map(|bases| number(bases) as u8));
        bytes.extend(&count[0].to_le_bytes()[..layout.value_bytes]);
    }
    index.resize(layout.prefixes() as usize, description.kmers.to_le_bytes());
    write(
        KMER_INDEX,
        [b"KMCP", index.as_flattened(), &layout.index_tail(description.kmers, min_count, max_count)].concat(),
    );
    write(KMER_RECORDS, [b"KMCS", &bytes[..], b"KMCS"].concat());
}
