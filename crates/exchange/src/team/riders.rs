//! Reductions that take no step of their own, since they ride on the next reduction or full exchange that the program needs anyway.

use std::marker::PhantomData;
use std::sync::{Arc, OnceLock};

use serde::{Serialize, de::DeserializeOwned};

use super::Team;
use crate::Result;

type Encoded = Vec<u8>;
type Merge = dyn Fn(&[u8], &[u8]) -> Encoded + Send;

/// A value that is waiting for the next such step.
pub(super) struct Rider {
    own: Encoded,
    merge: Box<Merge>,
    result: Arc<OnceLock<Encoded>>,
}

/// The riders of one reduction. All nodes have the same, in the same order.
pub(super) struct Riders(Vec<Rider>);

/// The result of [`Team::reduce_later`].
#[must_use]
pub struct Later<T>(Arc<OnceLock<Encoded>>, PhantomData<T>);

impl Team {
    /// Like [`Team::all_reduce`], but the value travels with the next reduction or full exchange to end. The whole team must call this at
    /// the same place.
    pub fn reduce_later<T: Serialize + DeserializeOwned + 'static>(&self, value: T, merge: fn(T, T) -> T) -> Later<T> {
        let (merge, result) =
            (Box::new(move |a: &[u8], b: &[u8]| encode(&merge(decode(a), decode(b)))), Arc::default());
        self.riders.lock().push(Rider { own: encode(&value), merge, result: Arc::clone(&result) });
        Later(result, PhantomData)
    }

    /// Does that for [`Team::all_gather`].
    pub fn gather_later<T: Serialize + DeserializeOwned + 'static>(&self, value: T) -> Later<Vec<T>> {
        self.reduce_later(vec![value], |first, rest| first.into_iter().chain(rest).collect())
    }

    pub(super) fn take_riders(&self) -> Riders {
        Riders(std::mem::take(&mut self.riders.lock()))
    }
}

impl<T: DeserializeOwned> Later<T> {
    /// Gives the merged value. That takes a step only if none has carried it, so the whole team must call it.
    #[track_caller]
    pub fn get(self, team: &Team) -> Result<T> {
        if self.0.get().is_none() {
            team.all_reduce((), |(), ()| ())?;
        }
        Ok(decode(self.0.get().expect("it has been carried")))
    }
}

impl Riders {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn own_values(&mut self) -> Vec<Encoded> {
        self.0.iter_mut().map(|rider| std::mem::take(&mut rider.own)).collect()
    }

    pub fn merge(&self, first: Vec<Encoded>, second: Vec<Encoded>) -> Vec<Encoded> {
        assert!(first.len() == self.0.len() && second.len() == self.0.len(), "all nodes have the same riders");
        self.0.iter().zip(first).zip(second).map(|((rider, first), second)| (rider.merge)(&first, &second)).collect()
    }

    pub fn deliver(self, merged: Vec<Encoded>) {
        self.0.into_iter().zip(merged).for_each(|(rider, merged)| _ = rider.result.set(merged));
    }
}

fn encode(value: &impl Serialize) -> Encoded {
    postcard::to_stdvec(value).expect("values can be encoded")
}

fn decode<T: DeserializeOwned>(encoded: &[u8]) -> T {
    postcard::from_bytes(encoded).expect("a member encoded it")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Grid, Routing};

    #[test]
    fn riders_share_the_next_reduction_and_take_a_step_only_if_there_is_none() {
        for nodes in [1, 5, 110] {
            Team::run_in_memory(nodes, 1, |team| {
                let (ranks, sum) = (team.gather_later(team.rank()), team.reduce_later(2, |a, b| a + b));
                team.exchange_light(Vec::new()).unwrap();
                assert_eq!(team.all_reduce(team.rank(), usize::max), Ok(nodes - 1));
                assert_eq!((sum.get(team), ranks.get(team)), (Ok(2 * nodes), Ok((0..nodes).collect())));
                assert_eq!(team.steps.begun(), 2);
                let [least, most] = [usize::min, usize::max].map(|merge| team.reduce_later(team.rank(), merge));
                assert_eq!((most.get(team), least.get(team), team.steps.begun()), (Ok(nodes - 1), Ok(0), 3));
            });
        }
    }

    #[test]
    fn riders_share_a_full_exchange_even_if_they_come_during_it() {
        for (nodes, routing) in [(1, Routing::Auto), (5, Routing::Auto), (11, Routing::TwoHop), (50, Routing::Direct)] {
            Team::run_on_grid(Grid::new(nodes, routing), 1, 1 << 16, u64::MAX, |team| {
                for step in 1..4 {
                    let (ranks, mut sum) = (team.gather_later(team.rank()), None);
                    let messages = team.exchange(|post| {
                        sum = Some(team.reduce_later(2, |a, b| a + b));
                        (0..nodes).try_for_each(|to| post.send(to, 0, &vec![1; 100 * to]))
                    });
                    assert_eq!((sum.unwrap().get(team), ranks.get(team)), (Ok(2 * nodes), Ok((0..nodes).collect())));
                    assert_eq!((messages.unwrap().len(), team.steps.begun()), (nodes, step));
                }
            });
        }
    }
}
