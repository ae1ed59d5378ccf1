//! Chains the stages together, and skips those whose output has been saved.
//!
//! A [`Stage`] is a computation that has not run yet, with a *key* that identifies its output. The key is a digest of
//! the stage's name, its options and the key of its input, and the chain begins with the digest of the reads. Stages
//! are pure functions, so equal keys mean equal outputs, whichever team or process computed them.
//!
//! Nothing runs until [`Stage::run`] is called on the last stage. That asks for its input, and so on backwards, until
//! a stage finds a checkpoint under its key. So the stages before the latest checkpoint never run, and their own
//! checkpoints are not needed any more.

use serde::Serialize;
use thresh_exchange::{Result, Team, Urgency};

use crate::checkpoint::{Checkpoint, Role, Slot, digest};
use crate::context::Context;

/// No chain that [`Stage::of_chains`] runs is longer than this.
const MOST_EARLIER_STAGES: u16 = 1000;

/// A computation that gives a `T` on every node of the team.
pub struct Stage<'a, T> {
    context: &'a Context<'a>,
    key: u64,
    /// The number of stages before it. A chain within a stage has no numbers.
    number: Option<u16>,
    compute: Box<dyn FnOnce() -> Result<T> + 'a>,
}

impl<'a, T: 'a> Stage<'a, T> {
    /// Begins a chain with a constant.
    pub fn first(context: &'a Context<'a>, value: T) -> Self {
        Self { context, key: context.reads.digest, number: Some(0), compute: Box::new(|| Ok(value)) }
    }

    /// Begins a chain with the output of whichever other chains `run` chooses. They may depend on all options.
    pub fn of_chains(context: &'a Context<'a>, name: &str, run: impl FnOnce() -> Result<T> + 'a) -> Self {
        let key = digest(&(context.reads.digest, name, context.options));
        Self { context, key, number: Some(MOST_EARLIER_STAGES), compute: Box::new(run) }
    }

    /// Begins a chain within the stage that has this key. Its stages can borrow the input of that one.
    pub fn within(context: &'a Context<'a>, key: u64, value: T) -> Self {
        Self { context, key, number: None, compute: Box::new(|| Ok(value)) }
    }

    /// Adds a stage that takes the output of this one. `options` must hold everything else that its output depends on,
    /// apart from the reads.
    pub fn then<U>(self, name: &str, options: impl Serialize, run: impl FnOnce(T) -> Result<U> + 'a) -> Stage<'a, U> {
        let (context, key, number) = (self.context, self.next_key(name, &options), self.number.map(|it| it + 1));
        let compute = move || {
            let input = self.run()?;
            number.inspect(|&number| context.progress.begin_stage(number));
            run(input)
        };
        Stage { context, key, number, compute: Box::new(compute) }
    }

    /// Like [`Self::then`], for a stage that saves some of its work as it goes. It is given its own key, from which it
    /// derives those of its supplements.
    pub fn then_with_key<U>(
        self,
        name: &str,
        options: impl Serialize,
        run: impl FnOnce(T, u64) -> Result<U> + 'a,
    ) -> Stage<'a, U> {
        let key = self.next_key(name, &options);
        self.then(name, options, move |input| run(input, key))
    }

    /// A place for something else that follows from the output of this stage.
    pub fn slot(&self, name: &str, role: Role) -> Slot<'a> {
        Slot { checkpoints: self.context.checkpoints, key: self.next_key(name, &()), role }
    }

    fn next_key(&self, name: &str, options: &impl Serialize) -> u64 {
        digest(&(self.key, name, options))
    }

    /// Saves the output of this stage with `save`. If the team holds it already, it is read back with `load` instead,
    /// and neither this stage nor any before it runs. If `load` finds it damaged, it gives `None`, and they run after all.
    pub fn checkpoint<U>(
        self,
        save: impl FnOnce(T, Slot) -> Result<U> + 'a,
        load: impl FnOnce(&Team, Checkpoint) -> Result<Option<U>> + 'a,
    ) -> Stage<'a, U> {
        let team = self.context.team;
        let save =
            |output, slot: Slot| save(output, slot).and_then(|it| team.catch_up_with(Urgency::High).map(|()| it));
        self.checkpoint_behind(save, load)
    }

    /// The same, but the next stage begins while the copies travel. It must soon catch up with those of high urgency.
    pub fn checkpoint_behind<U>(
        self,
        save: impl FnOnce(T, Slot) -> Result<U> + 'a,
        load: impl FnOnce(&Team, Checkpoint) -> Result<Option<U>> + 'a,
    ) -> Stage<'a, U> {
        let (context, key, number) = (self.context, self.key, self.number);
        let slot = Slot { checkpoints: context.checkpoints, key, role: Role::Replacement };
        let compute = move || match slot.find()?.map_or(Ok(None), |found| load(context.team, found))? {
            Some(output) => Ok(output),
            None => save(self.run()?, slot),
        };
        Stage { context, key, number, compute: Box::new(compute) }
    }

    /// Like [`Self::checkpoint`], for an output that is kept beside the latest checkpoint, if at all. Both functions are given the
    /// key of this stage, from which they derive those of their supplements.
    pub fn supplement(
        self,
        save: impl FnOnce(&T, u64) -> Result<()> + 'a,
        restore: impl FnOnce(u64) -> Result<Option<T>> + 'a,
    ) -> Self {
        let (context, key, number) = (self.context, self.key, self.number);
        let compute = move || match restore(key)? {
            Some(output) => Ok(output),
            None => self.run().and_then(|output| save(&output, key).map(|()| output)),
        };
        Self { context, key, number, compute: Box::new(compute) }
    }

    /// Gives the output, after running whichever stages it still needs. The whole team must call this.
    pub fn run(self) -> Result<T> {
        (self.compute)()
    }
}
