//! A random genome with contigs, Hi-C pairs and a relative, and the truth about them.

use std::collections::BTreeMap;
use std::ops::Range;

use fastrand::Rng;
use thresh_reads::Batch;
use thresh_reference::Record;
use thresh_rules::chromosomes::scaffolds::complement;

const READ_LEN: usize = 100;

pub fn other_strand(letters: &[u8]) -> Vec<u8> {
    letters.iter().rev().copied().map(complement).collect()
}

/// Where some bases lie in the genome.
#[derive(Clone, Debug)]
pub struct Origin {
    pub chromosome: usize,
    pub bases: Range<usize>,
    pub is_reversed: bool,
}

pub struct Sample {
    pub rng: Rng,
    pub chromosomes: Vec<Vec<u8>>,
    pub contigs: Vec<Record>,
    /// The stretches that each contig consists of, by its name.
    pub origins: BTreeMap<String, Vec<Origin>>,
}

impl Sample {
    /// Cuts chromosomes of these lengths into contigs of lengths in a range, which are shuffled.
    pub fn new(seed: u64, lens: &[usize], contig_lens: Range<usize>) -> Self {
        let mut rng = Rng::with_seed(seed);
        let chromosomes = Vec::from_iter(lens.iter().map(|&len| (0..len).map(|_| b"ACGT"[rng.usize(..4)]).collect()));
        let mut all = Vec::new();
        for (chromosome, &len) in lens.iter().enumerate() {
            let mut start = 0;
            while start < len {
                let end = start + rng.usize(contig_lens.clone());
                let end = if end + contig_lens.start > len { len } else { end };
                all.push(vec![Origin {
                    chromosome,
                    bases: std::mem::replace(&mut start, end)..end,
                    is_reversed: rng.bool(),
                }]);
            }
        }
        rng.shuffle(&mut all);
        let mut sample = Self { rng, chromosomes, contigs: Vec::new(), origins: BTreeMap::new() };
        all.into_iter().for_each(|origins| sample.add_contig(origins));
        sample
    }

    fn letters(&self, Origin { chromosome, bases, is_reversed }: &Origin) -> Vec<u8> {
        let letters = &self.chromosomes[*chromosome][bases.clone()];
        if *is_reversed { other_strand(letters) } else { letters.to_vec() }
    }

    fn add_contig(&mut self, origins: Vec<Origin>) {
        let name = format!("c{}", self.origins.len());
        self.contigs.push((name.clone(), origins.iter().flat_map(|it| self.letters(it)).collect()));
        self.origins.insert(name, origins);
    }

    /// Replaces the longest contigs of the first two chromosomes by one. Gives its name, and where they meet in it.
    pub fn misjoin(&mut self) -> (String, usize) {
        let origins = [0, 1].map(|chromosome| {
            let own =
                (0..self.contigs.len()).filter(|&it| self.origins[&self.contigs[it].0][0].chromosome == chromosome);
            let longest = own.max_by_key(|&it| self.contigs[it].1.len()).unwrap();
            self.origins[&self.contigs.remove(longest).0][0].clone()
        });
        let place = origins[0].bases.len();
        self.add_contig(origins.into());
        (self.contigs.last().unwrap().0.clone(), place)
    }

    /// Replaces the one contig of the first chromosome by two, which lack some of its bases.
    pub fn lose(&mut self, bases: Range<usize>) {
        self.contigs.retain(|(name, _)| self.origins[name][0].chromosome != 0);
        for bases in [0..bases.start, bases.end..self.chromosomes[0].len()] {
            self.add_contig(vec![Origin { chromosome: 0, bases, is_reversed: false }]);
        }
    }

    /// Begins the second chromosome with a copy of so many of the last bases of the first. Each was one contig, and one new contig
    /// stands for both copies.
    pub fn collapse(&mut self, len: usize) {
        let start = self.chromosomes[0].len() - len;
        let copy = self.chromosomes[0][start..].to_vec();
        self.chromosomes[1][..len].copy_from_slice(&copy);
        self.contigs.retain(|(name, _)| self.origins[name][0].chromosome > 1);
        for (chromosome, bases) in [(0, 0..start), (0, start..start + len), (1, len..self.chromosomes[1].len())] {
            self.add_contig(vec![Origin { chromosome, bases, is_reversed: false }]);
        }
    }

    /// Gives every third contig a run in lower case, one of N and an IUPAC letter, and adds a sequence without letters.
    pub fn mark_letters(&mut self) {
        for (_, letters) in self.contigs.iter_mut().step_by(3) {
            let start = self.rng.usize(..letters.len() - 700);
            letters[start + 20..start + 120].fill(b'N');
            letters[start + 300] = b'R';
            letters[start + 100..start + 700].make_ascii_lowercase();
        }
        self.contigs.insert(2, ("empty".to_owned(), Vec::new()));
    }

    fn anywhere(&mut self) -> (usize, usize) {
        let chromosome = self.rng.usize(..self.chromosomes.len());
        (chromosome, self.rng.usize(..self.chromosomes[chromosome].len()))
    }

    /// Pairs of which this share is random. The distances of the others have a uniform logarithm, within a range.
    pub fn pairs(&mut self, count: usize, random_share: f64, distances: Range<f64>) -> Vec<Batch> {
        self.library(count, random_share, distances, None)
    }

    /// The same, with the given mates reversed. Otherwise each lies on any strand.
    pub fn library(
        &mut self,
        count: usize,
        random_share: f64,
        distances: Range<f64>,
        reversed: Option<[bool; 2]>,
    ) -> Vec<Batch> {
        let mut pairs = Vec::new();
        while pairs.len() < count {
            let first @ (chromosome, place) = self.anywhere();
            let distance = (distances.start * (distances.end / distances.start).powf(self.rng.f64())) as usize;
            let second = if self.rng.f64() < random_share { self.anywhere() } else { (chromosome, place + distance) };
            if [first, second].iter().all(|&(chromosome, place)| place + READ_LEN <= self.chromosomes[chromosome].len())
            {
                let mates = [(0, first), (1, second)].map(|(mate, (chromosome, place))| {
                    let is_reversed = reversed.map_or_else(|| self.rng.bool(), |it| it[mate]);
                    self.letters(&Origin { chromosome, bases: place..place + READ_LEN, is_reversed })
                });
                pairs.extend(std::iter::repeat_n(mates, 1 + usize::from(self.rng.u8(..10) == 0)));
            }
        }
        pairs.chunks(3000).map(|pairs| Batch::from_pairs(pairs.iter().cloned(), false)).collect()
    }

    /// Pairs of places that are about as far from their telomeres, in chromosomes of one length. A third are of one chromosome.
    pub fn folded(&mut self, count: usize) -> Batch {
        let last = self.chromosomes[0].len() - READ_LEN;
        let pairs = std::iter::repeat_with(|| {
            let (own, place) = self.anywhere();
            let other = if self.rng.u8(..3) == 0 { own } else { self.anywhere().0 };
            let level = if other != own && self.rng.bool() { place } else { last.checked_sub(place)? };
            let near =
                (level + self.rng.usize(..last / 5)).checked_sub(last / 10).filter(|&it| it.max(place) <= last)?;
            Some(
                [(own, place), (other, near)]
                    .map(|(chromosome, at)| self.chromosomes[chromosome][at..at + READ_LEN].to_vec()),
            )
        });
        Batch::from_pairs(pairs.flatten().take(count), false)
    }

    pub fn hic(&mut self, count: usize) -> Vec<Batch> {
        self.pairs(count, 0.25, 500.0..2e6)
    }

    /// The chromosomes, named `chr1` and so on, with so many substitutions for each base.
    pub fn relative(&mut self, divergence: f64) -> Vec<Record> {
        let mut mutate = |&letter: &u8| if self.rng.f64() < divergence { complement(letter) } else { letter };
        let named = (1..)
            .zip(&self.chromosomes)
            .map(|(number, it)| (format!("chr{number}"), it.iter().map(&mut mutate).collect()));
        named.collect()
    }
}
