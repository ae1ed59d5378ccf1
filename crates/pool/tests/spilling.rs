//! The containers give back what they were given, and the pool keeps its limit, however little memory there is.

use thresh_pool::{Buckets, Narrow, Pool, Priority, SpillCell};

const KIB: usize = 1 << 10;

/// A record of `len` bytes, at least 4, that spells its own length.
fn record(len: u32) -> Vec<u8> {
    len.to_le_bytes().into_iter().cycle().take(len as usize).collect()
}

fn lengths(mut records: &[u8], found: &mut Vec<u32>) {
    while let Some(head) = records.first_chunk() {
        let len = u32::from_le_bytes(*head);
        assert_eq!(records.split_off(..len as usize).expect("records are whole"), record(len));
        found.push(len);
    }
}

#[test]
fn buckets_keep_every_record_while_threads_append_and_evict() {
    for (limit, is_bulk) in [0, 600 << 10, u64::MAX].into_iter().flat_map(|limit| [(limit, false), (limit, true)]) {
        let dir = tempfile::tempdir().unwrap();
        let (pool, padding) = (Pool::new(limit, dir.path()), if is_bulk { 80 } else { 0 });
        let buckets = if is_bulk { Buckets::for_bulk(8, 1 << 20, padding, &pool) } else { Buckets::new(8, &pool) };
        let appends = |thread| {
            let mut rng = fastrand::Rng::with_seed(thread);
            (0..2000).map(move |at| (rng.usize(..8), rng.u32(4..if at % 100 == 0 { 50_000 } else { 500 })))
        };
        std::thread::scope(|scope| {
            for thread in 0..4 {
                let (buckets, pool) = (&buckets, &pool);
                scope.spawn(move || {
                    for (bucket, len) in appends(thread) {
                        buckets.append(bucket, &record(len)).unwrap();
                        let _working = (len % 64 == 0).then(|| pool.reserve(200 * KIB).unwrap());
                    }
                });
            }
        });
        assert!(pool.reserved_bytes() <= limit.max(32 << 10), "{} of {limit}", pool.reserved_bytes());
        assert_eq!(pool.spilled_bytes() > 0, limit < u64::MAX);
        for bucket in 0..8 {
            let mut expected: Vec<_> = (0..4).flat_map(appends).filter(|it| it.0 == bucket).map(|it| it.1).collect();
            assert_eq!(buckets.bytes(bucket), expected.iter().sum::<u32>() as usize);
            let (mut scanned, mut found) = (Vec::new(), Vec::new());
            buckets.scan(bucket, |padded| lengths(&padded[..padded.len() - padding], &mut scanned)).unwrap();
            if bucket % 2 == 0 {
                buckets.take(bucket).unwrap().slices().for_each(|records| lengths(records, &mut found));
            } else {
                let visit = |padded: &[u8]| {
                    lengths(&padded[..padded.len() - padding], &mut found);
                    std::io::Result::Ok(())
                };
                buckets.drain(bucket, visit).unwrap();
            }
            found.sort_unstable();
            scanned.sort_unstable();
            assert_eq!(scanned, found);
            expected.sort_unstable();
            assert_eq!((found, buckets.bytes(bucket)), (expected, 0));
        }
        assert_eq!(pool.reserved_bytes(), 0);
    }
}

#[test]
fn more_buckets_than_the_pool_has_write_buffers_for_keep_their_records_and_the_limit() {
    for (count, limit) in [(3000, 1 << 20), (40_000, 2 << 20)] {
        let dir = tempfile::tempdir().unwrap();
        let pool = Pool::new(limit, dir.path());
        let (buckets, mut expected) = (&Buckets::new(count, &pool), vec![Vec::new(); count]);
        let appends = |thread| {
            let mut rng = fastrand::Rng::with_seed(thread as u64);
            (0..50_000).map(move |at| (rng.usize(..count), rng.u32(4..if at % 1000 == 0 { 50_000 } else { 300 })))
        };
        let on_threads = |work: &(dyn Fn(usize) + Sync)| {
            std::thread::scope(|scope| (0..4).for_each(|thread| drop(scope.spawn(move || work(thread)))));
            assert!(pool.reserved_bytes() <= limit, "{} of {limit}", pool.reserved_bytes());
        };
        on_threads(&|thread| appends(thread).for_each(|(bucket, len)| buckets.append(bucket, &record(len)).unwrap()));
        (0..4).flat_map(appends).for_each(|(bucket, len)| expected[bucket].push(len));
        for bucket in (0..count).step_by(7) {
            buckets.clear(bucket);
            expected[bucket].clear();
        }
        expected.iter_mut().for_each(|it| it.sort_unstable());
        let take = |bucket| {
            let (bytes, mut found) = (buckets.bytes(bucket), Vec::new());
            buckets.take(bucket).unwrap().slices().for_each(|records| lengths(records, &mut found));
            assert_eq!(found.iter().sum::<u32>() as usize, bytes);
            found.sort_unstable();
            found
        };
        on_threads(&|thread| {
            for bucket in (thread..count).step_by(4) {
                assert_eq!(take(bucket), expected[bucket]);
                buckets.append(bucket, &record(500)).unwrap();
            }
        });
        assert!((0..count).all(|bucket| take(bucket) == [500]));
    }
}

#[test]
fn a_request_evicts_only_what_has_a_lower_priority() {
    let dir = tempfile::tempdir().unwrap();
    let pool = Pool::new(100 << 10, dir.path());
    let cell = |byte, priority| SpillCell::with_priority(vec![byte; 60 * KIB], priority, &pool).unwrap();
    let spilled = || pool.spilled_bytes() as usize / (60 * KIB);
    let mut cells = vec![cell(0_u8, Priority::Low), cell(1, Priority::High)];
    assert_eq!(spilled(), 1, "the first has made way");
    cells.extend([cell(2, Priority::High), cell(3, Priority::Low)]);
    assert_eq!(spilled(), 3, "these went straight to disk");
    assert!(pool.try_reserve(76 * KIB, Priority::Working).is_none() && spilled() == 3);
    assert!(pool.try_reserve(75 * KIB, Priority::Working).is_some() && spilled() == 4);
    for (byte, cell) in (0..).zip(&cells) {
        assert_eq!(*cell.read().unwrap(), vec![byte; 60 * KIB]);
    }
    drop(cells);
    assert_eq!(pool.reserved_bytes(), 0);
}

#[test]
fn an_updated_cell_comes_back_to_memory_and_can_be_evicted_again() {
    let dir = tempfile::tempdir().unwrap();
    let pool = Pool::new(100 << 10, dir.path());
    let mut cell = SpillCell::new(vec![7_u64; KIB], &pool).unwrap();
    for round in 0..3 {
        drop(pool.reserve(100 * KIB).unwrap());
        assert_eq!(pool.reserved_bytes(), 0);
        cell.update(|numbers| numbers[round] = 0).unwrap();
        assert!(pool.reserved_bytes() > 0);
    }
    assert_eq!(cell.into_inner().unwrap()[..4], [0, 0, 0, 7]);
}

#[test]
fn an_eviction_that_fails_loses_nothing() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let pool = Pool::new(100 << 10, file.path().join("not a folder"));
    let (cell, buckets) = (SpillCell::new(vec![1_u8; KIB], &pool).unwrap(), Buckets::new(1, &pool));
    buckets.append(0, b"ACGT").unwrap();
    assert!(pool.reserve(100 * KIB).is_err());
    assert_eq!(*cell.read().unwrap(), [1; KIB]);
    assert_eq!(Vec::from_iter(buckets.take(0).unwrap().slices()), [b"ACGT"]);
}

#[test]
fn a_value_that_was_read_back_stays_until_an_equal_wants_its_room_and_is_not_written_again() {
    let dir = tempfile::tempdir().unwrap();
    let pool = Pool::new(100 << 10, dir.path());
    let mut first = SpillCell::new(vec![1_u8; 60 * KIB], &pool).unwrap();
    drop(pool.reserve(100 * KIB).unwrap());
    let lent = first.read().unwrap();
    drop(pool.reserve(100 * KIB).unwrap());
    drop(lent);
    assert!(pool.reserved_bytes() > 0, "a value that is lent is not evicted");
    let second = SpillCell::new(vec![2_u8; 60 * KIB], &pool).unwrap();
    assert_eq!(pool.spilled_bytes(), 60 << 10);

    drop(second);
    drop(first.read().unwrap());
    first.update(|bytes| bytes[0] = 0).unwrap();
    let _third = SpillCell::new(vec![3_u8; 60 * KIB], &pool).unwrap();
    assert!(pool.spilled_bytes() == 120 << 10 && pool.reserved_bytes() > 0, "once changed, it holds its place");
    drop(pool.reserve(100 * KIB).unwrap());
    assert_eq!(first.read().unwrap()[..2], [0, 1]);
}

#[test]
fn a_value_is_packed_before_it_goes_to_disk_and_a_small_change_does_not_write_it_again() {
    let (dir, mut expected) = (tempfile::tempdir().unwrap(), Vec::from_iter((0..50_000_u64).map(|it| it % 251)));
    let pool = Pool::new(200 << 10, dir.path());
    let mut cell = SpillCell::new(Narrow(expected.clone()), &pool).unwrap();
    assert!(pool.spilled_bytes() == 0 && pool.reserved_bytes() < 80 << 10);
    drop(pool.reserve(200 * KIB).unwrap());
    let (packed, _full) = (pool.spilled_bytes(), pool.reserve(200 * KIB).unwrap());
    for (step, most_written) in [(5000, packed + 1000), (999, packed + 2000), (1, 3 * packed), (777, 3 * packed)] {
        let change = |numbers: &mut Vec<u64>| numbers.iter_mut().step_by(step).for_each(|it| *it += 1);
        change(&mut expected);
        cell.update(|numbers| change(numbers)).unwrap();
        assert!(**cell.read().unwrap() == expected && pool.spilled_bytes() < most_written);
    }
    assert!(cell.into_inner().unwrap().0 == expected);
}
