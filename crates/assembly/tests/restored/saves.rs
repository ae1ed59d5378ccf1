//! Checkpoints in memory. Each node has all of them, in the order in which they were saved.

use parking_lot::Mutex;
use thresh_assembly::{Checkpoint, Checkpoints, Portions, Role};
use thresh_exchange::{Interrupted, Result, Team};

#[derive(Clone)]
pub struct Save {
    key: (u64, Role),
    summary: Vec<u8>,
    portions: Vec<Vec<u8>>,
}

impl Save {
    /// All that it holds, apart from the order of its records. They are not parsed, so only the number of each byte is given.
    pub fn content(&self) -> impl PartialEq {
        let mut counts = [0u32; 256];
        self.portions.iter().flatten().for_each(|&byte| counts[usize::from(byte)] += 1);
        (self.key, &self.summary, counts)
    }

    fn with_share(&self, share: impl Iterator<Item = usize>) -> Checkpoint {
        let Self { key: (version, _), summary, portions } = self.clone();
        let read = Box::new(move |portion: usize| Ok(portions[portion].clone()));
        Checkpoint { version, summary, share: share.collect(), read }
    }
}

pub struct Saves<'a> {
    pub team: &'a Team,
    pub all: Mutex<Vec<Save>>,
    /// The team is interrupted when it is about to save more than so many.
    pub most: usize,
}

impl Checkpoints for Saves<'_> {
    fn find(&self, key: u64, role: Role) -> Result<Option<Checkpoint>> {
        let share_out = |it: &Save| it.with_share((self.team.rank()..it.portions.len()).step_by(self.team.size()));
        Ok(self.all.lock().iter().find(|it| it.key == (key, role)).map(share_out))
    }

    fn save(
        &self,
        key: u64,
        role: Role,
        summary: Vec<u8>,
        portions: Portions,
        portion: &(dyn Fn(usize) -> Result<Vec<u8>> + Sync),
    ) -> Result<Checkpoint> {
        let portions = portions.numbers(self.team).len();
        let by_rank = self.team.all_gather((0..portions).map(portion).collect::<Result<Vec<_>>>()?)?;
        let (first, mut all) = (by_rank[..self.team.rank()].iter().map(Vec::len).sum(), self.all.lock());
        if all.len() == self.most {
            return Err(Interrupted::Dissolved);
        }
        Ok(all
            .push_mut(Save { key: (key, role), summary, portions: by_rank.concat() })
            .with_share(first..first + portions))
    }

    fn save_summary(&self, key: u64, role: Role, summary: Vec<u8>) -> Result<()> {
        let mut all = self.all.lock();
        if all.len() == self.most {
            return Err(Interrupted::Dissolved);
        }
        all.push(Save { key: (key, role), summary, portions: Vec::new() });
        Ok(())
    }
}
