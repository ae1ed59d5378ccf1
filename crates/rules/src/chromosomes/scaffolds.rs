//! The text of `scaffolds.fa`, `scaffolds.agp` and `doubts.tsv`, once the pieces have been put in order.
//!
//! The chromosomes come first: those of Hi-C from the longest on, and those of a relative in its order. Each other piece follows
//! as a scaffold of its own, in the order of the contigs. Pieces of one contig that have come to lie as they did there are one again.
//! Each letter of each contig is in exactly one scaffold, but for a run of N at which it has been cut.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{AddAssign, Range};

use serde::{Deserialize, Serialize};

use super::Position;
use super::order::Seat;
use super::relative::{LEAST_DISAGREEING_BASES, Match, heaviest_chain};
use crate::format::{Names, write_number};

/// The length of every gap. AGP asks for this one if the true length is unknown.
pub const GAP: u64 = 100;
/// The first line of `doubts.tsv`.
pub const DOUBTS_HEADER: &[u8] = b"scaffold\tstart\tend\tcontig\tcontig_start\tcontig_end\tstrand\tdoubts\n";

/// What has ordered the contigs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Evidence {
    /// The sample's own contacts.
    HiC,
    /// The genome of a relative.
    Relative,
}

/// A piece on its way into a scaffold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Component {
    /// The name of its contig.
    pub name: String,
    /// The positions of that contig.
    pub contig: Range<Position>,
    /// Its own.
    pub bases: Range<Position>,
    /// Its contig has been cut at so many N, which follow it there and are in no scaffold.
    pub gap: u64,
    /// Its chromosome, if it has one. Of the offsets, only the order matters.
    pub seat: Option<Seat>,
    /// Where it lies in the relative, if that is known.
    pub in_relative: Option<Match>,
}

impl Component {
    /// The number of its bases.
    #[expect(clippy::len_without_is_empty, reason = "a piece is never empty")]
    pub fn len(&self) -> u64 {
        self.bases.end - self.bases.start
    }

    /// Whether its scaffold has its other strand.
    pub fn is_reversed(&self) -> bool {
        self.seat.is_some_and(|seat| seat.is_reversed)
    }

    /// It sorts those of one chromosome.
    fn key(&self) -> [u64; 2] {
        [self.seat.map_or(0, |seat| seat.offset), self.bases.start]
    }

    /// Takes in the next component of its scaffold, if the two lie as they did in one contig.
    fn absorb(&mut self, next: &Self) -> bool {
        let is_reversed = self.is_reversed();
        let [first, second] = if is_reversed { [next, &*self] } else { [&*self, next] };
        if self.contig != next.contig
            || is_reversed != next.is_reversed()
            || first.bases.end + first.gap != second.bases.start
        {
            return false;
        }
        (self.bases, self.gap) = (first.bases.start..second.bases.end, second.gap);
        if let (Some(seat), Some(next)) = (&mut self.seat, next.seat) {
            seat.is_strand_doubtful &= next.is_strand_doubtful;
            seat.weak_joins[usize::from(!is_reversed)] = next.weak_joins[usize::from(!is_reversed)];
        }
        true
    }
}

impl Match {
    /// The seat that it gives a piece, where the relative is the evidence.
    pub fn seat(self) -> Seat {
        Seat { scaffold: self.guide as u64, offset: self.middle, is_reversed: self.is_reversed, ..Seat::default() }
    }
}

/// A component in its place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// What it holds.
    pub component: Component,
    /// The number of its scaffold in its [`Section`], or in the file.
    pub scaffold: u64,
    /// The letters of the scaffolds before that one, in the section or in the file.
    pub letters_before: u64,
    /// The letters of its scaffold.
    pub scaffold_len: u64,
    /// The number of components before it in the scaffold.
    pub rank: u64,
    /// The letters before it there.
    pub start: u64,
    /// Whether it disagrees with the relative.
    pub disagrees: bool,
}

impl Row {
    /// Its letters among those of all scaffolds.
    pub fn letters(&self) -> Range<u64> {
        let first = self.letters_before + self.start;
        first..first + self.component.len()
    }

    /// Whether it ends its scaffold.
    pub fn is_last(&self) -> bool {
        self.start + self.component.len() == self.scaffold_len
    }

    /// Counts from the start of the file, given the totals of all sections before its own.
    pub fn after(self, before: &Totals) -> Self {
        Self {
            scaffold: before.scaffolds + self.scaffold,
            letters_before: before.letters + self.letters_before,
            ..self
        }
    }

    /// Whether the join before it is weak, and the one after it.
    fn weak_joins(&self) -> [bool; 2] {
        let Seat { weak_joins, is_reversed, .. } = self.component.seat.unwrap_or_default();
        let [before, after] = [is_reversed, !is_reversed].map(|end| weak_joins[usize::from(end)]);
        [before && self.rank > 0, after && !self.is_last()]
    }

    fn doubts(&self) -> impl Iterator<Item = &'static str> {
        let (Component { contig, bases, seat, .. }, [before, after]) = (&self.component, self.weak_joins());
        let doubts = [
            (contig != bases, "cut"),
            (before, "weak-join-before"),
            (after, "weak-join-after"),
            (seat.is_some_and(|it| it.is_strand_doubtful), "strand"),
            (self.disagrees, "unlike-relative"),
        ];
        doubts.into_iter().filter(|it| it.0).map(|it| it.1)
    }
}

/// What some scaffolds hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// Their number.
    pub scaffolds: u64,
    /// Their letters, with those of the gaps.
    pub letters: u64,
    /// The joins in them, each of which has a gap.
    pub joins: u64,
    /// Those of them that few contacts support.
    pub weak_joins: u64,
    /// The cuts in contigs.
    pub cuts: u64,
    /// The components that disagree with the relative.
    pub unlike_relative: u64,
}

impl Totals {
    /// The bases of contigs in them.
    pub fn bases(&self) -> u64 {
        self.letters - GAP * self.joins
    }

    fn count(&mut self, row: &Row) {
        self.scaffolds += u64::from(row.rank == 0);
        self.letters += row.component.len() + if row.rank == 0 { 0 } else { GAP };
        self.joins += u64::from(row.rank > 0);
        self.weak_joins += u64::from(row.weak_joins()[0]);
        self.cuts += u64::from(row.component.bases.start != row.component.contig.start);
        self.unlike_relative += u64::from(row.disagrees);
    }
}

impl AddAssign for Totals {
    fn add_assign(&mut self, other: Self) {
        self.scaffolds += other.scaffolds;
        self.letters += other.letters;
        self.joins += other.joins;
        self.weak_joins += other.weak_joins;
        self.cuts += other.cuts;
        self.unlike_relative += other.unlike_relative;
    }
}

/// What is known of a chromosome, or of the unplaced pieces of some consecutive contigs, without their rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Section {
    /// What it holds.
    pub totals: Totals,
    /// The guide in which most of a chromosome lies, and the bases that lie there.
    pub guide: Option<(usize, u64)>,
}

/// Where the components of a chromosome lie in the relative.
#[derive(Default)]
pub struct Matches {
    /// The bases that lie in each guide, on the same strand and on the other.
    strands: BTreeMap<usize, [u64; 2]>,
    /// The offset and the first position of each long one, with its match.
    long: Vec<([u64; 2], Match)>,
}

impl Matches {
    /// Counts one of the components.
    pub fn add(&mut self, component: &Component) {
        if let Some(found) = component.in_relative {
            let strand = usize::from(found.is_reversed != component.is_reversed());
            self.strands.entry(found.guide).or_default()[strand] += found.bases;
            self.long.extend((found.bases >= LEAST_DISAGREEING_BASES).then(|| (component.key(), found)));
        }
    }
}

/// Lays out one chromosome row by row, on the strand on which most of it lies in the relative.
pub struct Chromosome {
    section: Section,
    is_turned: bool,
    /// The keys of the long components that are out of the order of its guide.
    moved: BTreeSet<[u64; 2]>,
    /// It may still grow.
    last: Option<Row>,
}

fn turned_if(is_turned: bool, key: [u64; 2]) -> [u64; 2] {
    key.map(|it| if is_turned { !it } else { it })
}

impl Chromosome {
    /// Takes the matches of all its components.
    pub fn new(Matches { strands, mut long }: Matches) -> Self {
        let most = strands.into_iter().max_by_key(|(_, bases)| bases[0] + bases[1]);
        let section = Section { guide: most.map(|(guide, bases)| (guide, bases[0] + bases[1])), ..Section::default() };
        let is_turned = most.is_some_and(|(_, [same, other])| other > same);
        long.retain(|it| most.is_some_and(|(guide, _)| guide == it.1.guide));
        long.sort_unstable_by_key(|it| turned_if(is_turned, it.0));
        let chain = heaviest_chain(long.iter().map(|(_, it)| (it.middle, it.bases)));
        let moved = (0..long.len()).filter(|it| chain.binary_search(it).is_err()).map(|it| long[it].0).collect();
        Self { section, is_turned, moved, last: None }
    }

    /// Gives the keys in whose order the components must be added.
    pub fn key_of(&self) -> impl Fn(&Component) -> [u64; 2] + use<> {
        let is_turned = self.is_turned;
        move |component| turned_if(is_turned, component.key())
    }

    /// Adds the next component, and gives the row before it if that is now complete. No row has its [`Row::scaffold_len`] yet.
    pub fn add(&mut self, mut component: Component) -> Option<Row> {
        component.seat.iter_mut().for_each(|seat| seat.is_reversed ^= self.is_turned);
        let disagrees = component.in_relative.is_some_and(|it| {
            it.disagrees
                || self.section.guide.is_some_and(|guide| guide.0 != it.guide)
                || self.moved.contains(&component.key())
                || it.bases >= LEAST_DISAGREEING_BASES && it.is_reversed != component.is_reversed()
        });
        if let Some(last) = &mut self.last
            && last.component.absorb(&component)
        {
            last.disagrees |= disagrees;
            return None;
        }
        let (rank, start) = self.last.as_ref().map_or((0, 0), |it| (it.rank + 1, it.letters().end + GAP));
        let row = Row { component, scaffold: 0, letters_before: 0, scaffold_len: 0, rank, start, disagrees };
        self.last.replace(row).inspect(|row| self.section.totals.count(row))
    }

    /// Gives the last row too.
    pub fn finish(mut self) -> (Section, Option<Row>) {
        self.last.iter().for_each(|row| self.section.totals.count(row));
        (self.section, self.last)
    }
}

impl Section {
    /// The chromosomes are in the order of these, and otherwise of their numbers.
    pub fn rank(&self, evidence: Evidence) -> Option<Reverse<u64>> {
        (evidence == Evidence::HiC).then_some(Reverse(self.totals.letters))
    }

    /// Lays out a chromosome whose components are all at hand.
    pub fn of_chromosome(mut components: Vec<Component>) -> (Self, Vec<Row>) {
        let mut matches = Matches::default();
        components.iter().for_each(|it| matches.add(it));
        let mut chromosome = Chromosome::new(matches);
        components.sort_unstable_by_key(chromosome.key_of());
        let rows = Vec::from_iter(components.into_iter().filter_map(|it| chromosome.add(it)));
        let (section, last) = chromosome.finish();
        (section, rows.into_iter().chain(last).map(|row| Row { scaffold_len: section.totals.letters, ..row }).collect())
    }

    /// Lays out unplaced components, which are in the order of their positions.
    pub fn of_unplaced(mut components: Vec<Component>) -> (Self, Vec<Row>) {
        components.dedup_by(|next, last| last.absorb(next));
        let mut totals = Totals::default();
        let rows = components.into_iter().map(|component| {
            let (Totals { scaffolds: scaffold, letters: letters_before, .. }, scaffold_len) = (totals, component.len());
            let row = Row { component, scaffold, letters_before, scaffold_len, rank: 0, start: 0, disagrees: false };
            totals.count(&row);
            row
        });
        let rows = rows.collect();
        (Self { totals, guide: None }, rows)
    }
}

/// Writes the lines about the scaffolds, once their [names](super::names) are settled.
pub struct Writer {
    pub(super) evidence: Evidence,
    pub(super) numbered: Names,
    /// It follows each number.
    pub(super) suffix: String,
    /// The scaffolds that are named after a guide, by their numbers.
    pub(super) named: BTreeMap<u64, String>,
}

impl Writer {
    /// The name of the scaffold with this number.
    pub fn name(&self, scaffold: u64) -> String {
        let mut name = Vec::new();
        self.write_name(&mut name, scaffold);
        String::from_utf8_lossy(&name).into_owned()
    }

    pub(super) fn write_name(&self, out: &mut Vec<u8>, scaffold: u64) {
        match self.named.get(&scaffold) {
            Some(name) => out.extend_from_slice(name.as_bytes()),
            None => {
                self.numbered.write(out, b"", scaffold);
                out.extend_from_slice(self.suffix.as_bytes());
            }
        }
    }

    /// Appends the line of FASTA that begins the scaffold of a row. Its letters follow on one line.
    pub fn write_header(&self, out: &mut Vec<u8>, row: &Row) {
        out.push(b'>');
        self.write_name(out, row.scaffold);
        write_number(out, b" LN:i:", row.scaffold_len);
        out.push(b'\n');
    }

    /// Appends the line of `scaffolds.sizes`, if the row begins a scaffold.
    pub fn write_size(&self, out: &mut Vec<u8>, row: &Row) {
        if row.rank == 0 {
            self.write_name(out, row.scaffold);
            write_number(out, b"\t", row.scaffold_len);
            out.push(b'\n');
        }
    }

    /// Appends a row's line of AGP, after that of the gap before it.
    pub fn write_agp(&self, out: &mut Vec<u8>, row: &Row) {
        if row.rank > 0 {
            self.write_place(out, row.scaffold, row.start - GAP..row.start);
            write_number(out, b"\t", 2 * row.rank);
            write_number(out, b"\tU\t", GAP);
            out.extend_from_slice(match self.evidence {
                Evidence::HiC => b"\tscaffold\tyes\tproximity_ligation\n",
                Evidence::Relative => b"\tscaffold\tyes\talign_genus\n",
            });
        }
        self.write_place(out, row.scaffold, row.start..row.start + row.component.len());
        write_number(out, b"\t", 2 * row.rank + 1);
        out.extend_from_slice(b"\tW\t");
        write_component(out, &row.component);
        out.push(b'\n');
    }

    /// Appends its line of `doubts.tsv`, if it has one.
    pub fn write_doubts(&self, out: &mut Vec<u8>, row: &Row) {
        let doubts = Vec::from_iter(row.doubts());
        if !doubts.is_empty() {
            out.extend(guard_of(&self.name(row.scaffold)));
            self.write_place(out, row.scaffold, row.start..row.start + row.component.len());
            out.push(b'\t');
            out.extend(guard_of(&row.component.name));
            write_component(out, &row.component);
            out.extend([b"\t", doubts.join(",").as_bytes(), b"\n"].into_iter().flatten());
        }
    }

    fn write_place(&self, out: &mut Vec<u8>, scaffold: u64, letters: Range<u64>) {
        self.write_name(out, scaffold);
        [letters.start + 1, letters.end].into_iter().for_each(|number| write_number(out, b"\t", number));
    }
}

/// What goes before a name in a table, so that a spreadsheet takes it for text, and not for a formula or a quotation.
fn guard_of(name: &str) -> Option<u8> {
    name.starts_with(['=', '+', '-', '@', '"', '\'']).then_some(b'\'')
}

fn write_component(out: &mut Vec<u8>, component @ Component { name, contig, bases, .. }: &Component) {
    out.extend_from_slice(name.as_bytes());
    [bases.start + 1, bases.end].into_iter().for_each(|position| write_number(out, b"\t", position - contig.start));
    out.extend_from_slice(if component.is_reversed() { b"\t-" } else { b"\t+" });
}

/// The letter that pairs with one, in the same case. One that stands for no bases stays as it is.
pub fn complement(letter: u8) -> u8 {
    const LETTERS: &[u8] = b"ACGTUMKRYBVDHacgtumkrybvdh";
    LETTERS.iter().position(|&it| it == letter).map_or(letter, |at| b"TGCAAKMYRVBHDtgcaakmyrvbhd"[at])
}
