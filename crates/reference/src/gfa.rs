//! The text of `graph.gfa`.

use thresh_rules::Options;
use thresh_rules::format::{GFA_HEADER, Link, Names, SequenceHeader};

use crate::contigs::Contig;
use crate::graph::UnitigGraph;
use crate::junctions::End;

/// Writes each unitig as a segment followed by its links. Unless the sorted contigs are plain unitigs, each of them is
/// written as a path.
pub fn gfa(graph: &UnitigGraph, contigs: &[Contig], options: &Options) -> Vec<u8> {
    let (contigs, names) = ((!options.unitigs).then_some(contigs), Names::of_contigs(options));
    let mut paths_after = vec![Vec::new(); graph.unitigs.len()];
    for (name, contig) in (0..).zip(contigs.unwrap_or_default()) {
        let last_unitig = contig.visits.iter().map(|visit| visit.unitig).max().unwrap_or(0);
        paths_after[last_unitig as usize].push((name, contig));
    }
    let (k, links, mut out) = (graph.k, graph.links(), GFA_HEADER.to_vec());
    for (id, unitig) in graph.unitigs.iter().enumerate() {
        let (name, len) = (id as u64, unitig.bases.len() as u64);
        SequenceHeader { name, len, total_count: unitig.total_count, k }.write_segment(
            &mut out,
            &unitig.letters(),
            contigs.is_some(),
        );
        let mut written = Vec::new();
        for from in End::both(id) {
            let link = |to: &End| Link { from: (name, !from.is_last()), to: (to.path() as u64, to.is_last()) };
            written.extend(links.of(from).iter().map(link).filter(Link::is_written));
        }
        written.sort_unstable();
        written.iter().for_each(|link| link.write(&mut out, k, contigs.is_some()));
        for &(name, contig) in &paths_after[id] {
            let letters = Vec::from_iter(contig.letters());
            let Ok(()) = contig.header(name, k).write_path(&mut out, &names, &contig.visits, |range, out| {
                out.extend_from_slice(&letters[range]);
                Ok::<_, std::convert::Infallible>(())
            });
        }
    }
    out
}
