//! Finds the plain parts of the graph, by the two floods of [`thresh_rules::second_genome`].
//!
//! Each hop is one step, in which the unitigs that have just been marked send the ids of their neighbours. The order of the second
//! flood does not matter, so once few are left it runs dry within one step.

use parking_lot::Mutex;
use thresh_exchange::{Result, Team};
use thresh_graph::{Links, UnitigEnd, UnitigGraph, UnitigId};
use thresh_pool::SpillCell;
use thresh_rules::second_genome::{Mark, NEAR_HOPS};
use thresh_rules::{Coverage, UnitigDepths};
use thresh_shuffle::{Bucket, Inbox, Outbox, all_to_all, until_quiet};

const MARKS: [Mark; 3] = [Mark::Far, Mark::Near, Mark::Cut];
/// So few ids are passed on without steps.
const FEW_IDS: u64 = 1000;

/// The depths of the unitigs in the plain parts. The whole team must call this.
pub(crate) fn plain_depths(team: &Team, graph: &UnitigGraph) -> Result<UnitigDepths> {
    let marks = team.map(graph.buckets(), |bucket| {
        let marks = Vec::from_iter(graph.bucket(bucket)?.iter().map(|it| Mark::at_first(it.coverage(graph.k())) as u8));
        Ok(Mutex::new(SpillCell::new(marks, team.pool())?))
    })?;
    let flood = Flood { team, graph, links: graph.links(team)?, marks };

    let mut front = flood.start(Mark::Near)?;
    for hops in 1..=NEAR_HOPS {
        if front.team_words() > 0 {
            front = flood.hop(&front, Mark::Near, |mark, unitig| mark.reached(unitig, hops))?;
        }
    }
    let (mut front, back) = (flood.start(Mark::Cut)?, |mark: Mark, _| mark.reached_back());
    while front.team_words() > FEW_IDS {
        front = flood.hop(&front, Mark::Cut, back)?;
    }
    until_quiet(team, &front, |arrived, outbox| flood.enter(&arrived, Mark::Cut, back, outbox))?;

    let depths = team.map(graph.buckets(), |bucket| {
        let (unitigs, mut depths) = (graph.bucket(bucket)?, UnitigDepths::default());
        for id in flood.with_mark(bucket, Mark::Near)? {
            depths.add(unitigs.get(id).coverage(graph.k()), graph.k());
        }
        Ok(depths)
    })?;
    team.all_reduce(depths.into_iter().fold(UnitigDepths::default(), UnitigDepths::merge), UnitigDepths::merge)
}

struct Flood<'a> {
    team: &'a Team,
    graph: &'a UnitigGraph,
    links: Links,
    /// The position in [`MARKS`] of each unitig's mark, by its bucket.
    marks: Vec<Mutex<SpillCell<Vec<u8>>>>,
}

impl Flood<'_> {
    fn with_mark(&self, bucket: usize, wanted: Mark) -> Result<Vec<UnitigId>> {
        let (ids, cell) = (self.graph.ids().of_local_bucket(bucket), self.marks[bucket].lock());
        Ok(ids.zip(cell.read()?.iter()).filter(|it| *it.1 == wanted as u8).map(|it| it.0).collect())
    }

    /// Goes on from all unitigs that have a mark.
    fn start(&self, from: Mark) -> Result<Inbox> {
        let layout = self.graph.ids().layout(self.team, self.graph.ids().total());
        let start = |bucket, outbox: &mut Outbox| self.leave(bucket, &self.with_mark(bucket, from)?, outbox);
        Ok(all_to_all(self.team, layout, self.graph.buckets(), start)?.1)
    }

    fn hop(&self, front: &Inbox, from: Mark, change: impl Fn(Mark, Coverage) -> Option<Mark> + Sync) -> Result<Inbox> {
        let layout = self.graph.ids().layout(self.team, 4 * front.team_words());
        let enter = |bucket, outbox: &mut Outbox| self.enter(&front.take(bucket)?, from, &change, outbox);
        Ok(all_to_all(self.team, layout, front.non_empty(), enter)?.1)
    }

    /// Changes the marks of some unitigs of one bucket, and goes on from those that get the mark `from`.
    fn enter(
        &self,
        arrived: &Bucket,
        from: Mark,
        change: impl Fn(Mark, Coverage) -> Option<Mark>,
        outbox: &mut Outbox,
    ) -> Result<()> {
        let (ids, mut front) = (self.graph.ids(), Vec::new());
        let Some(bucket) = arrived.records().next().map(|id| ids.local_bucket_of(id)) else { return Ok(()) };
        let (unitigs, first_id) = (self.graph.bucket(bucket)?, ids.of_local_bucket(bucket).start);
        self.marks[bucket].lock().update(|marks| {
            for id in arrived.records::<UnitigId>() {
                let mark = &mut marks[(id - first_id) as usize];
                if let Some(new) = change(MARKS[usize::from(*mark)], unitigs.get(id).coverage(self.graph.k())) {
                    *mark = new as u8;
                    front.extend((new == from).then_some(id));
                }
            }
        })?;
        self.leave(bucket, &front, outbox)
    }

    fn leave(&self, bucket: usize, front: &[UnitigId], outbox: &mut Outbox) -> Result<()> {
        let links = self.links.bucket(bucket)?;
        let mut neighbours = front.iter().flat_map(|&id| UnitigEnd::both(id)).flat_map(|end| links.of(end));
        neighbours.try_for_each(|end| outbox.send(self.graph.ids().bucket_of(end.unitig()), &end.unitig()))
    }
}
