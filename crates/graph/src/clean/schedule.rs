//! Decides what the junction tables do in each step of the [passes](super::passes), from what the step before has moved.

use serde::{Deserialize, Serialize};
use thresh_rules::{CAUTIOUS_PASSES, MOST_CLEANING_PASSES};

/// The words that a step sends at most for each suspect, and for each word of kinds that has come.
const WORDS_PER_SUSPECT: u64 = 16;
/// The same for each word of offers or of passages.
const WORDS_PER_OFFERED_WORD: u64 = 4;

/// What the tables do in a step, apart from taking what has come.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) enum Task {
    #[default]
    JudgeAll,
    BeginPass(usize),
    Offer,
}

/// What a step has moved and left on all nodes together.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Figures {
    /// The words of the kinds.
    pub kinds: u64,
    /// Those of the offers. There are none if the passages have to go on from where they were before this step.
    pub offers: Option<u64>,
    pub suspects: u64,
    /// The ends that it has removed.
    pub removed: u64,
    /// Whether a crew has finished all passages.
    pub was_gathered: bool,
}

/// One step. The default is the first.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Schedule {
    pub task: Task,
    /// The most that it sends.
    pub words: u64,
    pub may_have_passages: bool,
    /// Whether a crew has met a cycle in this pass.
    pub has_cycle: bool,
    next_pass: usize,
}

impl Schedule {
    /// The step that follows this one, if any.
    pub fn after(self, last: Figures) -> Option<Self> {
        let next_pass = match self.task {
            Task::BeginPass(pass) if last.removed > 0 => pass + 1,
            // After a pass that removes nothing, the other cautious passes would do the same.
            Task::BeginPass(..CAUTIOUS_PASSES) => CAUTIOUS_PASSES,
            Task::BeginPass(_) => MOST_CLEANING_PASSES,
            _ => self.next_pass,
        };
        let (task, words) = match (last.offers, last.suspects + last.kinds) {
            (None, _) => (Task::Offer, self.words),
            (Some(0), suspects) if suspects == 0 || next_pass == MOST_CLEANING_PASSES => return None,
            (Some(0), suspects) => (Task::BeginPass(next_pass), WORDS_PER_SUSPECT * suspects),
            (Some(offered), _) => (Task::Offer, WORDS_PER_OFFERED_WORD * offered),
        };
        let offers = matches!(task, Task::Offer);
        let has_cycle = offers && (self.has_cycle || last.offers.is_none());
        Some(Self { task, words, may_have_passages: !(offers && last.was_gathered), has_cycle, next_pass })
    }

    /// About what it sends.
    pub fn likely_words(self) -> u64 {
        self.words / WORDS_PER_OFFERED_WORD
    }

    /// About the most ends that it concerns.
    pub fn ends(self) -> u64 {
        self.words / WORDS_PER_SUSPECT
    }
}
