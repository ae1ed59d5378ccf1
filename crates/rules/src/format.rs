//! The text of `contigs.fa`, `graph.gfa` and `spectrum.tsv`. It is computed with integers only, so that every machine
//! writes the same bytes.
//!
//! `graph.gfa` begins with [`GFA_HEADER`]. Then come the unitigs in order, each as a segment line followed by its
//! links. Two ends are linked if they overlap by k-1 bases. Each link is written once, in the form that
//! [`Link::is_written`] picks. It is written under its `from` segment, and the links of a segment are in ascending
//! order.

use thresh_dna::Spectrum;

/// The first line of `graph.gfa`.
pub const GFA_HEADER: &[u8] = b"H\tVN:Z:1.0\n";

/// The name and the tags of a contig in FASTA, or of a segment in GFA.
#[derive(Clone, Copy, Debug)]
pub struct SequenceHeader {
    /// Its position in the output, from 0.
    pub name: u64,
    /// Its length in bases.
    pub len: u64,
    /// The sum of its k-mers' counts.
    pub total_count: u64,
    /// The length of those k-mers.
    pub k: usize,
}

impl SequenceHeader {
    /// Appends the FASTA header line. The letters follow on one line.
    #[inline]
    pub fn write_fasta_header(&self, out: &mut Vec<u8>) {
        write_number(out, b">", self.name);
        self.write_tags(out, [b" LN:i:", b" KC:i:", b" km:f:"]);
    }

    /// Computes the length of the FASTA header line and of the line of letters together, without writing either.
    #[inline]
    pub fn fasta_bytes(&self) -> u64 {
        let digits = |number: u64| u64::from(number.max(1).ilog10() + 1);
        let numbers = [self.name, self.len, self.total_count, self.mean_count_tenths() / 10];
        "> LN:i: KC:i: km:f:.0\n\n".len() as u64 + numbers.map(digits).iter().sum::<u64>() + self.len
    }

    /// Appends the GFA segment line.
    pub fn write_segment(&self, out: &mut Vec<u8>, letters: &[u8]) {
        write_number(out, b"S\t", self.name);
        out.push(b'\t');
        out.extend_from_slice(letters);
        self.write_tags(out, [b"\tLN:i:", b"\tKC:i:", b"\tDP:f:"]);
    }

    #[inline]
    fn mean_count_tenths(&self) -> u64 {
        let kmers = self.len + 1 - self.k as u64;
        (10 * self.total_count + kmers / 2) / kmers
    }

    #[inline]
    fn write_tags(&self, out: &mut Vec<u8>, [len, total, mean]: [&[u8; 6]; 3]) {
        let tenths = self.mean_count_tenths();
        write_number(out, len, self.len);
        write_number(out, total, self.total_count);
        write_number(out, mean, tenths / 10);
        out.extend_from_slice(&[b'.', b'0' + (tenths % 10) as u8, b'\n']);
    }
}

/// Says that the last k-1 bases of `from` are the first k-1 bases of `to`. Each is the name of a segment, together with
/// whether the segment is reverse-complemented.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Link {
    /// The segment that the link leaves.
    pub from: (u64, bool),
    /// The segment that the link enters.
    pub to: (u64, bool),
}

impl Link {
    /// A link can be read from either strand, so it has two forms. This holds for the one that is written.
    pub fn is_written(&self) -> bool {
        self.from <= (self.to.0, !self.to.1)
    }

    /// Appends the GFA link line.
    pub fn write(&self, out: &mut Vec<u8>, k: usize) {
        out.push(b'L');
        for (name, reversed) in [self.from, self.to] {
            write_number(out, b"\t", name);
            out.extend_from_slice(if reversed { b"\t-" } else { b"\t+" });
        }
        write_number(out, b"\t", k as u64 - 1);
        out.extend_from_slice(b"M\n");
    }
}

/// Returns the whole text of `spectrum.tsv`.
pub fn spectrum_tsv(spectrum: &Spectrum) -> String {
    spectrum.rows().map(|(count, kmers)| format!("{count}\t{kmers}\n")).collect()
}

#[inline]
fn write_number(out: &mut Vec<u8>, before: &[u8], number: u64) {
    out.extend_from_slice(before);
    out.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
}
