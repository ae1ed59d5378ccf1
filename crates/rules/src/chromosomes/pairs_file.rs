//! The text of `contacts.pairs`: the contacts on the scaffolds, in version 1.0 of the pairs format of the 4D Nucleome project.
//!
//! The header lists all scaffolds. The contacts follow in the order of their first ends, and then of their second. Each end is the middle
//! of the seed that has placed its mate.

use serde::{Deserialize, Serialize};

use super::scaffolds::{Row, Writer};
use super::seeds::Site;
use crate::format::write_number;

/// The lines before those of the scaffolds.
pub const FIRST_LINES: &[u8] = b"## pairs format v1.0\n#shape: upper triangle\n";
/// The line after them.
pub const COLUMNS: &[u8] = b"#columns: readID chrom1 pos1 chrom2 pos2 strand1 strand2 pair_type\n";

/// A site of the contigs, as it lies in the scaffolds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lifted {
    /// The letters before it in all scaffolds.
    pub letter: u64,
    scaffold: u64,
    /// Those in its own.
    within: u64,
    is_reversed: bool,
}

impl Lifted {
    /// Takes the rows of some whole contigs, in the order of their bases, and a site in one of those.
    pub fn new(rows: &[Row], site: Site) -> Self {
        let row = &rows[rows.partition_point(|row| row.component.bases.end <= site.centre())];
        let (bases, is_reversed) = (&row.component.bases, row.component.is_reversed());
        let within = row.start + if is_reversed { bases.end - 1 - site.centre() } else { site.centre() - bases.start };
        Self {
            letter: row.letters_before + within,
            scaffold: row.scaffold,
            within,
            is_reversed: is_reversed != site.is_reversed(),
        }
    }
}

/// Appends the line of the header, if the row begins a scaffold.
pub fn write_size(writer: &Writer, out: &mut Vec<u8>, row: &Row) {
    if row.rank == 0 {
        out.extend_from_slice(b"#chromsize: ");
        writer.write_name(out, row.scaffold);
        write_number(out, b" ", row.scaffold_len);
        out.push(b'\n');
    }
}

/// Appends the line of a contact, whose lesser end comes first.
pub fn write_contact(writer: &Writer, out: &mut Vec<u8>, ends: &[Lifted; 2]) {
    out.push(b'.');
    for end in ends {
        out.push(b'\t');
        writer.write_name(out, end.scaffold);
        write_number(out, b"\t", end.within + 1);
    }
    ends.iter().for_each(|end| out.extend_from_slice(if end.is_reversed { b"\t-" } else { b"\t+" }));
    out.extend_from_slice(b"\tUU\n");
}
