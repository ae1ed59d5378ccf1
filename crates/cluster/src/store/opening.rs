//! Finds what earlier processes have saved, and goes on trying the parts that could not be read.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::segment::{self, Record};
use super::{MOST_WRITES, Replica, SEGMENT_PREFIX, State, Store, dropped};
use crate::binding::Bindings;
use crate::platform::{File, Platform};

/// The rest between two tries to read what could not be read at the start.
const GAP_REST: Duration = Duration::from_secs(1);

impl Store {
    /// Lists every sound record in the node's folder. It counts its [`Self::activity`] in the number that it is given.
    /// Once that `is_needless`, the rest counts as unread.
    pub fn open(
        platform: Platform,
        incarnation: u64,
        activity: Arc<AtomicU64>,
        is_needless: impl Fn() -> bool,
    ) -> io::Result<Self> {
        let mut state = State::default();
        let mut names = platform.disk.list()?;
        names.sort();
        state.dropped = dropped::Dropped::among(&names);
        for name in names.iter().filter(|name| name.starts_with(SEGMENT_PREFIX)) {
            let file = platform.disk.open(name)?;
            state.segment_prefixes.extend(name.rsplit_once('-').map(|(prefix, _)| prefix.to_owned()));
            let gaps = segment::scan(&*file, 0..u64::MAX, &activity, &is_needless, |offset, record| {
                state.take_in(&file, offset, record)
            });
            if let Some(segment::Gap { reason, .. }) = gaps.first() {
                tracing::warn!("cannot read all of {name}: {reason}; other copies of its batches will be used");
            }
            state.unscanned.extend(gaps.into_iter().map(|gap| (file.clone(), gap)));
            // The process that wrote the file may have died before it synced.
            state.note_unsynced(&file);
            state.add_segment(file);
        }
        state.has_had_gaps = state.has_gaps();
        let (syncing, scrubbing, disk_work) = Default::default();
        let writing = Arc::new(Semaphore::new(MOST_WRITES));
        let state = Mutex::new(state);
        Ok(Self { platform, incarnation, state, syncing, writing, scrubbing, disk_work, activity })
    }

    /// Whether parts of segments that may hold bindings have yet to be read.
    pub fn has_gaps(&self) -> bool {
        self.state.lock().has_gaps()
    }

    /// Whether there were no such parts when the store was opened.
    pub fn was_read_whole(&self) -> bool {
        !self.state.lock().has_had_gaps
    }

    /// Tries those parts until they have been read, or an epoch has begun. From then on, only a new epoch lists their records.
    pub async fn watch_gaps(self: Arc<Self>) {
        loop {
            let store = self.clone();
            let try_again = move || store.scan_gaps(&AtomicU64::default(), |state| !state.has_begun);
            if !self.platform.scheduler.offload(try_again).await || !self.has_gaps() {
                return;
            }
            sleep(GAP_REST).await;
        }
    }

    /// Lists what it finds for as long as that `is_wanted`, and gives whether it still is.
    pub(super) fn scan_gaps(&self, activity: &AtomicU64, is_wanted: impl Fn(&State) -> bool) -> bool {
        let state = || Some(self.state.lock()).filter(|state| is_wanted(state));
        let (unscanned, mut left) = (state().map(|it| it.unscanned.clone()), Vec::new());
        for (file, gap) in unscanned.unwrap_or_default() {
            let gaps = segment::scan(
                &*file,
                gap.part,
                activity,
                || false,
                |offset, record| {
                    if let Some(mut state) = state() {
                        state.take_in(&file, offset, record);
                    }
                },
            );
            left.extend(gaps.into_iter().map(|gap| (file.clone(), gap)));
        }
        state().map(|mut it| it.unscanned = left).is_some()
    }
}

impl State {
    /// Lists a record that has been found in a segment.
    fn take_in(&mut self, file: &Arc<dyn File>, offset: u64, record: Record) {
        match record {
            Record::Replica { version, is_first, batch } => {
                self.list(Replica::of(version, is_first, &batch)((file.clone(), offset)));
            }
            Record::Digests { epoch, source, digests } => {
                self.found_bindings.push((epoch, source, Bindings::of_closing(&digests, epoch)));
                self.note_list(epoch, source, Arc::new(digests));
            }
            Record::Bindings { epoch, source, bindings } => self.found_bindings.push((epoch, source, bindings)),
            Record::Checksum { epoch, source, checksum } => {
                self.proven.entry(source).or_default().push((epoch, checksum))
            }
        }
    }

    fn has_gaps(&self) -> bool {
        self.unscanned.iter().any(|(_, gap)| !gap.is_batch)
    }
}
