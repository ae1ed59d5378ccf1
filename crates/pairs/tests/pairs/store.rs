//! Keeps the passes of a whole team in memory.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use thresh_exchange::{Result, Team};
use thresh_pairs::{PassStore, SavedPass};

#[derive(Default)]
struct Pass {
    open_before: Option<u64>,
    parts: Vec<Vec<u8>>,
}

/// The passes that any team has saved.
#[derive(Default)]
pub struct Passes(Mutex<BTreeMap<usize, Pass>>);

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
        pass: usize,
        open_before: Option<u64>,
        parts: usize,
        part: &(dyn Fn(usize) -> Result<Vec<u8>> + Sync),
    ) -> Result<()> {
        let (parts, mut passes) = ((0..parts).map(part).collect::<Result<Vec<_>>>()?, self.1.0.lock());
        let pass = passes.entry(pass).or_default();
        pass.open_before = open_before;
        pass.parts.extend(parts);
        Ok(())
    }

    fn find(&self, pass: usize) -> Result<Option<SavedPass>> {
        let Self(team, Passes(passes)) = self;
        Ok(passes.lock().get(&pass).map(|&Pass { open_before, ref parts }| {
            let share: Vec<_> = parts.iter().skip(team.rank()).step_by(team.size()).cloned().collect();
            SavedPass { open_before, parts: share.len(), read: Box::new(move |part| Ok(share[part].clone())) }
        }))
    }
}
