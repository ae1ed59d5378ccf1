//! Joins chains through the repeats that they loop back to, by the rules of [`thresh_rules::pairs::loops`].
//!
//! The owner of each repeat decides. Loops are rare, at about one in a megabase. So the chains are not labelled again, but
//! every node is told which labels now name one chain.

use std::collections::BTreeMap;

use thresh_exchange::{Result, Team};
use thresh_graph::{Sequence, UnitigEnd};
use thresh_rules::pairs::loops::{Approach, joins_through_repeat};
use thresh_rules::pairs::{Depth, Role};
use thresh_shuffle::{Record, RecordList, Word, all_to_all};

use super::join::{Join, Joins, Outcome};
use crate::chains::Labelled;
use crate::evidence::extended;

/// An approach on its way to the repeat, with the bases that lie between the two.
struct Sent<'a>(Approach, Sequence<'a>);

impl<'a> Record<'a> for Sent<'a> {
    fn write(&self, out: &mut Vec<Word>) {
        let Approach { repeat, from, chain, gap, suits_loop, depth, pairs } = self.0;
        let of_anchor = u64::from(suits_loop) << 24 | u64::from(depth.0) << 16 | u64::from(pairs);
        ((repeat, from, chain, u64::from(gap as u32) << 32 | of_anchor), self.1).write(out);
    }

    fn take(words: &mut &'a [Word]) -> Self {
        let ((repeat, from, chain, rest), bases): ((_, _, _, u64), _) = Record::take(words);
        Self(
            Approach {
                repeat,
                from,
                chain,
                gap: (rest >> 32) as i32,
                suits_loop: rest >> 24 & 1 == 1,
                depth: Depth((rest >> 16) as u8),
                pairs: rest as u16,
            },
            bases,
        )
    }
}

/// For each label of a chain that has become part of another, a lesser label of that other.
#[derive(Default)]
pub(super) struct MergedLabels(BTreeMap<u64, u64>);

impl MergedLabels {
    /// The label that now names the chain of an earlier one.
    pub fn of(&self, mut label: u64) -> u64 {
        while let Some(&lesser) = self.0.get(&label) {
            label = lesser;
        }
        label
    }

    fn merge(&mut self, labels: [u64; 2]) {
        let [one, other] = labels.map(|label| self.of(label));
        if one != other {
            self.0.insert(one.max(other), one.min(other));
        }
    }
}

impl Joins<'_> {
    /// Adds the joins through repeats, given the [`Labelled`] anchors of each bucket.
    pub(super) fn close_loops(&mut self, team: &Team, labels: &[RecordList]) -> Result<MergedLabels> {
        let setting = self.evidence.setting;
        let ids = setting.graph.ids();
        let layout = ids.layout(team, ids.total() / 16);
        let (_, approaches) = all_to_all(team, layout, setting.graph.buckets(), |bucket, outbox| {
            let (anchors, joins) = (self.anchors[bucket].read()?, self.joins[bucket].read()?);
            let (extensions, labels, mut hits) =
                (self.evidence.buckets[bucket].read()?, labels[bucket].read()?, vec![]);
            let (unitigs, mut labels) = (setting.graph.bucket(bucket)?, Labelled::read_all(&labels).peekable());
            for (id, anchor) in ids.of_local_bucket(bucket).zip(anchors.iter()).filter(|it| it.1.role() == Role::Anchor)
            {
                let chain = labels.next_if(|it| it.id == id).map_or(id, |it| it.label);
                for from in UnitigEnd::both(id).into_iter().filter(|&end| Join::is_free(&joins, end)) {
                    let (extension, path) = extended(extensions.get(from));
                    hits.clear();
                    hits.extend(path.hits().map(|(_, hit)| hit));
                    let coverages = [unitigs.get(id).coverage(setting.rules.k), anchor.coverage()];
                    if let Some(approach) = setting.rules.approach(from, coverages, chain, &hits) {
                        let bases = extension.bases.part(0..approach.gap.max(0) as usize);
                        setting.send(outbox, approach.repeat.unitig(), &Sent(approach, bases.sequence()))?;
                    }
                }
            }
            Ok(())
        })?;

        let layout = ids.layout(team, approaches.team_words());
        let (joined, joins) = all_to_all(team, layout, approaches.non_empty(), |bucket, outbox| {
            let (unitigs, arrived, mut joined) = (setting.graph.bucket(bucket)?, approaches.take(bucket)?, Vec::new());
            let mut all: Vec<Sent> = arrived.records().collect();
            all.sort_unstable_by_key(|sent| sent.0);
            for sent in all.chunk_by(|a, b| a.0.repeat.unitig() == b.0.repeat.unitig()) {
                let repeat = unitigs.get(sent[0].0.repeat.unitig()).sequence;
                let approaches = Vec::from_iter(sent.iter().map(|it| it.0));
                for join in joins_through_repeat(&approaches, repeat.len()).into_iter().flatten() {
                    let [Sent(first, before), Sent(last, after)] = join.map(|at| &sent[at]);
                    let [start, cut] = [first, last].map(|it| (-it.gap).max(0) as usize);
                    let mut between = before.part(0..before.len());
                    between.append(repeat, start..repeat.len() - cut);
                    between.append(after.reversed_if(true), 0..after.len());
                    for (end, neighbour, is_reversed) in [(first.from, last.from, false), (last.from, first.from, true)]
                    {
                        let between = between.sequence().reversed_if(is_reversed);
                        setting.send(outbox, end.unitig(), &(end, neighbour, between))?;
                    }
                    joined.push([first.chain, last.chain]);
                }
            }
            Ok(joined)
        })?;

        let mut merged = MergedLabels::default();
        if joins.team_words() == 0 {
            return Ok(merged);
        }
        team.map(self.joins.iter_mut().enumerate().collect(), |(bucket, lists)| {
            for (end, neighbour, between) in joins.take(bucket)?.records::<(UnitigEnd, UnitigEnd, Sequence)>() {
                let mut record = Vec::new();
                Join { outcome: Outcome::Joined, neighbour, overlap: 0, between }.write(&mut record);
                lists.update(|lists| lists.set(end, &record))?;
            }
            Ok(())
        })?;
        let joined = team.all_reduce(joined.concat(), |own, other| [own, other].concat())?;
        joined.into_iter().for_each(|labels| merged.merge(labels));
        Ok(merged)
    }
}
