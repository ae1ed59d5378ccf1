//! The records of some shuffles as a plain value, which can travel through [one node](Team::gather_and_scatter).

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Sink, Sums, Team};

use crate::{BucketLayout, Channel, Inbox, Stagings, fill};

/// What some nodes have sent, in memory, with the sums of their words and their numbers.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Mail {
    /// Each with its receiver and its shuffle.
    messages: Vec<(usize, u64, Vec<u8>)>,
    sums: [u64; Sums::COUNT],
}

impl Mail {
    /// Keeps what `produce` would send in [`together`](crate::together).
    pub fn of<const SHUFFLES: usize, const NUMBERS: usize>(
        team: &Team,
        layouts: [BucketLayout; SHUFFLES],
        produce: impl FnOnce(&[Channel; SHUFFLES]) -> Result<[u64; NUMBERS]>,
    ) -> Result<Self> {
        let messages = Mutex::new(Vec::new());
        let send = |rank: usize, tag: u64, message: &[u8]| {
            messages.lock().push((rank, tag, message.to_vec()));
            Ok(())
        };
        let Sums(sums) = fill(team, layouts, &send, produce)?;
        Ok(Self { messages: messages.into_inner(), sums })
    }

    /// Adds that of another node.
    pub fn add(&mut self, other: Self) {
        self.messages.extend(other.messages);
        self.sums = (Sums(self.sums) + Sums(other.sums)).0;
    }

    /// Whether it has no record.
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// The [words](Inbox::team_words) of one of its shuffles.
    pub fn team_words(&self, shuffle: usize) -> u64 {
        self.sums[shuffle]
    }

    /// Gives that for each rank. All keep the sums.
    pub fn by_rank(self, team: &Team) -> Vec<Self> {
        let mut all = vec![Self { messages: Vec::new(), sums: self.sums }; team.size()];
        self.messages.into_iter().for_each(|message| all[message.0].messages.push(message));
        all
    }

    /// Delivers it on the node that it is for.
    #[track_caller]
    pub fn open<const SHUFFLES: usize, const NUMBERS: usize>(
        self,
        team: &Team,
        layouts: [BucketLayout; SHUFFLES],
    ) -> Result<([Inbox; SHUFFLES], [u64; NUMBERS])> {
        let inboxes = Inbox::of_each(team, layouts);
        let stagings = Stagings::of(&inboxes);
        self.messages.iter().try_for_each(|(rank, tag, message)| stagings.accept(*rank, *tag, message))?;
        stagings.finish(team, inboxes, Sums(self.sums))
    }
}
