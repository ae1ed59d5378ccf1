//! A node's *presence* is the part of the time for which its working threads have lately had a processor.
//!
//! Other tenants take most of a host's processors for a few seconds at a time, and among hundreds of hosts some always have such a *spell*.
//! Presence shows one within a fraction of a second, however much work the node has. See `journal/dealing-by-presence.md`.

use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::ThreadTimes;

/// What a thread has met counts for half once each thread has worked for so long again: for its presence of late, and for its usual one.
const HALF_LIVES: [Duration; 2] = [Duration::from_millis(150), Duration::from_secs(4)];
/// A node is in a spell if its presence is less than this part of another's.
const LEAST_USUAL: f64 = 0.55;

/// In hundredths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Presence(pub u8);

impl Presence {
    /// The median of some, if there are any.
    pub fn median(all: &[Self]) -> Option<Self> {
        (!all.is_empty()).then(|| *all.to_vec().select_nth_unstable(all.len() / 2).1)
    }

    /// The speed that a node's threads are taken to have, if that of the `usual` ones is 1. In a spell it is the square of the ratio,
    /// since the host then also does less in the time that it has.
    pub fn pace_beside(self, usual: Self) -> f64 {
        match f64::from(self.0.max(1)) / f64::from(usual.0) {
            part @ ..LEAST_USUAL => part * part,
            _ => 1.0,
        }
    }
}

/// For each of the [`HALF_LIVES`], the seconds for which a node's threads have worked, and those for which they have been kept from it.
#[derive(Default)]
pub(crate) struct PresenceMeter(pub Mutex<[[f64; 2]; 2]>);

impl PresenceMeter {
    /// Takes what one of so many threads has used for some tasks.
    pub fn note(&self, ThreadTimes { awake, computing }: ThreadTimes, threads: usize) {
        for ([worked, absent], half_life) in self.0.lock().iter_mut().zip(HALF_LIVES) {
            let kept = 0.5_f64.powf(awake.div_duration_f64(half_life) / threads as f64);
            *worked = *worked * kept + awake.as_secs_f64();
            *absent = *absent * kept + awake.saturating_sub(computing).as_secs_f64();
        }
    }

    /// The presence of late.
    pub fn read(&self) -> Presence {
        self.read_both()[0]
    }

    /// That, and the usual one.
    pub fn read_both(&self) -> [Presence; 2] {
        self.0
            .lock()
            .map(|[worked, absent]| Presence((100.0 - 100.0 * absent / worked.max(f64::MIN_POSITIVE)).round() as u8))
    }
}
