//! Asks the bench, and every voter that anyone names, what they know. Each node is asked again and again on its own
//! schedule, so that a silent one holds up nobody.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use crate::verdict::Answers;
use crate::wire::{Caller, NoReply, Report};
use crate::{BoxFuture, Config, Rank, roster};

const PROBE_LIMIT: Duration = Duration::from_secs(5);
const PAUSE_MIN: Duration = Duration::from_millis(2);
const PAUSE_MAX: Duration = Duration::from_millis(250);

pub(crate) struct Survey<'a> {
    config: &'a Config,
    caller: &'a Caller,
    start: Instant,
    answers: Answers,
    probes: FuturesUnordered<BoxFuture<(Rank, Result<Report, NoReply>)>>,
}

impl<'a> Survey<'a> {
    pub fn new(config: &'a Config, caller: &'a Caller) -> Self {
        let mut survey =
            Self { config, caller, start: Instant::now(), answers: Answers::new(), probes: FuturesUnordered::new() };
        roster::bench(config).into_iter().for_each(|rank| survey.include(rank));
        survey
    }

    /// All that is known, with `own` as this node's answer.
    pub fn answers(&mut self, own: Report) -> &Answers {
        self.note(self.config.rank, Ok(own));
        &self.answers
    }

    /// Waits for one more answer, though not for long, since the passing of time is evidence too.
    pub async fn advance(&mut self) {
        if self.probes.is_empty() {
            return sleep(PAUSE_MAX).await;
        }
        if let Ok(Some((rank, answer))) = timeout(PAUSE_MAX, self.probes.next()).await {
            let is_bystander =
                !self.config.seeds.contains(&rank) && answer.as_ref().is_ok_and(|report| report.seats.is_empty());
            let pause = if is_bystander { PAUSE_MAX } else { (self.start.elapsed() / 16).clamp(PAUSE_MIN, PAUSE_MAX) };
            self.note(rank, answer);
            self.probe(rank, Some(pause));
        }
    }

    fn note(&mut self, rank: Rank, answer: Result<Report, NoReply>) {
        if let Ok(report) = &answer {
            let voters = report.seats.iter().flat_map(|seat| seat.voters.iter().flatten()).map(|id| id.rank);
            voters.chain(report.leader).for_each(|named| self.include(named));
        }
        self.answers.insert(rank, answer);
    }

    fn include(&mut self, rank: Rank) {
        if rank != self.config.rank && rank < self.config.nodes && !self.answers.contains_key(&rank) {
            self.answers.insert(rank, Err(NoReply::Silent));
            self.probe(rank, None);
        }
    }

    fn probe(&mut self, rank: Rank, pause: Option<Duration>) {
        let caller = self.caller.clone();
        self.probes.push(Box::pin(async move {
            if let Some(pause) = pause {
                sleep(pause).await;
            }
            (rank, caller.probe(rank, PROBE_LIMIT).await)
        }));
    }
}
