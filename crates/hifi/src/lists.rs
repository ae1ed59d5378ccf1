//! Keeps any number of records in the pool, in lists that each suit one task.

use thresh_exchange::{Result, Team};
use thresh_shuffle::{RecordList, Word};

/// A list is complete once it has so many words.
const LIST_WORDS: usize = 32 << 10;

/// The lists that one thread is filling.
#[derive(Default)]
pub(crate) struct Lists {
    complete: Vec<RecordList>,
    last: Vec<Word>,
}

impl Lists {
    /// Adds the whole records that `write` appends.
    pub fn push(&mut self, team: &Team, write: impl FnOnce(&mut Vec<Word>)) -> Result<()> {
        write(&mut self.last);
        if self.last.len() >= LIST_WORDS { self.end_list(team) } else { Ok(()) }
    }

    fn end_list(&mut self, team: &Team) -> Result<()> {
        if !self.last.is_empty() {
            self.complete.push(RecordList::new(std::mem::take(&mut self.last), team.pool())?);
        }
        Ok(())
    }

    /// The lists of some threads.
    pub fn finish(team: &Team, all: impl IntoIterator<Item = Self>) -> Result<Vec<RecordList>> {
        let mut lists = Vec::new();
        for mut own in all {
            own.end_list(team)?;
            lists.extend(own.complete);
        }
        Ok(lists)
    }
}
