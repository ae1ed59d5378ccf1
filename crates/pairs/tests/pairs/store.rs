//! Keeps the passes of a whole team in memory.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use thresh_exchange::{Result, Team};
use thresh_pairs::{PassStore, SavedPasses};

/// The passes that any team has saved.
#[derive(Default)]
pub struct Passes {
    saved: Mutex<BTreeMap<usize, (u64, Portions)>>,
    pub is_under_churn: bool,
    /// The k-mers that the latest team has added to the index.
    pub indexed_kmers: Mutex<u64>,
}

type Portions = Vec<Vec<u8>>;

impl Passes {
    pub fn count(&self) -> usize {
        self.saved.lock().len()
    }

    /// The words of each, sorted, so that it does not matter which team has saved them.
    pub fn contents(&self) -> BTreeMap<usize, (u64, Vec<[u8; 8]>)> {
        let sorted = |portions: &Portions| {
            let mut words = portions.concat().as_chunks().0.to_vec();
            words.sort_unstable();
            words
        };
        self.saved.lock().iter().map(|(&number, (open, portions))| (number, (*open, sorted(portions)))).collect()
    }

    /// Leaves them as a team would that was interrupted after so many.
    pub fn truncate(&self, count: usize) {
        let mut kept = 0..count;
        self.saved.lock().retain(|_, _| kept.next().is_some());
    }
}

/// One node's way to the passes.
pub struct Store<'a>(pub &'a Team, pub &'a Passes);

impl PassStore for Store<'_> {
    fn is_under_churn(&self) -> bool {
        self.1.is_under_churn
    }

    fn save(
        &self,
        passes: thresh_pairs::Passes,
        open: u64,
        portions: usize,
        portion: &(dyn Fn(usize) -> Result<Vec<u8>> + Sync),
    ) -> Result<()> {
        let portions = (0..portions).map(portion).collect::<Result<Vec<_>>>()?;
        self.1.saved.lock().entry(passes.number()).or_insert((open, Vec::new())).1.extend(portions);
        Ok(())
    }

    fn find(&self, passes: thresh_pairs::Passes) -> Result<Option<SavedPasses>> {
        let Self(team, Passes { saved, .. }) = self;
        Ok(saved.lock().get(&passes.number()).map(|&(open, ref portions)| {
            let share: Vec<_> = portions.iter().skip(team.rank()).step_by(team.size()).cloned().collect();
            SavedPasses { open, portions: share.len(), read: Box::new(move |portion| Ok(share[portion].clone())) }
        }))
    }
}
