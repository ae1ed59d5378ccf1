//! How some letters differ from the ACGT that their packed bases spell.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The runs of letters in lower case, and those of each letter other than ACGT. Each list is ascending.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spelling {
    /// Assemblies mark repeats or doubtful bases so.
    pub lower_case: Vec<Range<u32>>,
    /// Each with its letter in upper case.
    pub other_letters: Vec<(Range<u32>, u8)>,
}

impl Spelling {
    /// Whether all letters are ACGT.
    pub fn is_plain(&self) -> bool {
        self.lower_case.is_empty() && self.other_letters.is_empty()
    }

    /// Adds some letters, of which the first has this place.
    pub fn add(&mut self, first: u32, letters: &[u8]) {
        const BLOCK: usize = 64;
        let is_plain = |letter: u8| (letter == b'A') | (letter == b'C') | (letter == b'G') | (letter == b'T');
        let blocks = (first..).step_by(BLOCK).zip(letters.chunks(BLOCK));
        for (first, block) in blocks.filter(|(_, block)| !block.iter().fold(true, |all, &it| all & is_plain(it))) {
            for (at, &letter) in (first..).zip(block) {
                let upper = letter.to_ascii_uppercase();
                match self.lower_case.last_mut() {
                    _ if letter == upper => {}
                    Some(run) if run.end == at => run.end += 1,
                    _ => self.lower_case.push(at..at + 1),
                }
                match self.other_letters.last_mut() {
                    _ if is_plain(upper) => {}
                    Some((run, last)) if run.end == at && *last == upper => run.end += 1,
                    _ => self.other_letters.push((at..at + 1, upper)),
                }
            }
        }
    }

    /// That of some of the letters by themselves.
    pub fn part(&self, Range { start, end }: Range<u32>) -> Self {
        let within =
            |run: &Range<u32>| (run.start < end).then(|| run.start.max(start) - start..run.end.min(end) - start);
        let lower_case = &self.lower_case[self.lower_case.partition_point(|run| run.end <= start)..];
        let others = &self.other_letters[self.other_letters.partition_point(|(run, _)| run.end <= start)..];
        Self {
            lower_case: lower_case.iter().map_while(within).collect(),
            other_letters: others.iter().map_while(|(run, letter)| Some((within(run)?, *letter))).collect(),
        }
    }

    /// Turns the letters that the bases spell into those that were added.
    pub fn apply(&self, letters: &mut [u8]) {
        let places = |run: &Range<u32>| run.start as usize..run.end as usize;
        self.other_letters.iter().for_each(|(run, letter)| letters[places(run)].fill(*letter));
        self.lower_case.iter().for_each(|run| letters[places(run)].make_ascii_lowercase());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Batch;

    #[test]
    fn any_part_of_any_letters_is_spelt_as_it_was() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..200 {
            let run = |rng: &mut fastrand::Rng| vec![*rng.choice(b"ACGTACGTacgtNnRyU-*").unwrap(); rng.usize(1..90)];
            let letters = Vec::from_iter((0..12).flat_map(|_| run(&mut rng)));
            let (mut spelling, cut) = (Spelling::default(), rng.usize(..letters.len()));
            spelling.add(0, &letters[..cut]);
            spelling.add(cut as u32, &letters[cut..]);
            let start = rng.usize(..letters.len());
            let end = rng.usize(start + 1..=letters.len());
            let mut spelt = Batch::from_reads([&letters[start..end]], true).reads().next().unwrap();
            spelling.part(start as u32..end as u32).apply(&mut spelt);
            assert_eq!(spelt, letters[start..end]);
        }
    }
}
