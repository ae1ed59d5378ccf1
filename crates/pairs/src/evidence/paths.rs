//! Finds the paths of new extensions, by looking up their probes in the index.
//!
//! A bucket asks as soon as it has been extended, so its questions travel while other buckets are being extended.

use thresh_exchange::{Result, Team};
use thresh_graph::{SequenceBuf, UnitigBucket, UnitigEnd};
use thresh_pool::SpillCell;
use thresh_rules::pairs::PairRules;

use super::anchors::AnchorBucket;
use crate::placing::{AnchorIndex, Answers, ChosenKmers, Demand, Questions};
use crate::setting::Setting;

/// About the number of k-mers of an extension that are looked up.
const PROBES_PER_END: u64 = 16;

/// Runs a pass of extension, in which up to about so many `ends` get other bases on all nodes together. There is one item for each
/// bucket, with which `extend` gives the bucket and those of its ends.
///
/// Gives the buckets with the paths of those ends, and a better estimate of their number.
pub(super) fn extend_and_find_paths<const W: usize, I: Send>(
    team: &Team,
    Setting { graph, rules, .. }: Setting,
    index: &AnchorIndex,
    ends: u64,
    items: Vec<I>,
    extend: impl Fn(I, &UnitigBucket) -> Result<(AnchorBucket, Vec<UnitigEnd>)> + Sync,
) -> Result<(Vec<SpillCell<AnchorBucket>>, u64)> {
    let demand = Demand { most_tasks: graph.ids().local_buckets(), questions: PROBES_PER_END * ends };
    let (asked, replies) =
        index.look_up(team, items.into_iter().enumerate().collect(), demand, |task, questions| {
            let unitigs = graph.bucket(task.0)?;
            let (anchors, ends) = extend(task.1, &unitigs)?;
            let notes = ask::<W>(rules.k, &unitigs, &anchors, &ends, questions);
            Ok((SpillCell::new(anchors, team.pool())?, SpillCell::new(notes, team.pool())?))
        })?;
    let buckets = team.map(asked.into_iter().enumerate().collect(), |(bucket, (mut anchors, notes))| {
        let (notes, answers) = (notes.into_inner()?, replies.take(bucket)?);
        anchors.update(|anchors| note_paths(rules, anchors, &notes, answers))?;
        Ok(anchors)
    })?;
    Ok((buckets, replies.team_questions / PROBES_PER_END))
}

/// Asks about the probes of some ends. Gives for each end its place, the number of its probes, and where each of them starts.
fn ask<const W: usize>(
    k: usize,
    unitigs: &UnitigBucket,
    anchors: &AnchorBucket,
    ends: &[UnitigEnd],
    questions: &mut Questions,
) -> Vec<u32> {
    let (mut notes, mut kmers, mut whole) = (Vec::new(), ChosenKmers::new(k), SequenceBuf::default());
    for &end in ends {
        let (anchor, extension) = (unitigs.get(end.unitig()).towards(end), anchors.end(end).extension.bases.sequence());
        whole.clear();
        whole.append(anchor, anchor.len() - (k - 1)..anchor.len());
        whole.append(extension, 0..extension.len());
        kmers.add(whole.sequence(), |indexed, starts| {
            let first = starts.len();
            indexed.for_each_probe(|start| starts.push(start));
            notes.extend([anchors.place(end), starts.len() - first].map(|number| number as u32));
            notes.extend_from_slice(&starts[first..]);
        });
        if kmers.is_full() {
            kmers.take::<W>(questions.list());
        }
    }
    kmers.take::<W>(questions.list());
    notes.shrink_to_fit();
    notes
}

/// Gives each end that has been [asked](ask) about its path.
fn note_paths(rules: &PairRules, anchors: &mut AnchorBucket, mut notes: &[u32], mut answers: Answers) {
    let mut probes = Vec::new();
    while let Some((&[place, count], rest)) = notes.split_first_chunk() {
        let starts;
        (starts, notes) = rest.split_at(count as usize);
        probes.clear();
        probes.extend(starts.iter().map(|&start| (start as i32 + 1 - rules.k as i32, answers.take())));
        anchors.end_mut(anchors.end_at(place as usize)).path = rules.path(&probes);
    }
}
