//! Counts k-mers and builds a matrix plainly, with none of the code that `count` and `matrix` use.

use std::collections::BTreeMap;

use super::{random_letters, reverse_complement};

/// The count of each canonical k-mer.
pub type Counts = BTreeMap<String, u64>;

pub fn count<'a>(reads: impl IntoIterator<Item = &'a str>, k: usize, min_count: u64) -> Counts {
    let mut counts = Counts::new();
    for stretch in reads.into_iter().flat_map(|read| read.split(|letter| !"ACGT".contains(letter))) {
        let other = reverse_complement(stretch);
        for end in k..=stretch.len() {
            *counts
                .entry(std::cmp::min(&stretch[end - k..end], &other[other.len() - end..][..k]).to_owned())
                .or_default() += 1;
        }
    }
    counts.retain(|_, count| *count >= min_count);
    counts
}

/// What `thresh dump` should print.
pub fn text_of(counts: &Counts) -> String {
    counts.iter().map(|(kmer, count)| format!("{kmer}\t{count}\n")).collect()
}

/// For each k-mer that is present in so many samples and absent from as many, a 0 or a 1 for each sample.
pub fn rows(samples: &[Counts], min_samples: usize) -> BTreeMap<&str, String> {
    let mut rows = BTreeMap::new();
    for (sample, counts) in samples.iter().enumerate() {
        for kmer in counts.keys() {
            rows.entry(kmer.as_str()).or_insert_with(|| "0".repeat(samples.len())).replace_range(sample..=sample, "1");
        }
    }
    rows.retain(|_, row| ['0', '1'].iter().all(|&bit| row.matches(bit).count() >= min_samples));
    rows
}

/// The bytes of `kmers.table`.
pub fn matrix(samples: &[Counts], k: usize, min_samples: usize) -> Vec<u8> {
    let magic = [0xaa, 0xbb, 0xcc, if k <= 31 { 0xdd } else { 0xde }];
    let mut bytes = [&magic[..], &(samples.len() as u64).to_le_bytes(), &(k as u32).to_le_bytes()].concat();
    for (kmer, row) in rows(samples, min_samples) {
        let base = |letter: &u8| b"ACGT".iter().position(|it| it == letter).unwrap() as u64;
        let key = kmer.as_bytes().rchunks(32).map(|letters| letters.iter().fold(0, |word, it| word << 2 | base(it)));
        let bits =
            row.as_bytes().chunks(64).map(|bits| bits.iter().rfold(0, |word, it| word << 1 | u64::from(it - b'0')));
        bytes.extend(key.chain(bits).flat_map(u64::to_le_bytes));
    }
    bytes
}

/// The reads of one accession, as FASTA. Accessions with the same number of bases differ by SNPs, some common and some rare.
pub fn accession(number: usize, bases: usize, coverage: usize) -> String {
    let (mut of_all, mut rng) = (fastrand::Rng::with_seed(0), fastrand::Rng::with_seed(1 + number as u64));
    let letter = |_| {
        let (alleles, frequency) = (random_letters(&mut of_all, 2), of_all.f64() * f64::from(of_all.u8(..80) == 0));
        alleles.as_bytes()[usize::from(rng.f64() < frequency)] as char
    };
    let genome = String::from_iter((0..bases).map(letter));
    let read = |_| {
        let mut read = genome[rng.usize(..=bases - 100)..][..100].to_owned();
        if let at @ ..100 = rng.usize(..300) {
            read.replace_range(at..=at, ["A", "C", "G", "T", "N"][rng.usize(..5)]);
        }
        format!(">r\n{}\n", if rng.bool() { reverse_complement(&read) } else { read })
    };
    (0..bases * coverage / 100).map(read).collect()
}
