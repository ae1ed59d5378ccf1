//! Keeps the latest answer to a question that says where other requests must go, for all requests of one client.
//!
//! An answer from an earlier epoch usually comes from a node that is cut off, or has been long on its way. But old disks can set
//! the whole job back. So such an answer is passed over at first, and accepted after a while. Acting on a stale one only costs time.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::protocol::view::LEAST_LINK_TIMEOUT;

/// Requests that fail together share one question. No node hears from its leader more often than this.
const FRESH_FOR: Duration = Duration::from_millis(250);

pub(super) struct Latest<T>(Mutex<Option<Answer<T>>>);

struct Answer<T> {
    value: Arc<T>,
    epoch: u64,
    asked: Instant,
}

/// When a question was first put, and the epoch that was known then.
#[derive(Clone, Copy)]
pub(super) struct Question {
    asked: Instant,
    known_epoch: u64,
}

impl Question {
    /// Whether to take an answer from this epoch.
    pub fn accepts(self, epoch: u64) -> bool {
        epoch >= self.known_epoch || self.asked.elapsed() > LEAST_LINK_TIMEOUT
    }
}

impl<T> Latest<T> {
    pub fn new() -> Self {
        Self(Mutex::new(None))
    }

    /// The latest answer, however old it is.
    pub fn known(&self) -> Option<Arc<T>> {
        self.0.lock().as_ref().map(|it| it.value.clone())
    }

    /// Gives the latest answer, or else a question to put. A caller that has found one to be `stale` gets another only if that
    /// has just been asked for.
    pub fn get(&self, stale: Option<&Arc<T>>) -> Result<Arc<T>, Question> {
        let will_do = |it: &Answer<T>| {
            stale.is_none_or(|stale| !Arc::ptr_eq(&it.value, stale) && it.asked.elapsed() <= FRESH_FOR)
        };
        match &*self.0.lock() {
            Some(known) if will_do(known) => Ok(known.value.clone()),
            known => Err(Question { asked: Instant::now(), known_epoch: known.as_ref().map_or(0, |it| it.epoch) }),
        }
    }

    /// Keeps the answer to a question, unless one from a later epoch has come meanwhile. Gives the one that is kept.
    pub fn keep(&self, question: Question, epoch: u64, value: Arc<T>) -> Arc<T> {
        let mut known = self.0.lock();
        known.take_if(|it| it.epoch <= epoch.max(question.known_epoch));
        known.get_or_insert(Answer { value, epoch, asked: question.asked }).value.clone()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    /// The value of an answer is its epoch.
    fn answer(latest: &Latest<u64>, question: Question, epoch: u64) -> Arc<u64> {
        latest.keep(question, epoch, Arc::new(epoch))
    }

    #[tokio::test(start_paused = true)]
    async fn the_answer_of_another_request_replaces_a_stale_one_only_while_it_is_fresh() {
        let latest = Latest::new();
        let first = answer(&latest, latest.get(None).unwrap_err(), 1);
        answer(&latest, latest.get(Some(&first)).unwrap_err(), 2);
        assert_eq!(latest.get(Some(&first)).ok().as_deref(), Some(&2));
        advance(2 * FRESH_FOR).await;
        assert!(latest.get(Some(&first)).is_err() && latest.get(None).is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_answer_does_not_replace_a_later_epoch_but_a_job_may_be_set_back() {
        let latest = Latest::new();
        let [slow, quick] = [(); 2].map(|()| latest.get(None).unwrap_err());
        let later = answer(&latest, quick, 5);
        assert_eq!((*answer(&latest, slow, 4), latest.known()), (5, Some(later.clone())));

        let question = latest.get(Some(&later)).unwrap_err();
        assert!(question.accepts(5) && !question.accepts(3));
        advance(2 * LEAST_LINK_TIMEOUT).await;
        assert!(question.accepts(3));
        assert_eq!(*answer(&latest, question, 3), 3);
    }
}
