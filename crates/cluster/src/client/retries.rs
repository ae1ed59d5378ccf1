//! Decides when a client tries a request again, and when it gives up.

use std::io::{self, ErrorKind};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::protocol::Response;
use crate::stopwatch::Stopwatch;

/// A first attempt counts for no more than this, since the client may have been stopped meanwhile.
const MOST_FOR_FIRST_ATTEMPT: Duration = Duration::from_secs(2);
const TICK: Duration = Duration::from_millis(250);

/// Why a client gave up.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// The job has refused the request, or has ended.
    #[error("{0}")]
    Refused(String),
    /// No answer came in so many seconds, for this last reason. The request may still have had its effect.
    #[error("no answer from the job for {0} s: {1}")]
    Unanswered(u64, String),
}

/// Spaces out the attempts at one request, and gives up once the job has not advanced for the client's time-out.
pub(super) struct Retries {
    timeout: Duration,
    began: Instant,
    failures: u32,
    /// The time of the first attempt, and the time since. That is counted only after a failure, since most requests have none.
    waited: Option<(Duration, watch::Receiver<Duration>)>,
}

impl Retries {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, began: Instant::now(), failures: 0, waited: None }
    }

    /// The time limit for the next call. Each failure adds an eighth, in case the job is merely busy.
    pub fn limit(&self, first: Duration) -> Duration {
        first + first * self.failures.min(40) / 8
    }

    /// Starts the time-out anew.
    pub fn note_progress(&mut self) {
        self.waited = Some((Duration::ZERO, Stopwatch::start(TICK).run()));
    }

    /// Waits before the next attempt. It fails if the last answer was final, or if the time is up.
    pub async fn after(&mut self, answer: io::Result<Response>) -> Result<(), ClientError> {
        let cause = match answer {
            Ok(Response::Refused(reason)) => return Err(ClientError::Refused(reason)),
            Err(error) if error.kind() == ErrorKind::Unsupported => {
                return Err(ClientError::Refused(error.to_string()));
            }
            Ok(Response::Later(reason)) => reason,
            Ok(Response::Advancing(reason)) => {
                self.note_progress();
                reason
            }
            Ok(Response::Underway) => "too few of its nodes have heard of the request yet".to_owned(),
            Ok(_) => "it has no leader yet, or its nodes have not started work".to_owned(),
            Err(error) => error.to_string(),
        };
        let start = || (self.began.elapsed().min(MOST_FOR_FIRST_ATTEMPT), Stopwatch::start(TICK).run());
        let (first, since) = self.waited.get_or_insert_with(start);
        let waited = *first + *since.borrow();
        if waited > self.timeout {
            return Err(ClientError::Unanswered(waited.as_secs(), cause));
        }
        self.failures += 1;
        sleep(Duration::from_millis(u64::from(self.failures.min(14)).pow(2))).await;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The clock jumps, as it does for a process that has been stopped.
    #[tokio::test(start_paused = true)]
    async fn the_time_for_which_a_client_was_stopped_does_not_count() {
        let mut retries = Retries::new(Duration::from_secs(10));
        for _ in 0..2 {
            tokio::time::advance(Duration::from_secs(600)).await;
            retries.after(Err(ErrorKind::TimedOut.into())).await.unwrap();
        }
        let began = tokio::time::Instant::now();
        while retries.after(Err(ErrorKind::TimedOut.into())).await.is_ok() {}
        assert!((8..=10).contains(&began.elapsed().as_secs()), "it gave up after {:?}", began.elapsed());
    }
}
