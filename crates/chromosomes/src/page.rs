//! Letters of a genome, packed as bases, with what those alone do not say.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use thresh_dna::narrow;
use thresh_graph::Sequence;
use thresh_reads::Spelling;
use thresh_rules::chromosomes::scaffolds::complement;
use thresh_shuffle::{Compact, Record, Word};

/// What is known of some letters besides their bases. All places count from the first.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Marks {
    /// So many letters at the start are in the page before too, so that each seed is whole in one of the two.
    pub repeated: u32,
    /// The runs of bases, none of which spans two sequences.
    pub stretches: Vec<Range<u32>>,
    pub spelling: Spelling,
}

pub(crate) struct Page<'a> {
    pub bases: Sequence<'a>,
    pub marks: Marks,
}

impl Page<'_> {
    /// Lends some of the letters, which can be spelt but have no seeds.
    fn with_part(&self, range: Range<usize>, work: impl FnOnce(Page)) {
        let marks =
            Marks { spelling: self.marks.spelling.part(narrow(range.start)..narrow(range.end)), ..Marks::default() };
        work(Page { bases: self.bases.part(range).sequence(), marks });
    }

    /// Appends the record of some of the letters.
    pub fn write_part(&self, range: Range<usize>, out: &mut Vec<Word>) {
        self.with_part(range, |part| part.write(out));
    }

    /// Spells some of them.
    pub fn letters(&self, range: Range<usize>) -> Vec<u8> {
        let mut letters = Vec::new();
        self.with_part(range, |part| part.spell(false, &mut letters));
        letters
    }

    /// Appends the letters of either strand.
    pub fn spell(&self, is_reversed: bool, out: &mut Vec<u8>) {
        if self.marks.spelling.is_plain() {
            return self.bases.reversed_if(is_reversed).write_letters(out);
        }
        let first = out.len();
        self.bases.write_letters(out);
        self.marks.spelling.apply(&mut out[first..]);
        if is_reversed {
            out[first..].reverse();
            out[first..].iter_mut().for_each(|letter| *letter = complement(*letter));
        }
    }
}

impl<'a> Record<'a> for Page<'a> {
    fn write(&self, out: &mut Vec<Word>) {
        self.bases.write(out);
        Compact(&self.marks).append_to(out);
    }

    fn take(words: &mut &'a [Word]) -> Self {
        let (bases, Compact(marks)) = Record::take(words);
        Self { bases, marks }
    }
}
