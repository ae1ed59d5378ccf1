//! The text of `graph.gfa`.

use thresh_rules::format::{GFA_HEADER, Link, SequenceHeader};

use crate::graph::UnitigGraph;
use crate::junctions::End;

/// Writes each unitig as a segment that is named by its id, followed by its links.
pub fn gfa(graph: &UnitigGraph) -> Vec<u8> {
    let (k, links, mut out) = (graph.k, graph.links(), GFA_HEADER.to_vec());
    for (id, unitig) in graph.unitigs.iter().enumerate() {
        let (name, len) = (id as u64, unitig.bases.len() as u64);
        SequenceHeader { name, len, total_count: unitig.total_count, k }.write_segment(&mut out, &unitig.letters());
        let mut written = Vec::new();
        for from in End::both(id) {
            let link = |to: &End| Link { from: (name, !from.is_last()), to: (to.path() as u64, to.is_last()) };
            written.extend(links.of(from).iter().map(link).filter(Link::is_written));
        }
        written.sort_unstable();
        written.iter().for_each(|link| link.write(&mut out, k));
    }
    out
}
