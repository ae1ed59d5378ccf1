//! What a team may save before the passes of extension, so that the next team has less to do in one go.

use thresh_exchange::Result;
use thresh_rules::pairs::InsertSample;

use crate::LaneSamples;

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
}

impl Waypoints for () {}
