//! The text of `scaffolds.fa` and `scaffolds.agp`.
//!
//! A scaffold is described by its [`Visit`]s, which here name contigs. It begins and ends with one, and whatever lies
//! between two of them is a gap. Two that follow each other may overlap instead, and the AGP then takes those bases from
//! the first.

use crate::Options;
use crate::format::{Names, Visit, write_number};

/// The first line of `scaffolds.agp`.
pub const AGP_HEADER: &[u8] = b"##agp-version\t2.1\n";

/// AGP has no negative gaps. It asks for a gap of type `U` and of this length instead.
const UNSIZED_GAP: usize = 100;
/// The fewest letters N in a gap. Tools and archives take a shorter run for unknown bases.
const SHORTEST_GAP: usize = 10;

/// The number of letters N for a gap that is estimated at so many bases. Only contigs that overlap get 100, so that the
/// length tells the type of the gap.
pub(crate) fn written_gap(estimate: i32) -> usize {
    match usize::try_from(estimate) {
        Ok(0) | Err(_) => UNSIZED_GAP,
        Ok(UNSIZED_GAP) => UNSIZED_GAP - 1,
        Ok(len) => len.max(SHORTEST_GAP),
    }
}

/// Writes the scaffolds of one assembly.
pub struct ScaffoldWriter {
    scaffolds: Names,
    contigs: Names,
}

impl ScaffoldWriter {
    /// Takes the names from the options.
    pub fn new(options: &Options) -> Self {
        Self { scaffolds: Names::of_scaffolds(options), contigs: Names::of_contigs(options) }
    }

    /// Appends the FASTA record of the scaffold at a position. `spell` appends its letters, with any in its gaps.
    pub fn write_fasta(&self, out: &mut Vec<u8>, position: u64, visits: &[Visit], spell: impl FnOnce(&mut Vec<u8>)) {
        let (gaps, first) = (self.write_fasta_header(out, position, visits), out.len());
        spell(out);
        gaps.into_iter().for_each(|gap| out[first..][gap].fill(b'N'));
        out.push(b'\n');
    }

    /// Appends the first line of that record, and gives the gaps in its letters.
    pub fn write_fasta_header(
        &self,
        out: &mut Vec<u8>,
        position: u64,
        visits: &[Visit],
    ) -> Vec<std::ops::Range<usize>> {
        self.scaffolds.write(out, b">", position);
        write_number(out, b" LN:i:", visits.last().map_or(0, |last| last.start + last.len) as u64);
        out.push(b'\n');
        visits.windows(2).map(|two| two[0].start + two[0].len..two[1].start).filter(|gap| !gap.is_empty()).collect()
    }

    /// Appends its lines of AGP.
    pub fn write_agp(&self, out: &mut Vec<u8>, position: u64, visits: &[Visit]) {
        let (mut parts, mut written) = (0, 0);
        let mut begin_line = |out: &mut Vec<u8>, start: usize, end: usize| {
            self.scaffolds.write(out, b"", position);
            parts += 1;
            [start + 1, end, parts].into_iter().for_each(|number| write_number(out, b"\t", number as u64));
        };
        for &Visit { start, len, unitig, is_reversed } in visits {
            if start > written {
                begin_line(out, written, start);
                write_number(
                    out,
                    if start - written == UNSIZED_GAP { b"\tU\t" } else { b"\tN\t" },
                    (start - written) as u64,
                );
                out.extend_from_slice(b"\tscaffold\tyes\tpaired-ends\n");
            }
            let overlap = written.saturating_sub(start);
            written = start + len;
            begin_line(out, start + overlap, written);
            self.contigs.write(out, b"\tW\t", unitig);
            let range = if is_reversed { [1, len - overlap] } else { [overlap + 1, len] };
            range.into_iter().for_each(|base| write_number(out, b"\t", base as u64));
            out.extend_from_slice(if is_reversed { b"\t-\n" } else { b"\t+\n" });
        }
    }
}
