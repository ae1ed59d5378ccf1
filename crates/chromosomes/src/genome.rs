//! Sequences that lie end to end, in pages that are spread over the team in order.

use std::ops::Range;

use thresh_dna::{GREATEST_K, narrow};
use thresh_exchange::{Result, Team};
use thresh_graph::{Contigs, IdRanges, SequenceBuf, page_ranges};
use thresh_reads::{Batch, Labels};
use thresh_rules::Options;
use thresh_rules::chromosomes::Position;
use thresh_rules::chromosomes::names::{Taken, Wishes};
use thresh_rules::chromosomes::scaffolds::Writer;
use thresh_rules::chromosomes::seeds::{Seeding, Site};
use thresh_rules::format::Names;
use thresh_shuffle::{BucketLayout, Record, RecordList};

use crate::kept::Kept;
use crate::page::{Marks, Page};

/// One node's range of the contigs, or of the genome of a relative.
pub struct Genome {
    /// One for each of this node's first buckets.
    pages: Vec<StoredPage>,
    /// Says which page has each position.
    pub(crate) letters: IdRanges,
    /// Says which page is the home of the sequence that has it.
    pub(crate) homes: IdRanges,
}

struct StoredPage {
    record: RecordList,
    /// The sequences that begin in it, each with its name and the new letters of the page before it.
    begun: Kept<Vec<(String, u32)>>,
    new_letters: u64,
    first_begun: Option<u32>,
}

/// A page that is being filled.
#[derive(Default)]
struct Draft {
    bases: SequenceBuf,
    marks: Marks,
    begun: Vec<(String, u32)>,
}

impl Draft {
    fn store(self, team: &Team) -> Result<StoredPage> {
        let (Self { bases, marks, begun }, mut words) = (self, Vec::new());
        let new_letters = bases.sequence().len() as u64 - u64::from(marks.repeated);
        Page { bases: bases.sequence(), marks }.write(&mut words);
        let (record, first_begun) = (RecordList::new(words, team.pool())?, begun.first().map(|it| it.1));
        Ok(StoredPage { record, begun: Kept::new(team, &begun)?, new_letters, first_begun })
    }
}

impl Genome {
    /// Copies the contigs of an assembly. The whole team must call this.
    pub fn of_contigs(team: &Team, contigs: &Contigs, options: &Options) -> Result<Self> {
        let names = Names::of_contigs(options);
        let pages = team.map((0..contigs.chunks()).collect(), |chunk| {
            let (mut pages, mut draft) = (Vec::new(), Draft::default());
            contigs.try_for_each(chunk, |number, contig| {
                for Range { start: first_new, end } in page_ranges(0..contig.sequence.len()) {
                    let (start, filled) = (first_new.saturating_sub(GREATEST_K - 1), draft.bases.sequence().len());
                    if first_new > 0 || filled >= thresh_graph::PAGE_BASES {
                        pages.push(std::mem::take(&mut draft).store(team)?);
                        draft.marks.repeated = narrow(first_new - start);
                    }
                    let (Draft { bases, marks, begun }, mut name) = (&mut draft, Vec::new());
                    let place =
                        |within: usize| narrow::<u32>(bases.sequence().len() + within.clamp(start, end) - start);
                    if first_new == 0 {
                        names.write(&mut name, b"", number);
                        begun.push((String::from_utf8_lossy(&name).into_owned(), place(0) - marks.repeated));
                    }
                    marks.stretches.push(place(start)..place(end));
                    let mut lower_case = Vec::from_iter(contig.lower_case().map(|it| place(it.start)..place(it.end)));
                    lower_case.sort_unstable_by_key(|it| it.start);
                    marks.spelling.lower_case.extend(lower_case.into_iter().filter(|it| !it.is_empty()));
                    bases.append(contig.sequence.part(start..end)?.sequence(), 0..end - start);
                }
                Ok(())
            })?;
            pages.push(draft.store(team)?);
            Ok(pages)
        })?;
        Self::of_pages(team, pages.into_iter().flatten().filter(|it| it.new_letters > 0).collect())
    }

    /// Takes the batches of a FASTA file, of which each node has a range in the order of the ranks. `get` gives each of this
    /// node's. Sequences without letters are left out. The whole team must call this.
    pub fn of_batches(
        team: &Team,
        batches: Vec<usize>,
        get: impl Fn(usize) -> Result<(Labels, Batch)> + Sync,
    ) -> Result<Self> {
        let pages = team.map(batches, |index| {
            let ((Labels { names, repeated, spelling, .. }, batch), mut draft) = (get(index)?, Draft::default());
            draft.marks = Marks { repeated: narrow(repeated), stretches: Vec::new(), spelling };
            for (number, (name, read)) in names.into_iter().zip(batch.packed_reads()).enumerate() {
                let first = draft.bases.sequence().len();
                if !read.is_empty() && (number > 0 || repeated == 0) {
                    draft.begun.push((name, narrow(first - repeated)));
                }
                draft
                    .marks
                    .stretches
                    .extend(read.stretches().map(|it| narrow(first + it.start)..narrow(first + it.end)));
                draft.bases.append(SequenceBuf::from_windows(read.len(), |at| read.word(at)).sequence(), 0..read.len());
            }
            draft.store(team)
        })?;
        Self::of_pages(team, pages)
    }

    fn of_pages(team: &Team, pages: Vec<StoredPage>) -> Result<Self> {
        let all = team.all_gather(Vec::from_iter(pages.iter().map(|it| (it.new_letters, it.first_begun))))?;
        let layout = BucketLayout::with_buckets(team, all.iter().map(Vec::len).max().unwrap_or(0));
        let padded = |own: Vec<_>| own.into_iter().chain(std::iter::repeat((0, None))).take(layout.buckets_per_node);
        let all = Vec::from_iter(all.into_iter().flat_map(padded));
        let (mut at_home, mut home) = (vec![0; all.len()], 0);
        for (page, &(letters, first_begun)) in all.iter().enumerate() {
            let of_earlier = first_begun.map_or(letters, u64::from);
            at_home[home] += of_earlier;
            at_home[page] += letters - of_earlier;
            home = if first_begun.is_some() { page } else { home };
        }
        let letters = IdRanges::new(team, layout, all.iter().map(|it| it.0));
        Ok(Self { pages, letters, homes: IdRanges::new(team, layout, at_home) })
    }

    /// The letters of all sequences on all nodes.
    pub fn bases(&self) -> u64 {
        self.letters.total()
    }

    /// The positions of this node's pages among its buckets.
    pub(crate) fn indices(&self) -> Vec<usize> {
        (0..self.pages.len()).collect()
    }

    /// The name and the positions of each sequence whose home is one of this node's pages.
    pub(crate) fn sequences(&self, page: usize) -> Result<Vec<(String, Range<Position>)>> {
        let (first, mut end) = (self.letters.of_local_bucket(page).start, self.homes.of_local_bucket(page).end);
        let located = self.pages[page].begun.get()?.into_iter().rev().map(|(name, before)| {
            let start = first + u64::from(before);
            (name, start..std::mem::replace(&mut end, start))
        });
        let mut sequences = Vec::from_iter(located);
        sequences.reverse();
        Ok(sequences)
    }

    /// Gives the scaffolds names that none of these sequences has. The whole team must call this.
    pub(crate) fn settle(&self, team: &Team, wishes: Wishes) -> Result<Writer> {
        let taken_in = |page: usize| Ok(wishes.taken_by(self.pages[page].begun.get()?.iter().map(|it| it.0.as_str())));
        let own = team.map(self.indices(), taken_in)?.into_iter().fold(Taken::default(), Taken::merge);
        Ok(wishes.settle(team.all_reduce(own, Taken::merge)?))
    }

    /// Lends one of this node's pages, with the position of its first letter.
    pub(crate) fn with_page<T>(&self, index: usize, work: impl FnOnce(&Page, Position) -> Result<T>) -> Result<T> {
        let words = self.pages[index].record.read()?;
        let page = Page::take(&mut &words[..]);
        work(&page, self.letters.of_local_bucket(index).start - u64::from(page.marks.repeated))
    }

    /// The key and the site of each seed that ends in the new letters of a page.
    pub(crate) fn seeds(&self, index: usize, seeding: Seeding) -> Result<Vec<[u64; 2]>> {
        self.with_page(index, |Page { bases, marks }, first| {
            let (mut seeds, earliest) = (Vec::new(), (marks.repeated as usize + 1).saturating_sub(seeding.k));
            for stretch in marks.stretches.iter().map(|it| earliest.max(it.start as usize)..it.end as usize) {
                let word = |at: usize| bases.window(at as isize);
                seeding.for_each(stretch, 1, word, |seed| seeds.push([seed.key, Site::of(seed, first).0]));
            }
            Ok(seeds)
        })
    }
}
