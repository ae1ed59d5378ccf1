//! Brings the contigs of each chain together on one node, and spells their scaffold there. A contig that is joined to
//! nothing stays where it is.

use std::ops::Range;

use thresh_dna::mix;
use thresh_exchange::{Result, Team};
use thresh_graph::{Bases, BasesBuf, ContigList, Contigs, SentPages, SequenceBuf, Shelf, StoredContigs, UnitigEnd};
use thresh_rules::format::Visit;
use thresh_rules::pairs::scaffolds::{Gap, SEARCHED_BASES, ScaffoldRules};
use thresh_shuffle::{BucketLayout, Record, Word, all_to_all};

use super::gaps::Gaps;
use crate::chains::{self, Labelled};
use crate::totals::Conserved;

/// What is joined in one pass.
#[derive(Clone, Copy)]
pub(super) enum Joined<'a> {
    Contigs(&'a Contigs),
    /// Those of the pass before.
    Scaffolds(&'a Contigs),
}

impl<'a> Joined<'a> {
    pub fn all(self) -> &'a Contigs {
        let (Self::Contigs(all) | Self::Scaffolds(all)) = self;
        all
    }
}

/// A part on its way to the node that spells its scaffold.
struct Member<'a> {
    label: u64,
    name: u64,
    sequence: Bases<'a>,
    /// The records of the visits to its contigs. A contig has one, to itself.
    contigs: &'a [Word],
    /// Those of its stretches in lower case.
    lower_case: &'a [Word],
    gaps: [Option<Gap>; 2],
}

impl<'a> Member<'a> {
    fn write(&self, out: &mut Vec<Word>) {
        [self.label, self.name].write(out);
        self.sequence.write(out);
        (self.contigs, self.lower_case).write(out);
        self.gaps
            .iter()
            .for_each(|gap| (gap.map(|it| it.neighbour), gap.map_or(0, |it| it.estimate as u64)).write(out));
    }

    fn take(words: &mut &'a [Word], shelf: &'a Shelf) -> Self {
        let ([label, name], sequence, (contigs, lower_case)) =
            (Record::take(words), shelf.take(words), Record::take(words));
        let gaps = [(); 2].map(|()| {
            let (neighbour, estimate): (Option<UnitigEnd>, u64) = Record::take(words);
            neighbour.map(|neighbour| Gap { neighbour, estimate: estimate as i32 })
        });
        Self { label, name, sequence, contigs, lower_case, gaps }
    }
}

pub(super) fn scaffolds(
    team: &Team,
    rules: &ScaffoldRules,
    parts: Joined,
    gaps: &Gaps,
    checksums: &Conserved,
) -> Result<Vec<StoredContigs>> {
    let contigs = parts.all();
    let labels = chains::label(team, contigs.names(), |bucket| {
        let neighbours = |(name, gaps): (u64, [Option<Gap>; 2])| (name, gaps.map(|gap| gap.map(|it| it.neighbour)));
        Ok(gaps.of_bucket(bucket)?.into_iter().map(neighbours).collect())
    })?;
    let (k, pages) = (contigs.k(), SentPages::default());
    let (layout, tasks) = (BucketLayout::for_words(team, contigs.team_words()), labels.into_iter().enumerate());
    let (mut lists, inbox) = all_to_all(team, layout, tasks.collect(), |(bucket, labels), outbox| {
        let (joined, labels, mut alone) = (gaps.of_bucket(bucket)?, labels.read()?, ContigList::new(k));
        let (mut labels, mut visits) = (Labelled::read_all(&labels), Vec::new());
        contigs.try_for_each(bucket, |name, contig| {
            visits.clear();
            match parts {
                Joined::Contigs(_) => {
                    Visit { start: 0, len: contig.sequence.len(), unitig: name, is_reversed: false }.write(&mut visits)
                }
                Joined::Scaffolds(_) => contig.visits().for_each(|visit| visit.write(&mut visits)),
            }
            let mut lower_case = Vec::new();
            contig.lower_case().for_each(|stretch| stretch.write(&mut lower_case));
            let (sequence, contigs, lower_case) = (contig.sequence, &visits, &lower_case);
            let member = Member { label: name, name, sequence, contigs, lower_case, gaps: [None; 2] };
            checksums.went_in(checksum(name, sequence.checksum()));
            let Some(&gaps) = joined.get(&name) else {
                return spell_chain(team, rules, &[member], &mut alone, checksums);
            };
            let label = labels.next().expect("it was labelled").label;
            pages
                .send(outbox, outbox.bucket_of(mix(label)), sequence, |out| Member { label, gaps, ..member }.write(out))
        })?;
        alone.store(team)
    })?;
    let shelf = pages.deliver(team, layout, contigs.any_is_long())?;
    lists.extend(inbox.map(team, |bucket| {
        let (mut members, mut list) = (Vec::new(), ContigList::new(k));
        for mut words in bucket.slices() {
            while !words.is_empty() {
                members.push(Member::take(&mut words, &shelf));
            }
        }
        members.sort_unstable_by_key(|member| (member.label, member.name));
        for chain in members.chunk_by(|a, b| a.label == b.label) {
            spell_chain(team, rules, chain, &mut list, checksums)?;
        }
        list.store(team)
    })?);
    Ok(lists)
}

/// Adds the scaffold of one chain, whose members are in the order of their names, and reads each of them back.
fn spell_chain(
    team: &Team,
    rules: &ScaffoldRules,
    members: &[Member],
    list: &mut ContigList,
    checksums: &Conserved,
) -> Result<()> {
    let member = |end: UnitigEnd| {
        &members[members.binary_search_by_key(&end.unitig(), |it| it.name).expect("the chain is whole")]
    };
    let mut ends = members.iter().flat_map(|member| UnitigEnd::both(member.name));
    // A circle has no open end, and begins with its least member.
    let first = ends.find(|&end| member(end).gaps[end.side()].is_none()).unwrap_or(UnitigEnd::both(members[0].name)[0]);

    let (mut scaffold, mut parts, mut contigs) = (BasesBuf::new(team.pool()), Vec::new(), Vec::<Visit>::new());
    let (mut next, mut lower_case) = (Some(Gap { neighbour: first, estimate: 0 }), Vec::new());
    let mut previous = None::<Bases>;
    while let Some(gap @ Gap { neighbour: entry, .. }) = next {
        let (member, is_reversed, spelt) = (member(entry), entry.is_last(), scaffold.spelt());
        let (sequence, len) = (member.sequence.reversed_if(is_reversed), member.sequence.len());
        let alone = Visit { start: 0, len, unitig: member.name, is_reversed };
        let mut own = Vec::from_iter(Visit::read_all(member.contigs).map(|it| it.within(alone)));
        own.sort_unstable_by_key(|visit| visit.start);
        let spacing = previous.replace(sequence).zip(contigs.last()).map_or(0, |(previous, last)| {
            const { assert!(SEARCHED_BASES <= Bases::HEAD) };
            let before = previous.reversed_if(true).head().bases().take(last.len).map(|base| base ^ 3);
            rules.spacing(gap, before, sequence.head().bases().take(own[0].len))
        });
        let start = spelt.strict_add_signed(spacing);
        let blank = SequenceBuf::from_windows(start.saturating_sub(spelt), |_| 0);
        scaffold.append(Bases::Whole(blank.sequence()), 0..blank.sequence().len())?;
        scaffold.append(sequence, spelt.saturating_sub(start)..len)?;
        parts.push(Visit { start, ..alone });
        lower_case.extend(Range::read_all(member.lower_case).map(|it| Visit { start, ..alone }.place_of(it)));
        contigs.extend(own.iter().map(|&visit| Visit { start: start + visit.start, ..visit }));
        next = member.gaps[entry.opposite().side()].filter(|gap| gap.neighbour != first);
    }
    scaffold.finish(|scaffold| {
        for part in parts {
            let start = if part.is_reversed { part.on_other_strand(scaffold.len()) } else { part }.start;
            let found = scaffold.reversed_if(part.is_reversed).checksum_of(start..start + part.len)?;
            checksums.came_out(checksum(part.unitig, found));
        }
        list.push_with_case(scaffold, 0, &contigs, false, &lower_case)
    })
}

/// It is so short that the sum over all contigs does not overflow.
fn checksum(name: u64, of_bases: u64) -> usize {
    (mix(name ^ of_bases) >> 36) as usize
}
