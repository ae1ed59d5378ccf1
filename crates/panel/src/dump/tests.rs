//! Reads drawn tables and matrices, sound and damaged, through both kinds of dump.

use std::error::Error;
use std::fs;

use fastrand::Rng;
use tempfile::TempDir;

use thresh_files::out::KMER_SUMS;

use super::*;
use crate::plain::{self, Records, canonical};

struct Drawn {
    folder: TempDir,
    k: usize,
    /// A table has none.
    samples: usize,
    records: Records,
    sequences: Vec<Vec<u8>>,
}

impl Drawn {
    fn new(rng: &mut Rng, sizes: &[usize]) -> Self {
        let (k, kmers) = (15 + 2 * rng.usize(..=56), *rng.choice(sizes).unwrap());
        let samples = rng.choice([0, 0, 0, 0, 1, 64, 65, 700]).unwrap();
        let max_count = rng.choice([1, 255, 256, 65535, 1 << 20, u32::MAX]).unwrap();
        let kmers = plain::draw_kmers(rng, k, kmers + 1);
        let mut values = || match samples {
            0 => vec![rng.u64(1..=max_count.into())],
            _ => {
                (0..samples).step_by(64).map(|first| rng.u64(..) >> 64_usize.saturating_sub(samples - first)).collect()
            }
        };
        let records = Records::from_iter(kmers[1..].iter().map(|kmer| (kmer.clone(), values())));
        let (folder, contents) = (TempDir::new().unwrap(), [plain::matrix(0..samples), plain::table(max_count)]);
        plain::save(folder.path(), k, contents[usize::from(samples == 0)].clone(), &records);

        let mut piece = |_| [rng.choice(&kmers).unwrap(), rng.choice([&b""[..], b"N", b"acgu"]).unwrap()].concat();
        let sequences = Vec::from_iter((1..9).map(|pieces| Vec::from_iter((0..pieces).flat_map(&mut piece))));
        let record = |(name, letters)| format!(">s{name} more words\n{}\n", String::from_utf8_lossy(letters));
        let fasta = String::from_iter(sequences.iter().map(Vec::as_slice).enumerate().map(record));
        fs::write(folder.path().join("asked.fa"), fasta).unwrap();
        Self { folder, k, samples, records, sequences }
    }

    fn line(&self, kmer: &[u8]) -> String {
        let values = self.records.get(&canonical(kmer)).cloned().unwrap_or(vec![0; 1 + self.samples / 64]);
        let bits =
            String::from_iter((0..self.samples).map(|at| ['0', '1'][(values[at / 64] >> (at % 64) & 1) as usize]));
        format!("{}\t{}\n", String::from_utf8_lossy(kmer), if self.samples == 0 { values[0].to_string() } else { bits })
    }

    fn expected(&self) -> [String; 2] {
        let mut asked = String::new();
        for (name, letters) in self.sequences.iter().enumerate() {
            let letters = String::from_utf8_lossy(letters).to_uppercase().replace('U', "T");
            for (position, kmer) in (1..).zip(letters.as_bytes().windows(self.k)).filter(|it| !it.1.contains(&b'N')) {
                asked += &format!("s{name}\t{position}\t{}", self.line(kmer));
            }
        }
        [self.records.keys().map(|kmer| self.line(kmer)).collect(), asked]
    }

    fn looked_up(&self) -> Result<String, Box<dyn Error>> {
        let (saved, mut text) = (Saved::at(self.folder.path())?, Vec::new());
        dump_sequences::<Box<dyn Error>>(&saved, &self.folder.path().join("asked.fa"), &mut text)?;
        Ok(String::from_utf8(text)?)
    }

    fn dumps(&self) -> Result<[String; 2], Box<dyn Error>> {
        let (saved, mut all, mut asked) = (Saved::at(self.folder.path())?, Vec::new(), Vec::new());
        let looked_up = dump_sequences(&saved, &self.folder.path().join("asked.fa"), &mut asked);
        dump(&saved, &mut all)?;
        looked_up.map(|()| [all, asked].map(|text| String::from_utf8(text).unwrap()))
    }
}

#[test]
fn whatever_was_saved_is_printed() {
    for seed in 0..150 {
        let drawn = Drawn::new(&mut Rng::with_seed(seed), &[0, 1, 2, 129, 3000, 3000, 30_000]);
        assert!(drawn.dumps().unwrap() == drawn.expected(), "seed {seed}");
        fs::remove_file(drawn.folder.path().join(KMER_SUMS)).unwrap();
        assert!(drawn.looked_up().unwrap() == drawn.expected()[1], "seed {seed}, without sums");
    }
}

#[test]
fn a_k_mer_that_a_filtered_matrix_has_no_row_for_is_not_called_absent() {
    let (folder, asked) = (TempDir::new().unwrap(), "AAAAAAAAAAAAAACG");
    let Contents::Matrix { samples, tables, .. } = plain::matrix(0..3) else { unreachable!() };
    let records = Records::from([(asked.as_bytes()[..15].to_vec(), vec![0b011])]);
    plain::save(folder.path(), 15, Contents::Matrix { min_samples: 1, samples, tables }, &records);
    fs::write(folder.path().join("gene.fa"), format!(">gene\n{asked}\n")).unwrap();
    let mut text = Vec::new();
    dump_sequences::<Box<dyn Error>>(&Saved::at(folder.path()).unwrap(), &folder.path().join("gene.fa"), &mut text)
        .unwrap();
    assert_eq!(String::from_utf8(text).unwrap(), "gene\t1\tAAAAAAAAAAAAAAC\t110\ngene\t2\tAAAAAAAAAAAAACG\t???\n");
}

#[test]
fn any_damage_is_an_error_that_names_the_folder() {
    for seed in 0..600 {
        let mut rng = Rng::with_seed(seed);
        let drawn = Drawn::new(&mut rng, &[1, 300, 3000]);
        let path = rng.choice(Vec::from_iter(Saved::at(drawn.folder.path()).unwrap().files())).unwrap();
        let sound = fs::read(&path).unwrap();
        // Most of an index is the bins of its signatures.
        let end = if path.ends_with(thresh_files::out::KMER_INDEX) && rng.u8(..4) > 0 {
            sound.len() - (1 << 20)
        } else {
            sound.len()
        };
        let (mut bytes, at) = (sound.clone(), rng.usize(..end));
        match rng.usize(..5) {
            0 => bytes.truncate(at),
            1 => bytes[at..end.min(at + 4096)].fill(rng.choice([0, 255]).unwrap()),
            2 => rng.fill(&mut bytes[at..end.min(at + 4096)]),
            _ => bytes[at] ^= 1 << rng.u8(..8),
        }
        fs::write(&path, &bytes).unwrap();
        let folder = drawn.folder.path().display().to_string();
        assert_eq!(
            drawn.dumps().is_err_and(|error| error.to_string().contains(&folder)),
            bytes != sound,
            "seed {seed}"
        );
    }
}

#[test]
fn a_lookup_among_damaged_blocks_or_sums_is_right_or_an_error() {
    let mut outcomes = [0, 0];
    for seed in 0..500 {
        let mut rng = Rng::with_seed(seed);
        let drawn = Drawn::new(&mut rng, &[1, 300, 3000]);
        let saved = Saved::at(drawn.folder.path()).unwrap();
        let path = rng.choice(Vec::from_iter(saved.files().take(1).chain([saved.folder.join(KMER_SUMS)]))).unwrap();
        let mut bytes = fs::read(&path).unwrap();
        let (at, end) = (rng.usize(..bytes.len()), bytes.len());
        match rng.usize(..4) {
            0 => bytes[at..end.min(at + 40)].fill(rng.choice([0, 255]).unwrap()),
            1 => bytes.copy_within(at..end.min(at + 24), at.saturating_sub(24)),
            _ => bytes[at] ^= 1 << rng.u8(..8),
        }
        fs::write(&path, &bytes).unwrap();
        let text = drawn.looked_up().ok();
        outcomes[usize::from(text.is_some())] += 1;
        assert!(text.is_none_or(|text| text == drawn.expected()[1]), "seed {seed}");
    }
    assert!(outcomes.iter().all(|&times| times > 50), "{outcomes:?}");
}

#[test]
fn a_lookup_does_not_read_the_other_blocks() {
    let (folder, mut rng) = (TempDir::new().unwrap(), Rng::with_seed(1));
    let records = Records::from_iter(plain::draw_kmers(&mut rng, 31, 50_000).into_iter().map(|kmer| (kmer, vec![7])));
    plain::save(folder.path(), 31, plain::table(255), &records);
    let (saved, asked) = (Saved::at(folder.path()).unwrap(), String::from_utf8_lossy(records.keys().nth(100).unwrap()));
    fs::write(folder.path().join("asked.fa"), format!(">a\n{asked}\n")).unwrap();
    let path = saved.files().next().unwrap();
    let mut bytes = fs::read(&path).unwrap();
    let end = bytes.len() - 4;
    bytes[end / 4..end].fill(0);
    fs::write(path, bytes).unwrap();
    let mut text = Vec::new();
    dump_sequences::<Box<dyn Error>>(&saved, &folder.path().join("asked.fa"), &mut text).unwrap();
    assert_eq!(String::from_utf8(text).unwrap(), format!("a\t1\t{asked}\t7\n"));
}

#[test]
fn no_edit_of_a_description_gives_other_k_mers() {
    for seed in 0..300 {
        let mut rng = Rng::with_seed(seed);
        let drawn = Drawn::new(&mut rng, &[200]);
        let path = drawn.folder.path().join(thresh_files::out::RUN);
        let mut fields: serde_json::Map<_, _> = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        let (field, value) =
            (rng.usize(..fields.len()), rng.choice([0, 1, 2, 31, 129, 65535, 1 << 40, u64::MAX]).unwrap());
        *fields.values_mut().nth(field).unwrap() = value.into();
        fs::write(path, serde_json::to_vec(&fields).unwrap()).unwrap();
        assert!(drawn.dumps().ok().is_none_or(|dumps| dumps == drawn.expected()), "seed {seed}");
    }
}
