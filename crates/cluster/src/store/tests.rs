//! The store on a real folder whose reads can be made to fail.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::*;
use crate::platform::platform_in;
use crate::source::{Declared, Pairing, SourceKind};

const ID: BatchId = BatchId { source: 7, ordinal: 0 };

/// A file whose reads first call a function, which may fail or hang.
struct Flaky<F>(Arc<dyn File>, F);

impl<F: Fn() -> io::Result<()> + Send + Sync> File for Flaky<F> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.truncate(size)
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.1().and_then(|()| self.0.read_at(offset, bytes))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

fn open(folder: &tempfile::TempDir, incarnation: u64) -> Store {
    Store::open(platform_in(folder.path()), incarnation, Arc::default()).unwrap()
}

#[tokio::test]
async fn many_replicas_that_come_at_once_do_not_each_get_a_thread() {
    let folder = tempfile::tempdir().unwrap();
    let (store, running) = (Arc::new(open(&folder, 1)), Arc::new(()));
    let write = |_| {
        let running = Arc::downgrade(&running);
        let write = move |_: &Store| {
            let own = running.upgrade().unwrap();
            std::thread::sleep(Duration::from_millis(5));
            Ok(Arc::strong_count(&own) <= 1 + MOST_WRITES)
        };
        store.write(write, Durability::Write, Duration::from_secs(600))
    };
    assert!(futures_util::future::try_join_all((0..64).map(write)).await.unwrap().iter().all(|&were_few| were_few));
}

/// Saves one read under [`ID`], and returns the batch's digest.
fn put(store: &Store, epoch: u64, read: &str) -> u64 {
    let batch = Mutex::new(None);
    thresh_reads::for_each_batch_of("test", format!(">r\n{read}\n").as_bytes(), 1000, 1, |_, made| {
        *batch.lock() = Some(made);
        Ok::<_, thresh_reads::InputError>(())
    })
    .unwrap();
    let batch = batch.into_inner().unwrap();
    let version = BatchVersion { id: ID, digest: batch.digest(), epoch, origin: Default::default() };
    assert!(store.put(epoch, version, true, &batch).unwrap());
    batch.digest()
}

#[test]
fn a_replica_that_cannot_be_read_for_a_while_is_listed_again_afterwards() {
    let (folder, is_failing) = (tempfile::tempdir().unwrap(), Arc::new(AtomicBool::new(true)));
    let store = open(&folder, 1);
    let digest = put(&store, 1, "ACGT");
    for replica in store.state.lock().replicas.values_mut() {
        let is_failing = is_failing.clone();
        let fail = move || if is_failing.load(Relaxed) { Err(io::Error::from_raw_os_error(libc::EIO)) } else { Ok(()) };
        replica.file = Arc::new(Flaky(replica.file.clone(), fail));
    }
    assert!(store.get(ID).is_err());
    store.retry_unreadable();
    assert!(store.replicas(ID.source).is_empty());

    is_failing.store(false, Relaxed);
    store.retry_unreadable();
    assert_eq!(store.get(ID).unwrap().digest(), digest);
}

#[tokio::test]
async fn an_epoch_does_not_wait_for_a_read_that_hangs_in_the_background() {
    let folder = tempfile::tempdir().unwrap();
    let store = Arc::new(open(&folder, 1));
    let digest = put(&store, 1, "ACGT");
    let ((hangs, has_hung), (_release, released)) = (tokio::sync::oneshot::channel(), std::sync::mpsc::channel::<()>());
    let first_read = Mutex::new(Some((hangs, released)));
    let hang_once = move || {
        let Some((hangs, released)) = first_read.lock().take() else { return Ok(()) };
        hangs.send(()).unwrap();
        released.recv().map_err(io::Error::other)
    };
    {
        let mut state = store.state.lock();
        let (_, replica) = state.replicas.pop_first().unwrap();
        let gap = segment::Gap { part: 0..u64::MAX, reason: String::new(), is_batch: false };
        state.unscanned.push((Arc::new(Flaky(replica.file, hang_once)), gap));
    }
    tokio::spawn(store.clone().watch_gaps());
    has_hung.await.unwrap();

    let of_epoch = store.clone();
    let retry = tokio::task::spawn_blocking(move || of_epoch.retry_unreadable());
    tokio::time::timeout(Duration::from_secs(60), retry).await.expect("it waits for the hung read").unwrap();
    assert_eq!(store.get(ID).unwrap().digest(), digest);
}

#[test]
fn every_version_outlives_a_restart_and_the_closing_list_selects_one() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(&folder, 1);
    let digests = [put(&store, 1, "ACGT"), put(&store, 2, "GGCC")];
    let lists = digests.map(|digest| Arc::new(BatchDigests::from_iter([digest])));
    lists.iter().for_each(|list| assert!(store.put_digests(2, ID.source, list.clone()).unwrap()));

    for (digest, list) in digests.into_iter().zip(lists) {
        let store = open(&folder, 2);
        assert_eq!(store.replicas(ID.source).len(), 2);
        let stream = Source { id: ID.source, declared: stream_named("s"), closed: Some(list.checksum()) };
        assert_eq!(store.select_versions(&stream), Some(list));
        assert_eq!(store.replicas(ID.source).len(), 1);
        assert_eq!(store.get(ID).unwrap().digest(), digest);
    }
}

fn stream_named(name: &str) -> Declared {
    Declared {
        name: name.to_owned(),
        kind: SourceKind::Stream,
        batch_size: 1000,
        pairing: Pairing::Single,
        identities: Vec::new(),
        ignores_mates: false,
    }
}
