//! The text of this node's contigs. The nodes' texts, in order of rank, make up the files.

use thresh_exchange::{Result, Team};
use thresh_rules::format::{GFA_HEADER, Link, SequenceHeader};

use crate::contigs::Contigs;
use crate::links;
use crate::sequence::Sequence;

/// Named contigs. Any thread can write any piece of their text, without other nodes.
pub struct Printer<'a> {
    contigs: &'a Contigs,
    first_node: bool,
    /// The first name in each chunk.
    names: Vec<u64>,
    /// By chunk. Empty unless the graph was asked for.
    links: Vec<Vec<Link>>,
}

impl<'a> Printer<'a> {
    /// Names the contigs and, for `gfa`, finds their links. The whole team must call this.
    pub fn new<const W: usize>(team: &Team, contigs: &'a Contigs, gfa: bool) -> Result<Self> {
        let counts = team.all_gather(contigs.count())?;
        let before = |rank: usize| counts[..rank].iter().sum::<u64>();
        let (mut names, mut next) = (Vec::new(), before(team.rank()));
        for chunk in &contigs.chunks {
            names.push(next);
            next += chunk.count as u64;
        }
        let links = if gfa { links::links::<W>(team, contigs, &names, before(team.size()))? } else { Vec::new() };
        Ok(Self { contigs, first_node: team.rank() == 0, names, links })
    }

    /// The number of pieces in this node's part of either file. Each is about a megabyte.
    pub fn pieces(&self) -> usize {
        self.names.len()
    }

    /// What [`Printer::write_fasta`] would append, in bytes. This is several times faster.
    pub fn fasta_bytes(&self, piece: usize) -> u64 {
        self.labelled(piece).map(|(label, _)| label.fasta_bytes()).sum()
    }

    /// Appends a piece of `contigs.fa`.
    pub fn write_fasta(&self, piece: usize, out: &mut Vec<u8>) {
        for (label, sequence) in self.labelled(piece) {
            label.write_fasta_header(out);
            sequence.write_letters(out);
            out.push(b'\n');
        }
    }

    /// Appends a piece of `graph.gfa`. Panics unless the printer was made for that.
    pub fn write_gfa(&self, piece: usize, out: &mut Vec<u8>) {
        if self.first_node && piece == 0 {
            out.extend_from_slice(GFA_HEADER);
        }
        let (mut links, mut letters) = (self.links[piece].iter().peekable(), Vec::new());
        for (label, sequence) in self.labelled(piece) {
            letters.clear();
            sequence.write_letters(&mut letters);
            label.write_segment(out, &letters);
            while let Some(link) = links.next_if(|link| link.from.0 == label.name) {
                link.write(out, label.k);
            }
        }
    }

    fn labelled(&self, piece: usize) -> impl Iterator<Item = (SequenceHeader, Sequence<'a>)> {
        let k = self.contigs.k;
        (self.names[piece]..).zip(self.contigs.chunks[piece].contigs()).map(move |(name, contig)| {
            (
                SequenceHeader { name, len: contig.sequence.len() as u64, total_count: contig.total_count, k },
                contig.sequence,
            )
        })
    }
}
