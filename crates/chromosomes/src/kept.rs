//! A value that waits in the pool between two steps.

use std::marker::PhantomData;

use serde::{Serialize, de::DeserializeOwned};
use thresh_exchange::{Result, Team};
use thresh_shuffle::{Compact, Record, RecordList};

pub(crate) struct Kept<T>(RecordList, PhantomData<T>);

impl<T: Serialize + DeserializeOwned> Kept<T> {
    pub fn new(team: &Team, value: &T) -> Result<Self> {
        let mut words = Vec::new();
        Compact(value).append_to(&mut words);
        Ok(Self(RecordList::new(words, team.pool())?, PhantomData))
    }

    /// Gives a copy of the value.
    pub fn get(&self) -> Result<T> {
        Ok(Compact::take(&mut &self.0.read()?[..]).0)
    }
}

/// Any number of values, which are kept in lists of a bounded length.
pub(crate) struct Lists<T> {
    full: Vec<Kept<Vec<T>>>,
    last: Vec<T>,
}

impl<T: Serialize + DeserializeOwned> Lists<T> {
    const LEN: usize = 1 << 12;

    pub fn new() -> Self {
        Self { full: Vec::new(), last: Vec::new() }
    }

    pub fn extend(&mut self, team: &Team, values: impl IntoIterator<Item = T>) -> Result<()> {
        for value in values {
            self.last.push(value);
            if self.last.len() == Self::LEN {
                self.full.push(Kept::new(team, &std::mem::take(&mut self.last))?);
            }
        }
        Ok(())
    }

    pub fn finish(mut self, team: &Team) -> Result<Vec<Kept<Vec<T>>>> {
        self.full.push(Kept::new(team, &self.last)?);
        Ok(self.full)
    }
}
