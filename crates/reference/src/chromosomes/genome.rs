//! Sequences end to end, and their seeds.

use std::collections::BTreeSet;
use std::iter::repeat;
use std::ops::Range;

use foldhash::HashMap;
use thresh_dna::base_of;
use thresh_rules::chromosomes::Position;
use thresh_rules::chromosomes::outline::Outline;
use thresh_rules::chromosomes::seeds::{Copies, Seeding, Site};
use thresh_rules::hifi::END_BASES;

use crate::Record;

pub(super) struct Genome {
    pub letters: Vec<u8>,
    /// The name and the positions of each sequence that has any letters.
    pub sequences: Vec<(String, Range<Position>)>,
}

impl Genome {
    pub fn new(records: &[Record]) -> Self {
        let (mut letters, mut sequences) = (Vec::new(), Vec::new());
        for (name, more) in records.iter().filter(|it| !it.1.is_empty()) {
            sequences.push((name.clone(), letters.len() as u64..(letters.len() + more.len()) as u64));
            letters.extend(more);
        }
        Self { letters, sequences }
    }

    pub fn outlines(&self) -> Vec<Outline> {
        let outline = |(_, bases): &(String, Range<Position>)| {
            let letters = &self.letters[bases.start as usize..bases.end as usize];
            let len = letters.len().min(END_BASES);
            let unknown = bases.clone().zip(letters).filter(|it| it.1.eq_ignore_ascii_case(&b'N'));
            Outline::new(
                bases.clone(),
                [&letters[..len], &letters[letters.len() - len..]],
                unknown.map(|(at, _)| at..at + 1).collect(),
            )
        };
        self.sequences.iter().map(outline).collect()
    }

    pub fn sequence_at(&self, position: Position) -> usize {
        self.sequences.partition_point(|it| it.1.end <= position)
    }

    /// The site of each seed that has just one, by its key. Also gives the copies of all.
    pub fn unique_seeds(&self, seedings: &BTreeSet<Seeding>) -> (HashMap<u64, Site>, Copies) {
        let mut sites = HashMap::default();
        for (seeding, (_, Range { start, end })) in seedings.iter().flat_map(|it| repeat(it).zip(&self.sequences)) {
            let mut first = *start;
            for stretch in self.letters[*start as usize..*end as usize].split(|&letter| base_of(letter).is_none()) {
                let mut words = vec![0_u64; stretch.len() + 1];
                for (at, &letter) in stretch.iter().enumerate().rev() {
                    words[at] = words[at + 1] << 2 | base_of(letter).map_or(0, u64::from);
                }
                seeding.for_each(
                    0..stretch.len(),
                    1,
                    |at| words[at],
                    |seed| {
                        sites.entry(seed.key).or_insert((Site::of(seed, first), 0_u64)).1 += 1;
                    },
                );
                first += stretch.len() as u64 + 1;
            }
        }
        let copies = Copies([1, 2].map(|count| count * sites.values().filter(|it| it.1 == count).count() as u64));
        (sites.into_iter().filter(|it| it.1.1 == 1).map(|(key, (site, _))| (key, site)).collect(), copies)
    }
}
