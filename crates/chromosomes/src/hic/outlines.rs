//! Gives each home the outlines of its contigs, of which the last may go on in other pages.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use thresh_dna::narrow;
use thresh_exchange::{Result, Team};
use thresh_rules::chromosomes::Position;
use thresh_rules::chromosomes::outline::Outline;
use thresh_rules::hifi::END_BASES;
use thresh_shuffle::{Compact, Inbox, all_to_all};

use crate::genome::Genome;
use crate::page::Page;

/// What an outline needs of some consecutive letters of a contig.
#[derive(Serialize, Deserialize)]
struct Excerpt {
    start: Position,
    /// The first letters, and the last.
    edges: [Vec<u8>; 2],
    gaps: Vec<Range<Position>>,
}

impl Excerpt {
    /// Takes a page with the position of its first letter, and some of its positions.
    fn new(page: &Page, first: Position, bases: Range<Position>) -> Self {
        let Range::<u32> { start, end } = narrow(bases.start - first)..narrow(bases.end - first);
        let len = (end - start).min(narrow(END_BASES));
        let edges = [start..start + len, end - len..end].map(|it| page.letters(it.start as usize..it.end as usize));
        let runs = page.marks.spelling.part(start..end).other_letters.into_iter().filter(|it| it.1 == b'N');
        let gaps = runs.map(|(run, _)| bases.start + u64::from(run.start)..bases.start + u64::from(run.end)).collect();
        Self { start: bases.start, edges, gaps }
    }

    fn append(&mut self, Self { edges: [next_head, next_tail], gaps, .. }: Self) {
        let [head, tail] = &mut self.edges;
        head.extend(next_head);
        head.truncate(END_BASES);
        tail.extend(next_tail);
        tail.drain(..tail.len().saturating_sub(END_BASES));
        self.gaps.extend(gaps);
    }
}

/// The excerpts of what the pages have of contigs that began before them, at the homes of those.
pub(super) struct Outlines<'a>(&'a Genome, Inbox);

impl<'a> Outlines<'a> {
    /// The whole team must call this.
    pub fn gather(team: &Team, contigs: &'a Genome) -> Result<Self> {
        let layout = contigs.homes.layout(team, contigs.bases() / END_BASES as u64);
        let (_, inbox) = all_to_all(team, layout, contigs.indices(), |index, outbox| {
            let Range { start, end } = contigs.letters.of_local_bucket(index);
            let end = contigs.sequences(index)?.first().map_or(end, |it| it.1.start);
            if start == end {
                return Ok(());
            }
            let excerpt = contigs.with_page(index, |page, first| Ok(Excerpt::new(page, first, start..end)))?;
            outbox.send(contigs.homes.bucket_of(start), &Compact(excerpt))
        })?;
        Ok(Self(contigs, inbox))
    }

    /// Those of one of this node's homes. That can be done once.
    pub fn take(&self, home: usize) -> Result<Vec<Outline>> {
        let (Self(contigs, inbox), end) = (self, self.0.letters.of_local_bucket(home).end);
        let mut later = Vec::from_iter(inbox.take(home)?.records().map(|Compact::<Excerpt>(it)| it));
        later.sort_unstable_by_key(|it| it.start);
        contigs.with_page(home, |page, first| {
            let outline = |(_, bases): (String, Range<Position>)| {
                let mut excerpt = Excerpt::new(page, first, bases.start..bases.end.min(end));
                if bases.end > end {
                    later.drain(..).for_each(|next| excerpt.append(next));
                }
                Outline::new(bases, excerpt.edges.each_ref().map(Vec::as_slice), excerpt.gaps)
            };
            Ok(contigs.sequences(home)?.into_iter().map(outline).collect())
        })
    }
}
