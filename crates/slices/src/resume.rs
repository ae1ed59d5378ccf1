//! Finds where to resume a lane after a fault, so that what has been saved is not read again.
//!
//! A gzip file can be entered only where the preceding 32 KiB of text are known. Each node therefore remembers that
//! text, with the position, for the slices that it has read most recently. A fault loses only the batches that were on
//! their way, so the surviving nodes have such an access point shortly before them. If there is none, as after a restart
//! of the whole job, the lane is read from its start and the batches that exist are skipped.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};
use thresh_reads::slices::{Carry, Position};

use crate::task::Task;

/// That is 4 MiB at most, and several supersteps even for a node with many threads.
const MOST_KEPT: usize = 128;

/// A place at which the reading of a file can begin.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct AccessPoint {
    pub position: Position,
    /// It is `None` for an uncompressed file, and at the start of a file.
    pub carry: Option<Carry>,
}

/// The access points that one node knows, each with its lane's id and the index of its file. The oldest come first.
#[derive(Default)]
pub struct AccessPoints(VecDeque<(u64, usize, AccessPoint)>);

impl AccessPoints {
    pub(crate) fn add(&mut self, lane_id: u64, file: usize, point: AccessPoint) {
        if self.0.len() == MOST_KEPT {
            self.0.pop_front();
        }
        self.0.push_back((lane_id, file, point));
    }

    /// Returns where each file of each lane is to begin. The whole team must call this, and all get the same.
    pub(crate) fn agree(&self, team: &Team, tasks: &[Task]) -> Result<Vec<[AccessPoint; 2]>> {
        if tasks.iter().all(|task| task.missing.start == 0) {
            return Ok(vec![Default::default(); tasks.len()]);
        }
        let missing_from = |lane: usize| tasks[lane].missing.start * tasks[lane].batch_span();
        let firsts = self.furthest(team, tasks, 0, |lane, position| position.parsed_to <= missing_from(lane))?;
        let seconds =
            self.furthest(team, tasks, 1, |lane, position| position.records <= firsts[lane].position.records)?;
        Ok(firsts.into_iter().zip(seconds).map(Into::into).collect())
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
                .0
                .iter()
                .filter(|(id, index, point)| (*id, *index) == (task.id, file) && is_usable(lane, &point.position));
            usable.map(|(_, _, point)| point.clone()).fold(AccessPoint::default(), further)
        });
        team.all_reduce(own.collect::<Vec<_>>(), |a, b| a.into_iter().zip(b).map(|(a, b)| further(a, b)).collect())
    }
}
