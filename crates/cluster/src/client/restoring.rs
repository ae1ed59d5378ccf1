//! Follows a team that is restoring the copies for which a client waits.

use super::retries::Retries;
use crate::protocol::Response;
use crate::protocol::copies::Held;
use crate::source::{Source, list_numbers};

/// The best that the team has answered so far.
#[derive(Default)]
pub(super) struct Restoring {
    fewest_short: Option<usize>,
    most_copies: usize,
}

/// Batches that lack copies.
pub(super) struct Shortage {
    ordinals: Vec<u64>,
    /// Whether they have none at all.
    pub is_loss: bool,
}

impl Restoring {
    /// Gives the worst that the answers of all members show of the batches with these `ordinals`, and tells `retries` of any progress.
    pub fn shortage(
        &mut self,
        answers: &[Held],
        ordinals: impl Iterator<Item = u64>,
        retries: &mut Retries,
    ) -> Option<Shortage> {
        let short = Vec::from_iter(ordinals.enumerate().filter(|&(at, _)| Held::is_short(answers, at)));
        let is_lost = |at: usize| !answers.iter().any(|it| it.batches.contains(at));
        let is_loss = short.iter().any(|&(at, _)| is_lost(at));
        // The team may be restoring other batches first.
        let copies = if is_loss { 0 } else { answers.iter().map(|it| it.copies).sum() };
        if self.fewest_short.is_none_or(|fewest| short.len() < fewest) || copies > self.most_copies {
            retries.note_progress();
        }
        self.fewest_short = Some(short.len().min(self.fewest_short.unwrap_or(usize::MAX)));
        self.most_copies = self.most_copies.max(copies);
        let worst = short.into_iter().filter(|&(at, _)| !is_loss || is_lost(at));
        Some(Shortage { ordinals: worst.map(|(_, ordinal)| ordinal).collect(), is_loss })
            .filter(|it| !it.ordinals.is_empty())
    }
}

impl Shortage {
    /// Says why the client has to wait.
    pub fn answer(self, stream: &Source) -> Response {
        let place = if self.is_loss { "no live node" } else { "too few hosts" };
        let (batches, remedy) = (list_numbers(self.ordinals), "keep the reads, and submit them again");
        Response::Later(format!("batches {batches} of {stream} are on {place}; {remedy}"))
    }
}
