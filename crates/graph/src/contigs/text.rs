//! The text of `contigs.fa`, `alternates.fa`, `contigs.tsv` and the scaffolds.
//!
//! A file consists of the texts of all nodes in the order of their ranks. A node's text is divided into pieces of about
//! a megabyte, one for each of its buckets. Any thread can write any piece without involving another node.

use std::ops::Range;

use thresh_dna::Spectrum;
use thresh_exchange::{Result, Team};
use thresh_rules::Options;
use thresh_rules::agp::{AGP_HEADER, ScaffoldWriter};
use thresh_rules::format::{Names, lower};
use thresh_rules::table::{DepthScale, Row, TABLE_HEADER};

use super::bases::{Bases, PAGE_BASES, page_ranges};
use super::list::Contig;
use super::places::Places;
use super::sorted::Contigs;

/// Passes on the text that has been written so far, and empties its buffer.
pub(super) type Flush<'a> = dyn FnMut(&mut Vec<u8>) -> Result<()> + 'a;
type WritePiece<'a> = dyn Fn(usize, &mut Vec<u8>, &mut Flush) -> Result<()> + Sync + 'a;

/// One node's range of a file.
pub struct Text<'a> {
    /// The size of each piece in bytes.
    pub sizes: Vec<u64>,
    write_piece: Box<WritePiece<'a>>,
}

impl<'a> Text<'a> {
    /// Pieces whose sizes are known.
    pub fn sized(sizes: Vec<u64>, write_piece: impl Fn(usize, &mut Vec<u8>) -> Result<()> + Sync + 'a) -> Self {
        Self { sizes, write_piece: Box::new(move |piece, out, _| write_piece(piece, out)) }
    }

    /// Finds the sizes of some pieces by writing each of them once.
    pub fn measured(
        team: &Team,
        pieces: usize,
        write_piece: impl Fn(usize, &mut Vec<u8>) -> Result<()> + Sync + 'a,
    ) -> Result<Self> {
        Self::measured_in_steps(team, pieces, move |piece, out, _| write_piece(piece, out))
    }

    /// The same for pieces that may be too large to hold. `write_piece` is also given a function that passes on its text so far.
    pub fn measured_in_steps(
        team: &Team,
        pieces: usize,
        write_piece: impl Fn(usize, &mut Vec<u8>, &mut Flush) -> Result<()> + Sync + 'a,
    ) -> Result<Self> {
        let size = |piece| write_in_steps(&write_piece, piece, &mut Vec::new(), |_, _| Ok(()));
        Ok(Self { sizes: team.map((0..pieces).collect(), size)?, write_piece: Box::new(write_piece) })
    }

    /// Gives `take` a piece's text, with its offset in the piece. One with a long sequence comes in several steps.
    pub fn write(&self, piece: usize, buffer: &mut Vec<u8>, take: impl FnMut(u64, &[u8]) -> Result<()>) -> Result<()> {
        let bytes = write_in_steps(&self.write_piece, piece, buffer, take)?;
        assert_eq!(bytes, self.sizes[piece], "a piece has the size that it was said to");
        Ok(())
    }

    /// All pieces together.
    pub fn to_vec(&self) -> Result<Vec<u8>> {
        let mut text = Vec::new();
        for piece in 0..self.sizes.len() {
            self.write(piece, &mut Vec::new(), |_, step| {
                text.extend_from_slice(step);
                Ok(())
            })?;
        }
        Ok(text)
    }

    /// The text of `contigs.fa`. No other node is involved.
    pub fn of_contigs(team: &Team, contigs: &'a Contigs, options: &Options) -> Result<Self> {
        let names = Names::of_contigs(options);
        let sizes = team.map((0..contigs.chunks()).collect(), |chunk| {
            let mut bytes = 0;
            contigs.for_each(chunk, |name, contig| bytes += contig.header(name).fasta_bytes(&names)).map(|()| bytes)
        })?;
        let write_piece = move |chunk, out: &mut Vec<u8>, flush: &mut Flush| {
            contigs.try_for_each(chunk, |name, contig| {
                contig.header(name).write_fasta_header(out, &names);
                write_line(contig, &[], out, flush)
            })
        };
        Ok(Self { sizes, write_piece: Box::new(write_piece) })
    }

    /// The text of `alternates.fa`.
    pub fn of_alternates(team: &Team, alternates: &'a Contigs, contigs: &Contigs, options: &Options) -> Result<Self> {
        let (names, contig_names) = (Names::of_alternates(options), Names::of_contigs(options));
        let places = Places::find(team, contigs, alternates)?;
        Self::measured_in_steps(team, alternates.chunks(), move |chunk, out, flush| {
            let place_of = places.of_chunk(chunk)?;
            alternates.try_for_each(chunk, |name, alternate| {
                let place = place_of(name, alternate.origins);
                alternate.header(name).write_alternate_header(out, &names, place, &contig_names);
                write_line(alternate, &[], out, flush)
            })
        })
    }

    /// The texts of `scaffolds.fa` and `scaffolds.agp`. No other node is involved.
    pub fn of_scaffolds(team: &Team, scaffolds: &'a Contigs, options: &Options) -> Result<[Self; 2]> {
        let (writer, is_first_node) = (ScaffoldWriter::new(options), team.rank() == 0);
        let fasta = Self::measured_in_steps(team, scaffolds.chunks(), move |chunk, out, flush| {
            scaffolds.try_for_each(chunk, |name, scaffold| {
                let gaps = writer.write_fasta_header(out, name, &Vec::from_iter(scaffold.visits()));
                write_line(scaffold, &gaps, out, flush)
            })
        })?;
        let writer = ScaffoldWriter::new(options);
        let agp = Self::measured(team, scaffolds.chunks(), move |chunk, out| {
            if is_first_node && chunk == 0 {
                out.extend_from_slice(AGP_HEADER);
            }
            scaffolds.for_each(chunk, |name, scaffold| writer.write_agp(out, name, &Vec::from_iter(scaffold.visits())))
        })?;
        Ok([fasta, agp])
    }

    /// The text of `contigs.tsv`.
    pub fn of_table(team: &Team, contigs: &'a Contigs, scale: DepthScale, options: &Options) -> Result<Self> {
        Self::of_table_after(team, contigs, scale, options, || Ok(())).map(|it| it.0)
    }

    /// The same, by a ride on the first step of some `work`.
    pub fn of_table_after<T>(
        team: &Team,
        contigs: &'a Contigs,
        scale: DepthScale,
        options: &Options,
        work: impl FnOnce() -> Result<T>,
    ) -> Result<(Self, T)> {
        let row = |name, contig: Contig| Row {
            header: contig.header(name),
            gc_bases: contig.sequence.gc_bases(),
            is_circular: contig.is_circular,
        };
        let parts = team.for_each(contigs.chunks(), Spectrum::default, |gc_contents, chunk| {
            contigs.for_each(chunk, |name, contig| scale.survey(&row(name, contig), gc_contents))
        })?;
        let merge = |mut all: Spectrum, more: Spectrum| {
            all.merge(&more);
            all
        };
        let (gc_contents, done) =
            (team.reduce_later(parts.into_iter().fold(Spectrum::default(), merge), merge), work()?);
        let table = scale.table(&gc_contents.get(team)?);
        let (names, is_first_node) = (Names::of_contigs(options), team.rank() == 0);
        Self::measured(team, contigs.chunks(), move |chunk, out| {
            if is_first_node && chunk == 0 {
                out.extend_from_slice(TABLE_HEADER);
            }
            contigs.for_each(chunk, |name, contig| table.write(out, &names, &row(name, contig)))
        })
        .map(|text| (text, done))
    }
}

/// Does the work of [`Text::write`], and gives the size of the piece.
fn write_in_steps(
    write_piece: &WritePiece,
    piece: usize,
    buffer: &mut Vec<u8>,
    mut take: impl FnMut(u64, &[u8]) -> Result<()>,
) -> Result<u64> {
    let mut bytes = 0;
    let mut flush = |text: &mut Vec<u8>| {
        take(bytes, text)?;
        bytes += text.len() as u64;
        text.clear();
        Ok(())
    };
    buffer.clear();
    write_piece(piece, buffer, &mut flush)?;
    flush(buffer).map(|()| bytes)
}

/// Appends the line of a sequence's letters, with N in its gaps.
fn write_line(contig: Contig, gaps: &[Range<usize>], out: &mut Vec<u8>, flush: &mut Flush) -> Result<()> {
    write_letters(contig.sequence, 0..contig.sequence.len(), out, flush, |start, letters| {
        let end = start + letters.len();
        lower(letters, start, contig.lower_case());
        for gap in gaps.iter().filter(|gap| gap.start < end && start < gap.end) {
            letters[gap.start.max(start) - start..gap.end.min(end) - start].fill(b'N');
        }
    })?;
    out.push(b'\n');
    Ok(())
}

/// Appends some letters of a sequence, and passes the text on before it holds much more than two pages of them. `mark` may change
/// the letters of each step, and is given the position of the first.
pub(super) fn write_letters(
    sequence: Bases,
    range: Range<usize>,
    out: &mut Vec<u8>,
    flush: &mut Flush,
    mark: impl Fn(usize, &mut [u8]),
) -> Result<()> {
    for range in page_ranges(range) {
        if sequence.len() >= PAGE_BASES && out.len() >= PAGE_BASES {
            flush(out)?;
        }
        let first = out.len();
        match sequence {
            Bases::Whole(whole) if range.len() == whole.len() => whole.write_letters(out),
            _ => sequence.part(range.clone())?.sequence().write_letters(out),
        }
        mark(range.start, &mut out[first..]);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SequenceBuf;

    #[test]
    fn a_long_sequence_is_never_held_whole_as_text() {
        let mut rng = fastrand::Rng::with_seed(1);
        let bases: SequenceBuf = (0..2 * PAGE_BASES + 5).map(|_| rng.u8(..4)).collect();
        let (sequence, gaps) = (bases.sequence().reversed_if(true), [7..9, PAGE_BASES - 3..PAGE_BASES + 4]);
        let (mut expected, mut found) = (Vec::new(), Vec::new());
        sequence.write_letters(&mut expected);
        gaps.iter().for_each(|gap| expected[gap.clone()].fill(b'N'));
        expected.push(b'\n');
        let take = |offset, step: &[u8]| {
            assert!(offset == found.len() as u64 && step.len() <= PAGE_BASES);
            found.extend_from_slice(step);
            Ok(())
        };
        write_in_steps(
            &|_, out, flush| write_line(Contig::bare(Bases::Whole(sequence), 31, 0), &gaps, out, flush),
            0,
            &mut Vec::new(),
            take,
        )
        .unwrap();
        assert!(found == expected);
    }
}
