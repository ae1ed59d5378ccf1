//! Turns the answers for each batch into the lines of `sequences.tsv` and `errors.bed`.
//!
//! A sequence may span many batches and nodes, and so may a stretch of unsupported k-mers. Each line is written with the
//! batch in which it is known to be complete. What a batch needs of the earlier ones is the [`Unfinished`] sequence at its
//! start, and that follows from a few numbers about the last piece of each batch, which all nodes are told.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};
use thresh_graph::Text;
use thresh_pool::SpillCell;
use thresh_rules::evaluation::{SEQUENCES_HEADER, SequenceRow, Support, Totals, write_stretch};
use thresh_shuffle::{Compact, Inbox, Record};

use crate::batches::Batches;
use crate::compare::Answer;

/// The bytes of `errors.bed` that are held as text. Each line repeats a name, so those of one batch may be far more.
const BYTES_AT_ONCE: usize = 1 << 20;

/// This node's range of the two files, with a piece for each batch: the text of its rows, and its encoded [`Stretches`].
pub struct Places(Vec<[SpillCell<Vec<u8>>; 2]>);

/// The lines that one batch has in `errors.bed`.
#[derive(Serialize, Deserialize)]
struct Stretches {
    assembly: usize,
    by_name: Vec<(String, Vec<Range<u64>>)>,
}

impl Places {
    /// The texts of `sequences.tsv` and of `errors.bed`.
    pub fn texts(&self, team: &Team) -> Result<[Text<'_>; 2]> {
        let rows = Text::measured(team, self.0.len(), |piece, out| {
            out.extend_from_slice(&self.0[piece][0].read()?);
            Ok(())
        })?;
        let errors = Text::measured_in_steps(team, self.0.len(), |piece, out, flush| {
            let Stretches { assembly, by_name } =
                postcard::from_bytes(&self.0[piece][1].read()?).expect("this node encoded them");
            for (name, stretches) in &by_name {
                for stretch in stretches {
                    if out.len() >= BYTES_AT_ONCE {
                        flush(out)?;
                    }
                    write_stretch(name, assembly, stretch, out);
                }
            }
            Ok(())
        })?;
        Ok([rows, errors])
    }
}

/// What the reads say of the piece of a sequence that one batch has. Positions are those in the sequence.
#[derive(Default, Serialize, Deserialize)]
struct Piece {
    end: u64,
    support: Support,
    stretches: Vec<Range<u64>>,
    /// Whether the sequence goes on in the next batch.
    is_cut: bool,
}

/// What all nodes are told of a batch.
#[derive(Serialize, Deserialize)]
struct LastPiece {
    /// If so, it goes on with any sequence that the batch before has left unfinished.
    is_only_piece: bool,
    /// It has only its last stretch.
    piece: Piece,
}

/// The pieces of a sequence so far, with the last stretch, which may yet grow.
#[derive(Clone, Default)]
struct Unfinished {
    support: Support,
    stretch: Option<Range<u64>>,
}

impl Unfinished {
    /// Adds the next piece, and visits the stretches that are complete. Gives the whole sequence's support if it ends here.
    fn add(&mut self, piece: &Piece, mut visit: impl FnMut(Range<u64>)) -> Option<Support> {
        self.support += piece.support;
        for next in &piece.stretches {
            match &mut self.stretch {
                Some(last) if next.start <= last.end => last.end = next.end,
                last => last.replace(next.clone()).into_iter().for_each(&mut visit),
            }
        }
        let whole = (!piece.is_cut).then(|| std::mem::take(self))?;
        whole.stretch.into_iter().for_each(visit);
        Some(whole.support)
    }
}

/// Gives this node's lines, and the totals of each assembly over the whole team.
pub(crate) fn find(team: &Team, k: usize, batches: &Batches, answers: Inbox) -> Result<(Places, Vec<Totals>)> {
    let summarised = team.map(batches.indices(), |index| {
        let mut pieces = pieces_of(batches, index, k, &answers)?;
        let all = SpillCell::new(postcard::to_stdvec(&pieces).expect("plain data can be encoded"), team.pool())?;
        let mut last = pieces.pop().expect("a batch has a piece");
        last.stretches = last.stretches.split_off(last.stretches.len().saturating_sub(1));
        Ok((all, LastPiece { is_only_piece: pieces.is_empty(), piece: last }))
    })?;
    let (pieces, ends): (Vec<_>, Vec<_>) = summarised.into_iter().unzip();
    let mut unfinished = Unfinished::default();
    let at_starts = team.all_gather(ends)?.into_iter().flatten().map(|LastPiece { is_only_piece, piece }| {
        let at_start = if is_only_piece { unfinished.clone() } else { std::mem::take(&mut unfinished) };
        unfinished.add(&piece, drop);
        at_start
    });
    let at_starts: Vec<_> = at_starts.collect();

    let written = team.map(pieces.into_iter().enumerate().collect(), |(index, pieces)| {
        let (number, (labels, _)) = (batches.first + index, batches.get(index)?);
        let pieces: Vec<Piece> = postcard::from_bytes(&pieces.into_inner()?).expect("this node encoded them");
        let (assembly, mut unfinished) = (batches.assembly_of(number), at_starts[number].clone());
        let mut rows = if number == 0 { SEQUENCES_HEADER.to_vec() } else { Vec::new() };
        let (mut by_name, mut totals) = (Vec::new(), Totals::default());
        for (name, piece) in labels.names.into_iter().zip(pieces) {
            let mut stretches = Vec::new();
            let support = unfinished.add(&piece, |stretch| stretches.push(stretch));
            totals.stretches += stretches.len() as u64;
            by_name.extend((!stretches.is_empty()).then(|| (name.clone(), stretches)));
            if let Some(support) = support {
                let row = SequenceRow { name, assembly, length: piece.end, support };
                row.write(k, &mut rows);
                totals.add(&row);
            }
        }
        let stretches = postcard::to_stdvec(&Stretches { assembly, by_name }).expect("plain data can be encoded");
        Ok(([SpillCell::new(rows, team.pool())?, SpillCell::new(stretches, team.pool())?], (assembly, totals)))
    })?;
    let (texts, of_batches): (_, Vec<_>) = written.into_iter().unzip();
    let mut totals = vec![Totals::default(); batches.letters.len()];
    of_batches.iter().for_each(|(assembly, more)| totals[*assembly].merge(more));
    let totals = team.all_reduce(totals, |mut all, more| {
        all.iter_mut().zip(&more).for_each(|(all, more)| all.merge(more));
        all
    })?;
    Ok((Places(texts), totals))
}

/// Adds up the answers for one batch.
fn pieces_of(batches: &Batches, index: usize, k: usize, answers: &Inbox) -> Result<Vec<Piece>> {
    let (labels, batch) = batches.get(index)?;
    let spans: Vec<_> = batch.packed_reads().map(|read| read.span()).collect();
    let piece_at = |position: u32| spans.partition_point(|span| span.end <= position);
    let in_sequence = |piece: usize, position: u32| {
        u64::from(position - spans[piece].start) + if piece == 0 { labels.start } else { 0 }
    };
    let empty = |piece: usize| Piece {
        end: in_sequence(piece, spans[piece].end),
        is_cut: labels.is_cut && piece + 1 == spans.len(),
        ..Piece::default()
    };
    let (mut pieces, mut doubtful): (Vec<_>, _) = ((0..spans.len()).map(empty).collect(), Vec::new());
    answers.buckets().drain(index, |words| {
        for Compact(Answer { position, kmers, unsupported, total_depth }) in Compact::read_all(words) {
            let unsupported_kmers = unsupported.count_ones().into();
            pieces[piece_at(position)].support += Support { kmers: kmers.into(), unsupported_kmers, total_depth };
            doubtful.extend((unsupported != 0).then_some((position, unsupported)));
        }
        Ok(())
    })?;
    doubtful.sort_unstable();
    for (position, unsupported) in doubtful {
        let piece = piece_at(position);
        for bit in (0..u32::BITS).filter(|bit| unsupported >> bit & 1 == 1) {
            let start = in_sequence(piece, position + bit);
            match pieces[piece].stretches.last_mut() {
                Some(last) if start <= last.end => last.end = start + k as u64,
                _ => pieces[piece].stretches.push(start..start + k as u64),
            }
        }
    }
    Ok(pieces)
}
