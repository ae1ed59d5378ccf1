//! The text of `graph.gfa`, which [`thresh_rules::format`] describes.
//!
//! Each contig is sent to the bucket of the last of its unitigs in the graph's order, and its path is written after that
//! unitig. Every line that a path refers to therefore comes before it.

use thresh_exchange::{Result, Team};
use thresh_rules::Options;
use thresh_rules::format::{GFA_HEADER, Link, Names, SequenceHeader, Visit, lower};
use thresh_shuffle::{Record, RecordList, all_to_all};

use super::list::Contig;
use super::places::Places;
use super::shelf::{SentPages, Shelf};
use super::sorted::Contigs;
use super::text::{Flush, Text, write_letters};
use crate::UnitigEnd;
use crate::graph::UnitigGraph;

impl<'a> Text<'a> {
    /// The text of `graph.gfa`. Unless the contigs are plain unitigs, each of them is written as a path.
    pub fn of_graph(team: &Team, graph: &'a UnitigGraph, contigs: &'a Contigs, options: &Options) -> Result<Self> {
        let (k, names, has_paths) = (graph.k(), Names::of_contigs(options), !options.unitigs);
        if has_paths && graph.ids().total() == 0 {
            return Self::of_paths_alone(team, contigs, names);
        }
        let (paths, shelf) = if has_paths { deliver_paths(team, graph, contigs)? } else { Default::default() };
        let (links, is_first_node) = (graph.links(team)?, team.rank() == 0);
        Self::measured_in_steps(team, graph.buckets().len(), move |bucket, out, flush| {
            if is_first_node && bucket == 0 {
                out.extend_from_slice(GFA_HEADER);
            }
            let records = paths.get(bucket).map(RecordList::read).transpose()?;
            let (mut rest, mut paths) = (records.as_ref().map_or(&[][..], |it| it), Vec::new());
            while !rest.is_empty() {
                let (name, contig) = (u64::take(&mut rest), Contig::take(&mut rest, &shelf));
                paths.push(((last_unitig(&contig), name), contig));
            }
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
                    write_path((name, contig), &Vec::from_iter(contig.visits()), &names, out, flush)?;
                }
            }
            Ok(())
        })
    }

    /// The same for contigs that were made without unitigs. Each is one segment, whatever it visits, and is linked to what it faces.
    fn of_paths_alone(team: &Team, contigs: &'a Contigs, names: Names) -> Result<Self> {
        let (is_first_node, places) = (team.rank() == 0, Places::find(team, contigs, contigs)?);
        Self::measured_in_steps(team, contigs.chunks(), move |chunk, out, flush| {
            if is_first_node && chunk == 0 {
                out.extend_from_slice(GFA_HEADER);
            }
            let locations = places.locations(chunk)?;
            contigs.try_for_each(chunk, |name, contig| {
                write_path((name, contig), &[], &names, out, flush)?;
                let onward =
                    |side: usize| locations.get(&(2 * name + side as u64))?.entered_by(contig.origins[side]?.end);
                contig.header(name).write_links(out, &names, [0, 1].map(onward), contig.is_circular);
                Ok(())
            })
        })
    }
}

fn write_path(
    (name, contig): (u64, Contig),
    visits: &[Visit],
    names: &Names,
    out: &mut Vec<u8>,
    flush: &mut Flush,
) -> Result<()> {
    let mut lower_case = Vec::from_iter(contig.lower_case());
    lower_case.sort_unstable_by_key(|stretch| stretch.start);
    contig.header(name).write_path(out, names, visits, |range, out| {
        write_letters(contig.sequence, range, out, flush, |start, letters| {
            let (later, end) = (&lower_case[lower_case.partition_point(|it| it.end <= start)..], start + letters.len());
            lower(letters, start, later.iter().take_while(|it| it.start < end).cloned());
        })
    })
}

/// Gives a list for each of the graph's buckets on this node, whose records are a name and a [`Contig`], and their shelf.
fn deliver_paths(team: &Team, graph: &UnitigGraph, contigs: &Contigs) -> Result<(Vec<RecordList>, Shelf)> {
    let (layout, pages) = (graph.ids().layout(team, contigs.team_words()), SentPages::default());
    let (_, inbox) = all_to_all(team, layout, (0..contigs.chunks()).collect(), |chunk, outbox| {
        contigs.try_for_each(chunk, |name, contig| {
            pages.send(outbox, graph.ids().bucket_of(last_unitig(&contig)), contig.sequence, |out| {
                name.write(out);
                contig.write(out);
            })
        })
    })?;
    Ok((inbox.into_lists(team)?, pages.deliver(team, layout, contigs.any_is_long())?))
}

/// A contig that long reads have cut may visit none. Its path then refers to no other line, and follows the first unitig.
fn last_unitig(contig: &Contig) -> u64 {
    contig.visits().map(|visit| visit.unitig).max().unwrap_or(0)
}
