//! What a node remembers of the job state, in case old copies of the voters' disks undo it.
//!
//! Every node keeps a [`Recollection`] of what its job updates show, and tells each new leader, who restores what the job state
//! lacks. Only a job with streams has anything in its job state that cannot be made again, so only there do the notes go
//! to disk. They are a second line of defence: nothing waits for them, and a failure to keep them is no fault.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::platform::Disk;
use crate::protocol::Durability;
use crate::protocol::messages::{JobUpdate, Recollection};
use crate::source::Source;
use crate::store::Store;

/// They are written in turn, so that a power cut can tear only one.
const PAGES: [&str; 2] = ["diary-0", "diary-1"];

pub(crate) struct Diary {
    store: Arc<Store>,
    /// What earlier processes wrote, each with its job.
    found: Vec<(u64, Recollection)>,
    heard: Mutex<Recollection>,
}

impl Diary {
    /// It blocks.
    pub fn open(store: Arc<Store>, disk: &dyn Disk) -> Self {
        let pages = disk.list().into_iter().flatten().filter(|name| PAGES.contains(&name.as_str()));
        let found = pages.filter_map(|page| store.read_note(&page).ok()?).collect();
        Self { store, found, heard: Mutex::default() }
    }

    /// All that this node knows of `job`, which is the only one whose job updates it hears.
    pub fn recollection(&self, job: u64) -> Recollection {
        let mut all = self.heard.lock().clone();
        self.found.iter().filter(|(of, _)| *of == job).for_each(|(_, found)| all.merge(found));
        all
    }

    pub fn hear(&self, job_update: &JobUpdate) {
        self.heard.lock().merge(&Recollection::of(job_update));
    }

    /// Writes down what is heard, for as long as there are job updates.
    pub async fn keep(self: Arc<Self>, mut job_updates: watch::Receiver<JobUpdate>) {
        let (mut written, mut pages) = (Recollection::default(), PAGES.into_iter().cycle());
        while job_updates.changed().await.is_ok() {
            let JobUpdate { job, sources, view, .. } = job_updates.borrow_and_update().clone();
            let latest = self.recollection(job);
            if latest == written || !sources.is_some_and(|sources| sources.iter().any(Source::is_stream)) {
                continue;
            }
            // An epoch matters once it has acknowledged a batch, and the sync of that takes the page along.
            let durability = if latest.closed == written.closed { Durability::Write } else { Durability::Sync };
            let (page, note) = (pages.next().expect("they go round"), (job, latest.clone()));
            let write = move |store: &Store| store.write_note(page, &note).map(|()| true);
            if self.store.write(write, durability, view.disk_timeout()).await.is_ok() {
                written = latest;
            }
        }
    }
}
