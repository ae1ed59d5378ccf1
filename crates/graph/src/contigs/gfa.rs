//! The text of `graph.gfa`, which [`thresh_rules::format`] describes.
//!
//! Each contig is sent to the bucket of the last of its unitigs in the graph's order, and its path is written after that
//! unitig. Every line that a path refers to therefore comes before it.

use thresh_exchange::{Result, Team};
use thresh_rules::Options;
use thresh_rules::format::{GFA_HEADER, Link, Names, SequenceHeader, lower};

use super::list::Contig;
use super::sorted::Contigs;
use super::text::Text;
use crate::UnitigEnd;
use crate::graph::UnitigGraph;
use crate::shuffle::{Record, RecordList, all_to_all};

impl<'a> Text<'a> {
    /// The text of `graph.gfa`. Unless the contigs are plain unitigs, each of them is written as a path.
    pub fn of_graph(team: &Team, graph: &'a UnitigGraph, contigs: &Contigs, options: &Options) -> Result<Self> {
        let (k, names, has_paths) = (graph.k(), Names::of_contigs(options), !options.unitigs);
        let paths = if has_paths { deliver_paths(team, graph, contigs)? } else { Vec::new() };
        let (links, is_first_node) = (graph.links(team)?, team.rank() == 0);
        Self::measured(team, graph.buckets().len(), move |bucket, out| {
            if is_first_node && bucket == 0 {
                out.extend_from_slice(GFA_HEADER);
            }
            let records = paths.get(bucket).map(RecordList::read).transpose()?;
            let with_key = |(name, contig)| ((last_unitig(&contig), name), contig);
            let mut paths: Vec<_> = records.iter().flat_map(|it| <(u64, Contig)>::read_all(it)).map(with_key).collect();
            paths.sort_unstable_by_key(|&(key, _)| key);
            let mut paths = paths.into_iter().peekable();

            let (links, mut letters) = (links.bucket(bucket)?, Vec::new());
            for unitig in graph.bucket(bucket)?.iter() {
                letters.clear();
                unitig.sequence.write_letters(&mut letters);
                let (name, len, total_count) = (unitig.id, letters.len() as u64, unitig.total_count);
                SequenceHeader { name, len, total_count, k }.write_segment(out, &letters, has_paths);
                // Links from the forward strand come first in the file, and that strand leaves by the last end.
                for from in UnitigEnd::both(unitig.id).into_iter().rev() {
                    let link = |to: &UnitigEnd| Link { from: (name, !from.is_last()), to: (to.unitig(), to.is_last()) };
                    links.of(from).iter().map(link).filter(Link::is_written).for_each(|it| it.write(out, k, has_paths));
                }
                while let Some(((_, name), contig)) = paths.next_if(|&((last, _), _)| last == unitig.id) {
                    letters.clear();
                    contig.sequence.write_letters(&mut letters);
                    lower(&mut letters, 0, contig.lower_case());
                    contig.header(name).write_path(out, &names, &letters, &Vec::from_iter(contig.visits()));
                }
            }
            Ok(())
        })
    }
}

/// Gives a list for each of the graph's buckets on this node, whose records are a name and a [`Contig`].
fn deliver_paths(team: &Team, graph: &UnitigGraph, contigs: &Contigs) -> Result<Vec<RecordList>> {
    let layout = graph.ids().layout(team, contigs.team_words());
    let (_, inbox) = all_to_all(team, layout, (0..contigs.chunks()).collect(), |chunk, outbox| {
        contigs.try_for_each(chunk, |name, it| outbox.send(graph.ids().bucket_of(last_unitig(&it)), &(name, it)))
    })?;
    inbox.into_lists(team)
}

/// A contig that long reads have cut may visit none. Its path then refers to no other line, and follows the first unitig.
fn last_unitig(contig: &Contig) -> u64 {
    contig.visits().map(|visit| visit.unitig).max().unwrap_or(0)
}
