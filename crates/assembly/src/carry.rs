//! Carries the unitigs of one round into the next, or what the piles spell into the only one.
//!
//! They are packed into batches like reads, which the next round scatters along with the reads. Those that are not
//! carried stay as they are, with all that was set aside, until their k-mers are [written](thresh_rules::alternates). A portion of
//! the round's checkpoint has a batch, a list of kept unitigs, and the length of the batch.

use std::sync::Arc;

use thresh_exchange::{Result, Team};
use thresh_graph::{KeptList, KmerChecksum, Sequence};
use thresh_reads::{Batch, BatchBuilder};
use thresh_rules::Carrying;

use crate::checkpoint::{Checkpoint, Portions, Slot};
use crate::context::Context;
use crate::contigs::{Assembly, Statistics};
use crate::piles::Piles;

/// What a round takes from the rounds before it. The default is what the first round takes.
#[derive(Default)]
pub(crate) struct Carried {
    pub statistics: Statistics,
    /// The contigs of the round before.
    pub contigs: Option<CarriedContigs>,
    /// The checksum of the k-mers that are kept of all rounds so far.
    pub kmers: KmerChecksum,
    /// The checkpoint with its whole portions.
    saved: Option<Arc<Checkpoint>>,
}

/// Contigs in batches, which are numbered from 0 over the whole team.
pub(crate) struct CarriedContigs {
    pub batches: usize,
    /// Each portion is a batch.
    pub saved: Checkpoint,
}

impl Carried {
    fn of(saved: Checkpoint) -> Self {
        let ((statistics, kmers, batches), saved) = (saved.summary(), Arc::new(saved));
        let whole = saved.clone();
        let read = Box::new(move |portion| Ok(split(&(whole.read)(portion)?)[0].to_vec()));
        let contigs = Checkpoint { summary: Vec::new(), share: saved.share.clone(), read, ..*saved };
        Self { statistics, contigs: Some(CarriedContigs { batches, saved: contigs }), kmers, saved: Some(saved) }
    }

    /// Reads this node's share of the unitigs that are kept of all rounds so far.
    pub fn kept(&self, team: &Team) -> Result<Vec<KeptList>> {
        let Some(saved) = self.saved.as_ref().filter(|_| !self.statistics.rounds.is_empty()) else {
            return Ok(Vec::new());
        };
        team.map(saved.share.clone(), |portion| KeptList::of_portion(team, split(&(saved.read)(portion)?)[1]))
    }
}

/// Saves the contigs of a round for the next one, whose k is `next_k`. The whole team must call this.
pub(crate) fn save(context: &Context, assembly: Assembly, next_k: usize, slot: Slot) -> Result<Carried> {
    let Assembly { graph, statistics, .. } = assembly;
    let (team, carrying) = (context.team, Carrying { k: graph.k(), next_k, cleans: !context.options.unitigs });
    let left_behind = graph.left_behind(team, carrying)?;
    let kept = Vec::from_iter(left_behind.iter().chain(&graph.kept));
    let own: KmerChecksum = team.map(kept.clone(), KeptList::checksum)?.into_iter().sum();
    let portion = |index: usize| {
        let mut builder = BatchBuilder::default();
        if let Some(chunk) = graph.chunks().get(index) {
            let push = |contig: Sequence| builder.push_packed(contig.packed(), 0..contig.len());
            chunk.read()?.carried_on(carrying).for_each(push);
        }
        Ok(portion_of(&builder.finish(false), &kept[index].to_portion()?))
    };
    let (checksums, counts): (Vec<KmerChecksum>, Vec<usize>) = team.all_gather((own, kept.len()))?.into_iter().unzip();
    let summary = (statistics, checksums.into_iter().sum::<KmerChecksum>(), counts.iter().sum::<usize>());
    slot.save_portions(&summary, Portions::in_a_row(team, &counts), portion).map(Carried::of)
}

/// Saves what the piles spell. The whole team must call this.
pub(crate) fn save_piles(team: &Team, piles: Piles, slot: Slot) -> Result<Carried> {
    let portion = |bucket| Ok(portion_of(&piles.spell(bucket)?, &[]));
    let summary = (Statistics::default(), KmerChecksum::default(), piles.buckets() * team.size());
    slot.save_portions(&summary, Portions::in_a_row(team, &vec![piles.buckets(); team.size()]), portion)
        .map(Carried::of)
}

/// Takes up what [`save`] or [`save_piles`] saved.
pub(crate) fn load(_: &Team, checkpoint: Checkpoint) -> Result<Option<Carried>> {
    Ok(Some(Carried::of(checkpoint)))
}

fn portion_of(batch: &Batch, kept: &[u8]) -> Vec<u8> {
    [batch.bytes(), kept, &(batch.bytes().len() as u64).to_le_bytes()].concat()
}

/// The batch and the kept unitigs that a saved portion has.
fn split(portion: &[u8]) -> [&[u8]; 2] {
    let (both, len) = portion.split_last_chunk().expect("a portion ends with a length");
    both.split_at(u64::from_le_bytes(*len) as usize).into()
}
