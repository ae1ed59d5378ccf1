//! Names the scaffolds, so that none has the name of another or of a contig. AGP tells them apart by nothing else.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::relative::Guide;
use super::scaffolds::{Evidence, Section, Writer};
use crate::Options;
use crate::format::Names;

/// This follows the name of a guide, for as long as that is taken.
const LIKE: &str = "_like";
/// This follows all numbers, if the contigs are the numbered scaffolds of an earlier job.
const NEW: &str = "_new";
/// A chromosome of Hi-C is named after a guide only if one part in so many of it lies there, and covers one in so many of that.
const PARTS_OF_CHROMOSOME: u64 = 4;
const PARTS_OF_GUIDE: u64 = 10;

/// The names of contigs that a scaffold might get.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Taken {
    after_guides: BTreeSet<String>,
    /// One more than the most times that [`NEW`] follows the number in one.
    rounds: usize,
}

impl Taken {
    /// Adds up those of two sets of contigs.
    pub fn merge(mut self, other: Self) -> Self {
        self.after_guides.extend(other.after_guides);
        Self { rounds: self.rounds.max(other.rounds), ..self }
    }
}

/// The names that the scaffolds would have if no contig did.
pub struct Wishes {
    evidence: Evidence,
    numbered: Names,
    /// The scaffolds that are named after a guide, by their numbers.
    named: BTreeMap<u64, String>,
    /// Those names without any [`LIKE`].
    stems: BTreeSet<String>,
}

impl Wishes {
    /// Each guide gives its name to the chromosome that has the most bases in it. None of the chromosomes is empty.
    pub fn new(options: &Options, evidence: Evidence, chromosomes: &[Section], guides: &[Guide]) -> Self {
        let mut heirs = BTreeMap::new();
        for (number, section) in (0..).zip(chromosomes) {
            let is_akin = |&(guide, bases): &(usize, u64)| {
                let len = guides[guide].bases.end - guides[guide].bases.start;
                PARTS_OF_CHROMOSOME * bases >= section.totals.bases() && PARTS_OF_GUIDE * bases >= len
            };
            if let Some((guide, bases)) = section.guide.filter(|it| evidence == Evidence::Relative || is_akin(it)) {
                let heir = heirs.entry(guide).or_insert((0, 0));
                *heir = (bases, number).max(*heir);
            }
        }
        // A line of AGP that begins with `#` is a comment.
        let name = |guide: &str| guide.strip_prefix('#').map_or(guide.to_owned(), |rest| format!("_{rest}"));
        let named =
            BTreeMap::from_iter(heirs.into_iter().map(|(guide, (_, number))| (number, name(&guides[guide].name))));
        let stems = named.values().map(|it| it.trim_end_matches(LIKE).to_owned()).collect();
        Self { evidence, numbered: Names::of_scaffolds(options), named, stems }
    }

    /// How often [`NEW`] follows the number, if a name is that of a numbered scaffold.
    fn rounds_of(&self, name: &str) -> Option<usize> {
        let stem = name.trim_end_matches(NEW);
        self.numbered.has(stem).then_some((name.len() - stem.len()) / NEW.len())
    }

    /// Those that some contigs have.
    pub fn taken_by<'a>(&self, contigs: impl IntoIterator<Item = &'a str>) -> Taken {
        let mut taken = Taken::default();
        for name in contigs {
            taken.rounds = taken.rounds.max(self.rounds_of(name).map_or(0, |it| it + 1));
            taken.after_guides.extend(self.stems.contains(name.trim_end_matches(LIKE)).then(|| name.to_owned()));
        }
        taken
    }

    /// Takes those that any contig has.
    pub fn settle(mut self, Taken { after_guides: mut taken, rounds }: Taken) -> Writer {
        let mut named = std::mem::take(&mut self.named);
        for name in named.values_mut() {
            while self.rounds_of(name).is_some() || !taken.insert(name.clone()) {
                name.push_str(LIKE);
            }
        }
        Writer { evidence: self.evidence, numbered: self.numbered, suffix: NEW.repeat(rounds), named }
    }
}
