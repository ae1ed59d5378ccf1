//! Keeps the passes of a whole team in memory.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use thresh_exchange::{Result, Team};
use thresh_pairs::{PassStore, SavedPasses};

/// The passes that any team has saved.
#[derive(Default)]
pub struct Passes(Mutex<BTreeMap<usize, Vec<Vec<u8>>>>);

impl Passes {
    pub fn count(&self) -> usize {
        self.0.lock().len()
    }

    /// Leaves them as a team would that was interrupted after so many.
    pub fn truncate(&self, count: usize) {
        self.0.lock().retain(|&pass, _| pass < count);
    }
}

/// One node's way to the passes.
pub struct Store<'a>(pub &'a Team, pub &'a Passes);

impl PassStore for Store<'_> {
    fn save(
        &self,
        passes: thresh_pairs::Passes,
        parts: usize,
        part: &(dyn Fn(usize) -> Result<Vec<u8>> + Sync),
    ) -> Result<()> {
        let parts = (0..parts).map(part).collect::<Result<Vec<_>>>()?;
        self.1.0.lock().entry(passes as usize).or_default().extend(parts);
        Ok(())
    }

    fn find(&self, passes: thresh_pairs::Passes) -> Result<Option<SavedPasses>> {
        let Self(team, Passes(saved)) = self;
        Ok(saved.lock().get(&(passes as usize)).map(|parts| {
            let share: Vec<_> = parts.iter().skip(team.rank()).step_by(team.size()).cloned().collect();
            SavedPasses { parts: share.len(), read: Box::new(move |part| Ok(share[part].clone())) }
        }))
    }
}
