//! Brings each gap the ends of its two pieces and the parts of its reads, and makes its first draft.
//!
//! A gap is named by the lesser of its two ends, and is owned by the hash of that.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use thresh_dna::mix;
use thresh_exchange::{Result, Team};
use thresh_graph::{Sequence, UnitigEnd};
use thresh_rules::long_reads::draft::{Draft, FLANK_BASES, Flank, Source};
use thresh_rules::long_reads::joins::{self, Excerpt};
use thresh_shuffle::{Bucket, BucketLayout, Compact, Inbox, Outbox, Record, RecordList, Word, all_to_all, together};

use crate::bases::{load, received, store, unpack};
use crate::joins::{Joins, Pieces};
use crate::reads::{ReadLists, list_of, place_of};

/// The gaps that one node owns.
pub(crate) struct Drafts {
    /// Each list holds [`Gap`]s, and has a bucket in `layout`.
    pub lists: Vec<RecordList>,
    pub layout: BucketLayout,
    /// The bases in the parts of reads that all nodes have made them from.
    pub read_bases: u64,
    /// The errors of the reads in this node's gaps, and the bases among which those were counted.
    pub errors: [u64; 2],
    /// For each chunk of the pieces, the [`Effect`]s on them.
    pub effects: Inbox,
}

/// What a gap that is filled does to a piece.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Effect {
    /// It replaces so many bases at this end.
    Replaces(UnitigEnd, usize),
    /// The piece with this id lies in it.
    Covers(u64),
}

pub(crate) struct Gap {
    pub name: UnitigEnd,
    /// That of its chain.
    pub label: u64,
    pub draft: Draft,
}

impl Record<'_> for Gap {
    fn write(&self, out: &mut Vec<Word>) {
        let Draft { bases, confidences, margins, tips, is_refuted } = &self.draft;
        (self.name, self.label, Compact((*margins, *is_refuted))).write(out);
        for bytes in [bases, confidences, &tips[0], &tips[1]] {
            (bytes.len() as u64).write(out);
            let start = out.len();
            out.resize(start + bytes.len().div_ceil(size_of::<Word>()), Word::default());
            out[start..].as_flattened_mut()[..bytes.len()].copy_from_slice(bytes);
        }
    }

    fn take(words: &mut &[Word]) -> Self {
        let (name, label, Compact((margins, is_refuted))) = Record::take(words);
        let [bases, confidences, first, second] = [(); 4].map(|()| {
            let len = u64::take(words) as usize;
            let own = words.split_off(..len.div_ceil(size_of::<Word>())).expect("a record is never cut short");
            own.as_flattened()[..len].to_vec()
        });
        Self { name, label, draft: Draft { bases, confidences, margins, tips: [first, second], is_refuted } }
    }
}

/// An end that is joined, the name of its gap, the label of its chain, its [tip](Flank::tip), and the pieces that
/// its reads show to lie in the gap.
type Side = (UnitigEnd, UnitigEnd, u64, usize, Vec<u64>);

pub(crate) fn draft(team: &Team, pieces: &Pieces, joins: &Joins, reads: ReadLists) -> Result<Drafts> {
    let (words, mut sides) = (reads.team_words / 8, Vec::new());
    let ([requests], [read_bases, ends]) = together(team, [reads.layout(team, words)], |[requests]| {
        let totals: Vec<[u64; 2]>;
        (sides, totals) = requests
            .map(pieces.chunks(), |chunk, outbox| request(team, pieces, joins, chunk, outbox))?
            .into_iter()
            .unzip();
        Ok([0, 1].map(|at| totals.iter().map(|it| it[at]).sum()))
    })?;

    let layout = BucketLayout::for_words(team, (read_bases + ends * FLANK_BASES as u64) / 32);
    let ([flanks, versions], []) = together(team, [layout; 2], |[flanks, versions]| {
        flanks.map(sides.into_iter().enumerate().collect(), |(chunk, sides), outbox| {
            let mut sides = load::<Side>(&sides)?.into_iter().peekable();
            pieces.try_for_each(chunk, |id, contig, ranges, number| {
                while let Some(side) = sides.next_if(|side| side.0.unitig() == id) {
                    let (own, name, _, tip, _) = side;
                    let (Range { start, end }, len) = (&ranges[number], ranges[number].len().min(tip + FLANK_BASES));
                    let bases =
                        contig.sequence.part(if own.is_last() { end - len..*end } else { *start..start + len })?;
                    outbox.send_by_hash(
                        mix(name.number()),
                        &(Compact(side), bases.sequence().reversed_if(!own.is_last())),
                    )?;
                }
                Ok(())
            })
        })?;
        versions.map(requests.non_empty(), |list, outbox| {
            let records = reads.lists[list].read()?;
            let sequences = Vec::from_iter(Sequence::read_all(&records));
            for (name, Excerpt { bases, is_reversed, source }) in received::<(UnitigEnd, _)>(requests.take(list)?) {
                let bases = sequences[place_of(source.read.address)].part(bases);
                outbox.send_by_hash(
                    mix(name.number()),
                    &(name, Compact(source), bases.sequence().reversed_if(is_reversed)),
                )?;
            }
            Ok(())
        })?;
        Ok([])
    })?;
    drop(reads);
    let (drafted, effects) =
        all_to_all(team, pieces.ids.layout(team, 8 * ends), flanks.indices(), |bucket, outbox| {
            let (records, errors) = drafts_of(&flanks.take(bucket)?, &versions.take(bucket)?, pieces, outbox)?;
            Ok((RecordList::new(records, team.pool())?, errors))
        })?;
    let errors = [0, 1].map(|at| drafted.iter().map(|(_, errors)| errors[at]).sum());
    Ok(Drafts { lists: drafted.into_iter().map(|(list, _)| list).collect(), layout, read_bases, errors, effects })
}

/// Asks for the parts of reads that the joined ends of a chunk give to their gaps.
/// Gives the [`Side`]s, and the numbers of the bases that were asked for and of the ends.
fn request(
    team: &Team,
    pieces: &Pieces,
    joins: &Joins,
    chunk: usize,
    outbox: &mut Outbox,
) -> Result<(RecordList, [u64; 2])> {
    let (joined, mut sides, mut bases) = (joins.of_chunk(pieces, chunk)?, Vec::<Side>::new(), 0);
    for exits in joins.exits(chunk)?.chunk_by(|a, b| a.end == b.end) {
        let end = exits[0].end;
        let Some((Some(partner), label)) = joined(end.unitig()).map(|it| (it.partners[end.side()], it.label)) else {
            continue;
        };
        let (name, given) = (end.min(partner), joins::contribution(exits, partner, |piece| joins.is_aside(piece)));
        sides.push((end, name, label, given.tip, given.covered));
        bases += given.excerpts.iter().map(|it| it.bases.len() as u64).sum::<u64>();
        let mut excerpts = given.excerpts.into_iter();
        excerpts.try_for_each(|it| outbox.send(list_of(it.source.read.address), &Compact((name, it))))?;
    }
    Ok((store(team, &sides)?, [bases, sides.len() as u64]))
}

/// The records of the gaps of one bucket, and its share of [`Drafts::errors`]. Sends off their [`Effect`]s.
fn drafts_of(
    flanks: &Bucket,
    versions: &Bucket,
    pieces: &Pieces,
    outbox: &mut Outbox,
) -> Result<(Vec<Word>, [u64; 2])> {
    let mut errors = [0; 2];
    let mut flanks = Vec::<(Compact<Side>, Sequence)>::from_iter(flanks.records());
    let mut versions = Vec::<(UnitigEnd, Compact<Source>, Sequence)>::from_iter(versions.records());
    flanks.sort_unstable_by_key(|&(Compact((end, name, ..)), _)| (name, end));
    versions.sort_unstable_by_key(|version| version.0);
    let (mut records, whole) = (Vec::new(), |sequence: Sequence| unpack(sequence, 0..sequence.len()));
    for (two, versions) in flanks.as_chunks::<2>().0.iter().zip(versions.chunk_by(|a, b| a.0 == b.0)) {
        let (_, name, label, ..) = two[1].0.0;
        assert!(two[0].0.0.0 == name && versions[0].0 == name, "each gap has two flanks and a read");
        let flanks = two.each_ref().map(|&(Compact((.., tip, _)), bases)| Flank { bases: whole(bases), tip });
        let versions = versions.iter().map(|&(_, Compact(source), bases)| (source, whole(bases)));
        let (draft, more) = Draft::new(flanks, versions.collect());
        errors = [0, 1].map(|at| errors[at] + more[at]);
        for (Compact((end, _, _, tip, covered)), _) in two.iter().filter(|_| !draft.is_refuted) {
            let covered = covered.iter().map(|&id| (id, Effect::Covers(id)));
            let mut effects = covered.chain([(end.unitig(), Effect::Replaces(*end, *tip))]);
            effects.try_for_each(|(id, effect)| outbox.send(pieces.ids.bucket_of(id), &Compact(effect)))?;
        }
        Gap { name, label, draft }.write(&mut records);
    }
    Ok((records, errors))
}
