//! What a team may save before the passes of extension and after them, so that the next team has less to do in one go.

use thresh_exchange::Result;
use thresh_graph::Sequences;
use thresh_rules::pairs::InsertSample;

use crate::{Figures, LaneSamples, Total};

/// Keeps results where they outlive any one node. It is free to save nothing, as `()` does. The whole team must call each method.
pub trait Waypoints {
    /// Gives the inserts of all pairs and of each lane, if they have been saved. So have the placements of all batches then.
    fn inserts(&self) -> Option<(InsertSample, LaneSamples)> {
        None
    }

    /// Adds the saved placements of this node's batches to its [`Memo`](crate::Memo).
    fn restore_placements(&self) -> Result<()> {
        Ok(())
    }

    /// Saves those of some batches from the memo, with the inserts.
    fn save_placements(&self, _batches: &[usize], _inserts: &(InsertSample, LaneSamples)) -> Result<()> {
        Ok(())
    }

    /// Gives this node's share of the contigs and alternates, and the figures of all nodes.
    fn contigs(&self) -> Result<Option<(Sequences, Figures)>> {
        Ok(None)
    }

    /// Saves those, unless the totals so far show a fault. `add_up` takes a step.
    fn save_contigs(&self, _contigs: &Sequences, _add_up: &dyn Fn() -> Result<(Vec<Total>, Figures)>) -> Result<()> {
        Ok(())
    }
}

impl Waypoints for () {}
