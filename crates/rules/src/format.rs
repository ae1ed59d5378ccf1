//! The text of `contigs.fa`, `alternates.fa`, `graph.gfa` and `spectrum.tsv`. It is computed with integers only, so that
//! every machine writes the same bytes.
//!
//! `graph.gfa` begins with [`GFA_HEADER`]. Then come the unitigs in order, each as a segment line followed by its
//! links. Two ends are linked if they overlap by k-1 bases. Each link is written once, in the form that
//! [`Link::is_written`] picks. It is written under its `from` segment, and the links of a segment are in ascending
//! order.
//!
//! Except under `--unitigs`, each contig is also a path, whose name is that of the contig. Paths and segments must not
//! share names, so the segment of unitig 7 is then `u7`. The k-mers of a contig that lie before, between or after the
//! unitigs that it was joined from make segments of its own: `c3_2` is the second step of `ctg3`. All links overlap
//! by k-1 bases. A path is written after the last of its unitigs, and paths with the same last unitig are in order.

use std::ops::Range;

use thresh_dna::Spectrum;

use crate::Options;

/// This leaves room for the rest of a name within the 50 characters that GenBank allows.
const LONGEST_PREFIX: usize = 32;

/// The first line of `graph.gfa`.
pub const GFA_HEADER: &[u8] = b"H\tVN:Z:1.0\n";

/// How the sequences of one file are named: by a stem, and then a number that follows from their position.
#[derive(Clone, Debug)]
pub struct Names {
    stem: String,
    first: u64,
}

impl Names {
    /// Plain unitigs are named by their ids.
    pub const UNITIGS: Self = Self { stem: String::new(), first: 0 };

    /// The names of the contigs: `ctg1`, `ctg2` and so on, if that is the prefix.
    pub fn of_contigs(options: &Options) -> Self {
        if options.unitigs { Self::UNITIGS } else { Self { stem: options.prefix.to_string(), first: 1 } }
    }

    /// The names of the alternates: `ctg_alt1` and so on.
    pub fn of_alternates(options: &Options) -> Self {
        Self { stem: format!("{}_alt", options.prefix), first: 1 }
    }

    /// The names of the scaffolds: `ctg_scf1` and so on.
    pub fn of_scaffolds(options: &Options) -> Self {
        Self { stem: format!("{}_scf", options.prefix), first: 1 }
    }

    /// Says why a prefix cannot be used, if it cannot. Archives take few characters in a name, and no long names.
    pub fn check_prefix(prefix: &str) -> Result<(), &'static str> {
        let is_allowed = |letter: u8| letter.is_ascii_alphanumeric() || b"_-.".contains(&letter);
        let step = prefix.strip_prefix('c').and_then(|rest| rest.trim_end_matches(char::is_numeric).strip_suffix('_'));
        if !prefix.starts_with(|first: char| first.is_ascii_alphanumeric()) || !prefix.bytes().all(is_allowed) {
            Err("a prefix begins with a letter or a digit, and has only those, `_`, `-` and `.`")
        } else if prefix.len() > LONGEST_PREFIX {
            Err("a prefix has at most 32 characters")
        } else if prefix.trim_end_matches(char::is_numeric) == "u" || step.is_some_and(|it| it.parse::<u64>().is_ok()) {
            Err("the segments of graph.gfa have such names, so choose another prefix")
        } else {
            Ok(())
        }
    }

    /// Whether a name is of this form.
    pub(crate) fn has(&self, name: &str) -> bool {
        name.strip_prefix(&self.stem).is_some_and(|number| number.parse::<u64>().is_ok())
    }

    /// Appends `before`, and then the name of the sequence at a position.
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>, before: &[u8], position: u64) {
        out.extend_from_slice(before);
        write_number(out, self.stem.as_bytes(), self.first + position);
    }
}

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
    pub fn write_fasta_header(&self, out: &mut Vec<u8>, names: &Names) {
        names.write(out, b">", self.name);
        self.write_tags(out, [b" LN:i:", b" KC:i:", b" km:f:"]);
    }

    /// Appends the header line of a sequence of `alternates.fa`, with its place if that is known.
    pub fn write_alternate_header(&self, out: &mut Vec<u8>, names: &Names, place: Option<Place>, contigs: &Names) {
        self.write_fasta_header(out, names);
        if let Some(Place { contig, is_reversed, begin, end }) = place {
            out.pop();
            contigs.write(out, b" CT:Z:", contig);
            out.extend_from_slice(if is_reversed { b" ST:A:-" } else { b" ST:A:+" });
            begin.inspect(|&begin| write_number(out, b" BG:i:", begin));
            end.inspect(|&end| write_number(out, b" EN:i:", end));
            out.push(b'\n');
        }
    }

    /// Computes the length of the FASTA header line and of the line of letters together, without writing either.
    #[inline]
    pub fn fasta_bytes(&self, names: &Names) -> u64 {
        let digits = |number: u64| u64::from(number.max(1).ilog10() + 1);
        let numbers = [names.first + self.name, self.len, self.total_count, self.mean_count_tenths() / 10];
        ("> LN:i: KC:i: km:f:.0\n\n".len() + names.stem.len()) as u64
            + numbers.map(digits).iter().sum::<u64>()
            + self.len
    }

    /// Appends the GFA segment line of a unitig.
    pub fn write_segment(&self, out: &mut Vec<u8>, letters: &[u8], has_paths: bool) {
        self.write_segment_as(out, Segment::of_unitig(self.name, has_paths), |out| out.extend_from_slice(letters));
    }

    /// Appends the GFA path line of a contig, after the segments and links that only this path has. `visits` are in order
    /// along the contig, and share no k-mer. `write_letters` appends those of a stretch of the contig.
    pub fn write_path<E>(
        &self,
        out: &mut Vec<u8>,
        names: &Names,
        visits: &[Visit],
        mut write_letters: impl FnMut(Range<usize>, &mut Vec<u8>) -> Result<(), E>,
    ) -> Result<(), E> {
        let (k, kmers) = (self.k, self.len as usize + 1 - self.k);
        let (mut steps, mut next_kmer) = (Vec::new(), 0);
        for visit in visits.iter().map(Some).chain([None]) {
            let start = visit.map_or(kmers, |visit| visit.start);
            if start > next_kmer {
                let segment = Segment::OfContig { contig: names.first + self.name, step: steps.len() as u64 + 1 };
                // Its k-mers are taken to have the contig's mean count.
                let total_count = (u128::from(self.total_count) * (start - next_kmer) as u128 / kmers as u128) as u64;
                let own = next_kmer..start + k - 1;
                Self { len: own.len() as u64, total_count, ..*self }
                    .write_segment_as(out, segment, |out| write_letters(own, out))?;
                steps.push((segment, false));
            }
            if let Some(visit) = visit {
                steps.push((Segment::Unitig(visit.unitig), visit.is_reversed));
                next_kmer = visit.start + visit.len + 1 - k;
            }
        }
        // Two unitigs that follow each other directly are linked in the graph already.
        for two in steps.windows(2).filter(|two| two.iter().any(|step| matches!(step.0, Segment::OfContig { .. }))) {
            write_link(out, [two[0], two[1]], Some(k - 1));
        }

        names.write(out, b"P\t", self.name);
        let separator = |index: usize| if index == 0 { b"\t" } else { b"," };
        for (index, &(segment, is_reversed)) in steps.iter().enumerate() {
            segment.write(out, separator(index));
            out.push(if is_reversed { b'-' } else { b'+' });
        }
        for index in 0..steps.len() - 1 {
            write_number(out, separator(index), k as u64 - 1);
            out.push(b'M');
        }
        out.extend_from_slice(if steps.len() == 1 { b"\t*\n" } else { b"\n" });
        Ok(())
    }

    /// Appends the links of a contig that is one segment. `onward` has the contig and the strand that its first and its last end
    /// lead to. The lengths of those overlaps are not known. A circle leads to itself.
    pub fn write_links(&self, out: &mut Vec<u8>, names: &Names, onward: [Option<(u64, bool)>; 2], is_circular: bool) {
        let segment = |name: u64| Segment::OfContig { contig: names.first + name, step: 1 };
        if is_circular {
            write_link(out, [(segment(self.name), false); 2], Some(0));
        }
        for (is_first, to) in [true, false].into_iter().zip(onward) {
            to.inspect(|to| write_link(out, [(segment(self.name), is_first), (segment(to.0), to.1)], None));
        }
    }

    fn write_segment_as<T>(&self, out: &mut Vec<u8>, segment: Segment, letters: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        segment.write(out, b"S\t");
        out.push(b'\t');
        let outcome = letters(out);
        self.write_tags(out, [b"\tLN:i:", b"\tKC:i:", b"\tDP:f:"]);
        outcome
    }

    #[inline]
    pub(crate) fn mean_count_tenths(&self) -> u64 {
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
    pub fn write(&self, out: &mut Vec<u8>, k: usize, has_paths: bool) {
        write_link(
            out,
            [self.from, self.to].map(|(id, reversed)| (Segment::of_unitig(id, has_paths), reversed)),
            Some(k - 1),
        );
    }
}

fn write_link(out: &mut Vec<u8>, steps: [(Segment, bool); 2], overlap: Option<usize>) {
    out.push(b'L');
    for (segment, reversed) in steps {
        segment.write(out, b"\t");
        out.extend_from_slice(if reversed { b"\t-" } else { b"\t+" });
    }
    let Some(overlap) = overlap else { return out.extend_from_slice(b"\t*\n") };
    write_number(out, b"\t", overlap as u64);
    out.extend_from_slice(b"M\n");
}

/// The stretch of a contig for which an alternate stands. Positions count from 1, and at least one of them is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// The position of the contig among all.
    pub contig: u64,
    /// Whether it is the alternate's reverse complement that runs along the contig.
    pub is_reversed: bool,
    /// The first base of the stretch.
    pub begin: Option<u64>,
    /// Its last base.
    pub end: Option<u64>,
}

/// A place where a contig holds a whole unitig, letter for letter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Visit {
    /// The position in the contig at which the unitig begins.
    pub start: usize,
    /// The length of the unitig.
    pub len: usize,
    /// Its id.
    pub unitig: u64,
    /// Whether the contig holds its reverse complement.
    pub is_reversed: bool,
}

impl Visit {
    /// The same visit as a longer sequence has it, which holds this one's sequence in the place `outer`.
    pub fn within(self, outer: Self) -> Self {
        let visit = if outer.is_reversed { self.on_other_strand(outer.len) } else { self };
        Self { start: outer.start + visit.start, ..visit }
    }

    /// Where some bases of the visited sequence lie in the one that holds it.
    pub fn place_of(self, bases: Range<usize>) -> Range<usize> {
        let start = self.start + if self.is_reversed { self.len - bases.end } else { bases.start };
        start..start + bases.len()
    }

    /// The same place on the other strand of a contig of `contig_len` bases.
    pub fn on_other_strand(self, contig_len: usize) -> Self {
        Self { start: contig_len - self.start - self.len, is_reversed: !self.is_reversed, ..self }
    }
}

/// Puts some stretches of a sequence in lower case, as far as they lie in `letters`, which begin at `start`.
pub fn lower(letters: &mut [u8], start: usize, stretches: impl IntoIterator<Item = Range<usize>>) {
    for stretch in stretches {
        let [from, to] = [stretch.start, stretch.end].map(|at| at.saturating_sub(start).min(letters.len()));
        letters[from..to].make_ascii_lowercase();
    }
}

/// The name of a segment.
#[derive(Clone, Copy)]
enum Segment {
    /// A unitig, in a file without paths.
    Number(u64),
    /// A unitig, in a file with paths.
    Unitig(u64),
    /// Sequence that belongs to one contig. Steps are counted from 1.
    OfContig { contig: u64, step: u64 },
}

impl Segment {
    fn of_unitig(id: u64, has_paths: bool) -> Self {
        if has_paths { Self::Unitig(id) } else { Self::Number(id) }
    }

    fn write(self, out: &mut Vec<u8>, before: &[u8]) {
        out.extend_from_slice(before);
        match self {
            Self::Number(id) => write_number(out, b"", id),
            Self::Unitig(id) => write_number(out, b"u", id),
            Self::OfContig { contig, step } => {
                write_number(out, b"c", contig);
                write_number(out, b"_", step);
            }
        }
    }
}

/// Returns the whole text of `spectrum.tsv`.
pub fn spectrum_tsv(spectrum: &Spectrum) -> String {
    spectrum.rows().map(|(count, kmers)| format!("{count}\t{kmers}\n")).collect()
}

#[inline]
pub(crate) fn write_number(out: &mut Vec<u8>, before: &[u8], number: u64) {
    out.extend_from_slice(before);
    out.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
}
