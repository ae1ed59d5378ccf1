//! Decides when a client tries a request again, and when it gives up.

use std::io::{self, ErrorKind};
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::protocol::Response;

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

/// Spaces out the attempts at one request, and gives up after the client's time-out.
pub(super) struct Retries {
    timeout: Duration,
    began: Instant,
    failures: u32,
}

impl Retries {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, began: Instant::now(), failures: 0 }
    }

    /// The time limit for the next call. Each failure adds an eighth, in case the job is merely busy.
    pub fn limit(&self, first: Duration) -> Duration {
        first + first * self.failures.min(40) / 8
    }

    /// Waits before the next attempt. It fails if the last answer was final, or if the time is up.
    pub async fn after(&mut self, answer: io::Result<Response>) -> Result<(), ClientError> {
        let cause = match answer {
            Ok(Response::Refused(reason)) => return Err(ClientError::Refused(reason)),
            Err(error) if error.kind() == ErrorKind::Unsupported => {
                return Err(ClientError::Refused(error.to_string()));
            }
            Ok(Response::Later(reason)) => reason,
            Ok(_) => "it has no leader yet, or its nodes have not started work".to_owned(),
            Err(error) => error.to_string(),
        };
        if self.began.elapsed() > self.timeout {
            return Err(ClientError::Unanswered(self.began.elapsed().as_secs(), cause));
        }
        self.failures += 1;
        sleep(Duration::from_millis(u64::from(self.failures.min(14)).pow(2))).await;
        Ok(())
    }
}
