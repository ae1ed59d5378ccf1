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
