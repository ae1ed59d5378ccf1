//! The text of `contigs.fa` and `graph.gfa`.
//!
//! A file consists of the texts of all nodes in the order of their ranks. A node's text is divided into pieces of about
//! a megabyte, one for each of its buckets. Any thread can write any piece without involving another node.

use thresh_exchange::{Result, Team};
use thresh_rules::format::{GFA_HEADER, Link, SequenceHeader};

use crate::contigs::Contigs;
use crate::graph::{UnitigBucket, UnitigGraph};
use crate::ids::UnitigEnd;
use crate::links::Links;
use crate::sequence::Sequence;
use crate::sorted::SortedSequences;

/// Writes this node's part of `contigs.fa`.
pub struct FastaWriter<'a> {
    contigs: &'a SortedSequences,
}

impl<'a> FastaWriter<'a> {
    /// Prepares to write the contigs under their names.
    pub fn new(contigs: &'a Contigs) -> Self {
        Self { contigs: &contigs.sorted }
    }

    /// The number of pieces in this node's text.
    pub fn pieces(&self) -> usize {
        self.contigs.chunks.len()
    }

    /// The length of a piece in bytes. This is several times faster than writing the piece.
    pub fn bytes(&self, piece: usize) -> Result<u64> {
        let bucket = UnitigBucket::load(self.contigs, piece)?;
        Ok(with_headers(&bucket, self.contigs.k).map(|(header, _)| header.fasta_bytes()).sum())
    }

    /// Appends a piece to `out`.
    pub fn write(&self, piece: usize, out: &mut Vec<u8>) -> Result<()> {
        for (header, sequence) in with_headers(&UnitigBucket::load(self.contigs, piece)?, self.contigs.k) {
            header.write_fasta_header(out);
            sequence.write_letters(out);
            out.push(b'\n');
        }
        Ok(())
    }
}

/// Writes this node's part of `graph.gfa`. Each unitig is a segment, whose name is the unitig's id.
pub struct GfaWriter<'a> {
    unitigs: &'a SortedSequences,
    links: Links,
    is_first_node: bool,
}

impl<'a> GfaWriter<'a> {
    /// Finds the links of the graph. All nodes must call this together.
    pub fn new(team: &Team, graph: &'a UnitigGraph) -> Result<Self> {
        Ok(Self { unitigs: &graph.unitigs, links: graph.links(team)?, is_first_node: team.rank() == 0 })
    }

    /// The number of pieces in this node's text.
    pub fn pieces(&self) -> usize {
        self.unitigs.chunks.len()
    }

    /// Appends a piece to `out`.
    pub fn write(&self, piece: usize, out: &mut Vec<u8>) -> Result<()> {
        if self.is_first_node && piece == 0 {
            out.extend_from_slice(GFA_HEADER);
        }
        let (links, mut letters) = (self.links.bucket(piece)?, Vec::new());
        for (header, sequence) in with_headers(&UnitigBucket::load(self.unitigs, piece)?, self.unitigs.k) {
            letters.clear();
            sequence.write_letters(&mut letters);
            header.write_segment(out, &letters);
            // Links from the forward strand come first in the file, and that strand leaves by the last end.
            for from in UnitigEnd::both(header.name).into_iter().rev() {
                let link =
                    |to: &UnitigEnd| Link { from: (from.unitig(), !from.is_last()), to: (to.unitig(), to.is_last()) };
                links.of(from).iter().map(link).filter(Link::is_written).for_each(|link| link.write(out, header.k));
            }
        }
        Ok(())
    }
}

fn with_headers<'a>(bucket: &'a UnitigBucket, k: usize) -> impl Iterator<Item = (SequenceHeader, Sequence<'a>)> {
    bucket.pieces().map(move |(name, piece)| {
        let len = piece.sequence.len() as u64;
        (SequenceHeader { name, len, total_count: piece.total_count, k }, piece.sequence)
    })
}
