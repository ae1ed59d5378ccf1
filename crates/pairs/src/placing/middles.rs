//! Looks up the [middle k-mer](thresh_rules::pairs::middle_kmers) of the reads whose first was not found, and puts it in that one's place.
//!
//! Its questions travel with those about the last k-mers, and come before them. Most batches of a deep sample have no middle k-mer.

use std::io;

use thresh_exchange::Team;
use thresh_pool::{Narrow, SpillCell};

use super::fingerprints::Question;
use super::questions::{Answers, Positions, Questions};
use super::table::ABSENT;
use super::usable::{NO_START, Starts, UsableReads, keep};

/// The middle k-mers of one batch.
pub(super) struct Middles {
    /// Where that of each read starts, or [`NO_START`].
    starts: SpillCell<Narrow<u16>>,
    questions: SpillCell<Narrow<Question>>,
}

impl Middles {
    /// Gives `None` if no read is long enough to have one.
    pub fn of<const W: usize>(team: &Team, k: usize, reads: &UsableReads) -> io::Result<Option<Self>> {
        let (Some(starts), mut questions) = (reads.middle_indexed(k), Vec::new()) else { return Ok(None) };
        reads.ask::<W, 1>(k, starts.iter().map(|&start| [start]), &mut questions);
        Ok(Some(Self { starts: keep(team, starts)?, questions: keep(team, questions)? }))
    }

    /// Asks about those that are needed, given the `positions` of the first k-mers that were found. Gives those again, with
    /// [`ABSENT`] in the place of each answer that is [awaited](take_answers).
    pub fn ask(self, reads: &mut [Starts], positions: &[u64], questions: &mut Questions) -> io::Result<Vec<u64>> {
        let (starts, mut middles) = (self.starts.into_inner()?.0, self.questions.into_inner()?.0);
        let (mut firsts, mut all) = (Positions::new(positions), vec![ABSENT; reads.len() + 1]);
        let (mut listed, mut passed, mut asked) = (0, 0, 0);
        for (read, start) in reads.iter_mut().zip(starts) {
            all[listed] = firsts.take_if(read.has(0));
            if start != NO_START {
                middles[asked] = middles[passed];
                (passed, asked) = (passed + 1, asked + usize::from(!read.has(0)));
            }
            read.fill_first(start);
            listed += usize::from(read.has(0));
        }
        questions.list().extend_from_slice(&middles[..asked]);
        all.truncate(listed);
        Ok(all)
    }
}

/// Fills in the answers to [`Middles::ask`].
pub(super) fn take_answers(positions: &mut [u64], answers: &mut Answers) {
    for word in positions {
        *word = answers.take_if(*word == ABSENT).min(*word);
    }
}
