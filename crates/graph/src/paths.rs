//! Says which unitigs each contig runs through, for the `P` lines of `graph.gfa`.
//!
//! A path is known where its contig is spelt, but a contig gets its name only when all contigs are sorted. So each path
//! first follows its contig to the bucket that names it. It then goes on to the bucket of the last of its unitigs in the
//! graph's order, and is written after that unitig. Every line that a path refers to therefore comes before it.
//! None of this happens unless paths are asked for.

use std::collections::BTreeMap;
use std::sync::Arc;

use thresh_dna::with_width;
use thresh_exchange::{Result, Team};
use thresh_rules::format::Visit;

use crate::graph::{UnitigBucket, UnitigGraph};
use crate::sequence::Sequence;
use crate::shuffle::{Record, RecordList, Word, all_to_all, total};
use crate::sorted::{SortedSequences, bucket_hash};

/// A contig on its canonical strand, with the unitigs that it visits.
pub(crate) struct Path<'a> {
    pub sequence: Sequence<'a>,
    pub total_count: u64,
    pub visits: Vec<Visit>,
}

impl<'a> Record<'a> for Path<'a> {
    fn write(&self, out: &mut Vec<Word>) {
        (self.sequence, [self.total_count, self.visits.len() as u64]).write(out);
        for visit in &self.visits {
            [2 * visit.unitig + u64::from(visit.is_reversed), visit.start as u64, visit.len as u64].write(out);
        }
    }

    fn take(words: &mut &'a [Word]) -> Self {
        let (sequence, [total_count, count]) = Record::take(words);
        let visit = |_| {
            let [strand, start, len] = Record::take(words);
            Visit { start: start as usize, len: len as usize, unitig: strand / 2, is_reversed: strand % 2 == 1 }
        };
        Self { sequence, total_count, visits: (0..count).map(visit).collect() }
    }
}

impl Path<'_> {
    /// The unitig after which the path is written.
    pub fn last_unitig(&self) -> u64 {
        self.visits.iter().map(|visit| visit.unitig).max().expect("a contig visits a unitig")
    }
}

/// Gives the contigs' names to the paths in the lists of all nodes, and sends them to where they are written. Returns one
/// list for each of the graph's buckets on this node, whose records are a name and a [`Path`].
pub(crate) fn name_and_deliver(
    team: &Team,
    graph: &UnitigGraph,
    contigs: &SortedSequences,
    lists: &[Arc<RecordList>],
) -> Result<Vec<RecordList>> {
    let (k, words) = (contigs.k, total(team, lists.iter().map(|list| list.words()).sum())?);
    let (_, unnamed) = all_to_all(team, contigs.ids.layout(team, words), lists.iter().collect(), |list, outbox| {
        let hash = |path: &Path| with_width!(k, W => bucket_hash::<W>(path.sequence, k));
        Path::read_all(&list.read()?).try_for_each(|path| outbox.send_by_hash(hash(&path), &path))
    })?;

    let (_, named) = all_to_all(team, graph.ids().layout(team, words), unnamed.indices(), |bucket, outbox| {
        let key = |sequence: Sequence, count: u64| (sequence.len(), sequence.words().collect::<Vec<_>>(), count);
        let (received, mut paths) = (unnamed.take(bucket)?, BTreeMap::<_, Path>::new());
        for path in received.records::<Path>() {
            // Equal contigs are written once. They may have different paths, of which the least is kept.
            let key = key(path.sequence, path.total_count);
            if paths.get(&key).is_none_or(|kept| path.visits < kept.visits) {
                paths.insert(key, path);
            }
        }
        for (name, contig) in UnitigBucket::load(contigs, bucket)?.pieces() {
            let path = paths.remove(&key(contig.sequence, contig.total_count)).expect("every contig has a path");
            outbox.send(graph.ids().bucket_of(path.last_unitig()), &(name, path))?;
        }
        Ok(())
    })?;

    named.map(team, |bucket| {
        let mut records = Vec::new();
        bucket.copy_to(&mut records);
        Ok(RecordList::new(records, team.pool())?)
    })
}
