//! Finds where to resume a lane after a fault, so that what has been saved is not read again.
//!
//! A gzip file can be entered only where the preceding 32 KiB of text are known. Each node therefore remembers that
//! text, with the position, for the slices that it has read most recently. A fault loses only the batches that were on
//! their way, so the surviving nodes have such an access point shortly before them. If there is none, as after a restart
//! of the whole job, the lane is read from its start.
//!
//! An access point has the CRC of the text before it. So it serves only if the batches of that very text are the ones that are held.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};
use thresh_reads::slices::{Carry, Position};

use crate::task::Task;

/// That is several supersteps even for a node with many threads.
const MOST_KEPT: usize = 128;
/// So fewer are kept of long reads.
const MOST_KEPT_BYTES: usize = 4 << 20;

/// A place at which the reading of a file can begin.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct AccessPoint {
    pub position: Position,
    /// It is `None` for an uncompressed file, and at the start of a file.
    pub carry: Option<Carry>,
}

/// The access points that one node knows.
#[derive(Default)]
pub struct AccessPoints {
    /// Each has its lane's id and the index of its file. The oldest come first.
    points: VecDeque<(u64, usize, AccessPoint)>,
    /// For each lane, the ordinal below which the reading that gave those has saved or compared all batches.
    made: BTreeMap<u64, u64>,
}

impl AccessPoints {
    pub(crate) fn add(&mut self, lane_id: u64, file: usize, point: AccessPoint) {
        self.points.push_back((lane_id, file, point));
        while self.points.len() > MOST_KEPT || self.bytes() > MOST_KEPT_BYTES {
            self.points.pop_front();
        }
    }

    fn bytes(&self) -> usize {
        self.points.iter().filter_map(|(.., point)| point.carry.as_ref()).map(Carry::bytes).sum()
    }

    pub(crate) fn note_made(&mut self, lane_id: u64, ordinal: u64) {
        self.made.insert(lane_id, ordinal);
    }

    /// Returns where each file of each lane is to begin. The whole team must call this, and all get the same.
    pub(crate) fn agree(&mut self, team: &Team, tasks: &[Task]) -> Result<Vec<[AccessPoint; 2]>> {
        let mut starts = vec![<[AccessPoint; 2]>::default(); tasks.len()];
        if tasks.iter().any(|task| task.missing.start > 0) {
            let sound_to =
                |task: &Task| task.missing.start.min(self.made.get(&task.id).copied().unwrap_or(0)) * task.batch_span();
            let firsts =
                self.furthest(team, tasks, 0, |lane, position| position.parsed_to <= sound_to(&tasks[lane]))?;
            let seconds =
                self.furthest(team, tasks, 1, |lane, position| position.records <= firsts[lane].position.records)?;
            starts = firsts.into_iter().zip(seconds).map(Into::into).collect();
        }
        for (task, start) in tasks.iter().zip(&starts) {
            let is_before = |file: usize, it: &AccessPoint| it.position.file_offset <= start[file].position.file_offset;
            self.points.retain(|(id, file, point)| *id != task.id || is_before(*file, point));
        }
        Ok(starts)
    }

    /// For one file of each lane, returns the furthest usable access point that any node has.
    fn furthest(
        &self,
        team: &Team,
        tasks: &[Task],
        file: usize,
        is_usable: impl Fn(usize, &Position) -> bool,
    ) -> Result<Vec<AccessPoint>> {
        let further = |a: AccessPoint, b: AccessPoint| std::cmp::max_by_key(a, b, |point| point.position.file_offset);
        let own = tasks.iter().enumerate().map(|(lane, task)| {
            let usable = self
                .points
                .iter()
                .filter(|(id, index, point)| (*id, *index) == (task.id, file) && is_usable(lane, &point.position));
            usable.map(|(_, _, point)| point.clone()).fold(AccessPoint::default(), further)
        });
        team.all_reduce(own.collect::<Vec<_>>(), |a, b| a.into_iter().zip(b).map(|(a, b)| further(a, b)).collect())
    }
}
