//! The text of `contigs.fa` and `graph.gfa`.
//!
//! A file consists of the texts of all nodes in the order of their ranks. A node's text is divided into pieces of about
//! a megabyte, one for each of its buckets. Any thread can write any piece without involving another node.

use std::sync::Arc;

use thresh_exchange::{Result, Team};
use thresh_rules::format::{GFA_HEADER, Link, SequenceHeader, Visit};

use crate::contigs::Contigs;
use crate::graph::{UnitigBucket, UnitigGraph};
use crate::ids::UnitigEnd;
use crate::links::Links;
use crate::paths::{self, Path};
use crate::sequence::Sequence;
use crate::shuffle::{Record, RecordList};
use crate::sorted::SortedSequences;

/// Writes this node's part of `contigs.fa`.
pub struct FastaWriter<'a> {
    contigs: &'a SortedSequences,
    write_header: fn(&SequenceHeader, &mut Vec<u8>),
}

impl<'a> FastaWriter<'a> {
    /// Prepares to write the contigs under their names.
    pub fn new(contigs: &'a Contigs) -> Self {
        Self { contigs: &contigs.sorted, write_header: SequenceHeader::write_fasta_header }
    }

    /// Prepares to write `alternates.fa` instead.
    pub fn of_alternates(alternates: &'a Contigs) -> Self {
        Self { contigs: &alternates.sorted, write_header: |header, out| header.write_alternate_header(out, None) }
    }

    /// The number of pieces in this node's text.
    pub fn pieces(&self) -> usize {
        self.contigs.chunks.len()
    }

    /// The length of a piece of `contigs.fa` in bytes. This is several times faster than writing the piece.
    pub fn bytes(&self, piece: usize) -> Result<u64> {
        let bucket = UnitigBucket::load(self.contigs, piece)?;
        Ok(with_headers(&bucket, self.contigs.k).map(|(header, _)| header.fasta_bytes()).sum())
    }

    /// Appends a piece to `out`.
    pub fn write(&self, piece: usize, out: &mut Vec<u8>) -> Result<()> {
        for (header, sequence) in with_headers(&UnitigBucket::load(self.contigs, piece)?, self.contigs.k) {
            (self.write_header)(&header, out);
            sequence.write_letters(out);
            out.push(b'\n');
        }
        Ok(())
    }
}

/// Writes this node's part of `graph.gfa`. [`thresh_rules::format`] describes the file.
pub struct GfaWriter<'a> {
    unitigs: &'a SortedSequences,
    links: Links,
    paths: Paths,
    is_first_node: bool,
}

/// The paths that a [`GfaWriter`] writes.
enum Paths {
    None,
    /// Each unitig is the contig of the same number.
    OnePerUnitig,
    /// For each bucket, the paths that are written there and their names.
    Listed(Vec<RecordList>),
}

impl<'a> GfaWriter<'a> {
    /// Prepares to write a graph without paths. All nodes must call this together.
    pub fn new(team: &Team, graph: &'a UnitigGraph) -> Result<Self> {
        Ok(Self {
            unitigs: &graph.unitigs,
            links: graph.links(team)?,
            paths: Paths::None,
            is_first_node: team.rank() == 0,
        })
    }

    /// Prepares to write a graph, and each contig as a path. The contigs must either be the graph's unitigs, or have
    /// been [added with their paths](crate::ContigList::push_with_path). All nodes must call this together.
    pub fn with_paths(team: &Team, graph: &'a UnitigGraph, contigs: &Contigs) -> Result<Self> {
        let paths = if Arc::ptr_eq(&contigs.sorted, &graph.unitigs) {
            Paths::OnePerUnitig
        } else {
            Paths::Listed(paths::name_and_deliver(team, graph, &contigs.sorted, &contigs.paths)?)
        };
        Ok(Self { paths, ..Self::new(team, graph)? })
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
        let (k, has_paths) = (self.unitigs.k, !matches!(self.paths, Paths::None));
        let records = if let Paths::Listed(lists) = &self.paths { Some(lists[piece].read()?) } else { None };
        let mut listed: Vec<_> = records.iter().flat_map(|records| <(u64, Path)>::read_all(records)).collect();
        listed.sort_by_cached_key(|(name, path)| (path.last_unitig(), *name));
        let mut listed = listed.into_iter().map(|(name, path)| (path.last_unitig(), name, path)).peekable();

        let (links, mut letters) = (self.links.bucket(piece)?, Vec::new());
        for (header, sequence) in with_headers(&UnitigBucket::load(self.unitigs, piece)?, k) {
            letters.clear();
            sequence.write_letters(&mut letters);
            header.write_segment(out, &letters, has_paths);
            // Links from the forward strand come first in the file, and that strand leaves by the last end.
            for from in UnitigEnd::both(header.name).into_iter().rev() {
                let link =
                    |to: &UnitigEnd| Link { from: (from.unitig(), !from.is_last()), to: (to.unitig(), to.is_last()) };
                links.of(from).iter().map(link).filter(Link::is_written).for_each(|link| link.write(out, k, has_paths));
            }
            if let Paths::OnePerUnitig = self.paths {
                let whole = Visit { start: 0, len: letters.len(), unitig: header.name, is_reversed: false };
                header.write_path(out, &letters, &[whole]);
            }
            while let Some((_, name, path)) = listed.next_if(|&(last_unitig, ..)| last_unitig == header.name) {
                letters.clear();
                path.sequence.write_letters(&mut letters);
                let contig = SequenceHeader { name, len: letters.len() as u64, total_count: path.total_count, k };
                contig.write_path(out, &letters, &path.visits);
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
