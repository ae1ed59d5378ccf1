//! Sorts a bucket without ever holding it whole.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Serialize, de::DeserializeOwned};
use thresh_exchange::{Result, Team};
use thresh_shuffle::{Compact, Inbox, Record};

use crate::kept::Kept;

/// The records are sorted in runs of so many lists, each of so many. Merging holds one list of each run.
const RUN_LISTS: usize = 1 << 6;
const LIST_RECORDS: usize = 1 << 7;

/// Empties a bucket of [`Compact`] records, and visits them in the order of their keys.
pub(crate) fn drain_in_order<T: Serialize + DeserializeOwned, K: Ord>(
    team: &Team,
    (inbox, bucket): (&Inbox, usize),
    key_of: impl Fn(&T) -> K,
    mut visit: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    let (mut runs, mut unsorted) = (Vec::new(), Vec::new());
    inbox.buckets().drain(bucket, |words| {
        for Compact(record) in Compact::read_all(words) {
            unsorted.push(record);
            if unsorted.len() == RUN_LISTS * LIST_RECORDS {
                runs.push(Run::of(team, std::mem::take(&mut unsorted), &key_of)?);
            }
        }
        Ok(())
    })?;
    runs.push(Run::of(team, unsorted, &key_of)?);
    let mut firsts = BTreeMap::new();
    for (number, run) in runs.iter_mut().enumerate() {
        firsts.extend(run.take_first()?.map(|it| ((key_of(&it), number), it)));
    }
    while let Some(((_, number), record)) = firsts.pop_first() {
        firsts.extend(runs[number].take_first()?.map(|it| ((key_of(&it), number), it)));
        visit(record)?;
    }
    Ok(())
}

/// Some records, from the last to the first.
struct Run<T> {
    kept: Vec<Kept<Vec<T>>>,
    loaded: Vec<T>,
}

impl<T: Serialize + DeserializeOwned> Run<T> {
    fn of<K: Ord>(team: &Team, mut records: Vec<T>, key_of: impl Fn(&T) -> K) -> Result<Self> {
        records.sort_unstable_by_key(|it| Reverse(key_of(it)));
        let (mut records, mut kept) = (records.into_iter(), Vec::new());
        while records.len() > 0 {
            kept.push(Kept::new(team, &records.by_ref().take(LIST_RECORDS).collect())?);
        }
        Ok(Self { kept, loaded: Vec::new() })
    }

    fn take_first(&mut self) -> Result<Option<T>> {
        if self.loaded.is_empty() {
            self.loaded = self.kept.pop().map_or(Ok(Vec::new()), |list| list.get())?;
        }
        Ok(self.loaded.pop())
    }
}
