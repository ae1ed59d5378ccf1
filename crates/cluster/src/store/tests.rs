//! The store on a real folder whose reads can be made to fail.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::*;
use crate::pairing::Pairing;
use crate::platform::platform_in;
use crate::source::{Declared, Source, SourceKind};

const ID: BatchId = BatchId { source: 7, ordinal: 0 };

/// A file whose reads first give their place to a function, which may fail or hang.
struct Flaky<F>(Arc<dyn File>, F);

impl<F: Fn(Range<u64>) -> io::Result<()> + Send + Sync> File for Flaky<F> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.truncate(size)
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.1(offset..offset + bytes.len() as u64).and_then(|()| self.0.read_at(offset, bytes))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

fn open(folder: &tempfile::TempDir, incarnation: u64) -> Store {
    Store::open(platform_in(folder.path()), incarnation, Arc::default(), || false).unwrap()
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
    thresh_reads::for_each_batch_of("test", format!(">r\n{read}\n").as_bytes(), 1 << 24, 1, |_, made| {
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
        let fail =
            move |_| if is_failing.load(Relaxed) { Err(io::Error::from_raw_os_error(libc::EIO)) } else { Ok(()) };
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
    let hang_once = move |_| {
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

/// Each sector in turn is overwritten, and then refused.
#[test]
fn every_record_outlives_any_one_sector() {
    let (folder, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
    let store = open(&folder, 1);
    for length in [10, 15_000, 16_000, 17_000, 70_000, 2_200_000, 30] {
        let digest = put(
            &store,
            1,
            &String::from_iter((0..length).map(|_| rng.choice("ACGT".chars().collect::<Vec<_>>()).unwrap())),
        );
        assert!(store.put_digests(1, ID.source, Arc::new(BatchDigests::from_iter([digest]))).unwrap());
    }
    let file = store.state.lock().segments[0].clone();
    let count_records = |file: &dyn File| {
        let mut records = 0;
        let gaps = segment::scan(file, 0..u64::MAX, &AtomicU64::default(), || false, |_, _| records += 1);
        (records, gaps.len())
    };
    let size = file.size().unwrap();
    for sector in (0..size).step_by(parity::SECTOR as usize) {
        let mut sound = vec![0; parity::SECTOR.min(size - sector) as usize];
        file.read_at(sector, &mut sound).unwrap();
        file.write_at(sector, &Vec::from_iter(sound.iter().map(|_| rng.u8(..)))).unwrap();
        assert_eq!(count_records(&*file), (14, 0), "the sector at {sector} is overwritten");
        file.write_at(sector, &sound).unwrap();
        let refuse = |read: Range<u64>| match read.start < sector + parity::SECTOR && sector < read.end {
            true => Err(io::Error::from_raw_os_error(libc::EIO)),
            false => Ok(()),
        };
        assert_eq!(count_records(&Flaky(file.clone(), refuse)), (14, 0), "the sector at {sector} is refused");
    }
}

#[test]
fn a_replica_that_is_mended_is_written_afresh_and_one_that_cannot_be_is_dropped() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(&folder, 1);
    let digest = put(&store, 1, &"ACGGT".repeat(10_000));
    let damage = |places: &[u64]| {
        let Replica { file, offset, .. } = &store.replicas(ID.source)[0];
        places.iter().for_each(|place| file.write_at(offset + place, b"rot").unwrap());
    };
    for place in [0, 5000, 10_000] {
        damage(&[place]);
        assert_eq!(store.get(ID).unwrap().digest(), digest);
    }
    damage(&[1000, 10_000]);
    assert!(store.get(ID).is_err() && store.replicas(ID.source).is_empty());
}

fn stream_named(name: &str) -> Declared {
    Declared {
        name: name.to_owned(),
        kind: SourceKind::Stream,
        batch_size: 1000,
        pairing: Pairing::SINGLE,
        identities: Vec::new(),
        ignores_mates: false,
    }
}
