//! What counting and compacting take from the heap, byte for byte, against what the pool allows.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::io;
use std::sync::Arc;

use thresh_dna::Stretches;
use thresh_graph::{Compactor, Fragments};
use thresh_pool::{Pool, SpillCell};
use thresh_table::{Bins, Counter, Cutter, Keep, Origin, Plan, Remedies, Routes, Sample, Tally};

const MIB: usize = 1 << 20;
/// What a compactor keeps, and small change.
const OWN_BYTES: usize = MIB;
/// There are 16 partitions, so each has a sixteenth as many solid k-mers, and a few more.
const BASES: usize = 2_000_000;

thread_local! {
    /// What this thread has allocated and not freed, now and at the most.
    static HEAP: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct Metered;

#[global_allocator]
static ALLOCATOR: Metered = Metered;

fn meter(bytes: isize) {
    HEAP.with(|heap| heap.update(|(now, most)| (now + bytes, most.max(now + bytes))));
}

// SAFETY: all is passed on to the system's allocator, and the meter allocates nothing.
unsafe impl GlobalAlloc for Metered {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        meter(layout.size() as isize);
        // SAFETY: the caller's promises are those that this call needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, address: *mut u8, layout: Layout) {
        meter(-(layout.size() as isize));
        // SAFETY: as above.
        unsafe { System.dealloc(address, layout) }
    }
}

/// The most that `work` adds to the heap.
fn peak_of(work: impl FnOnce()) -> usize {
    let before = HEAP.get().0;
    HEAP.set((before, before));
    work();
    (HEAP.get().1 - before) as usize
}

/// The first shard of a random sequence, under a plan for next to no input. Its one partition is a giant.
fn giant(pool: &Arc<Pool>) -> (Plan, Bins) {
    let plan = Sample::new(31, 0, 1).into_plan(Remedies::default());
    let mut packed = vec![0; BASES / 4 + Stretches::PADDING];
    fastrand::Rng::with_seed(1).fill(&mut packed);
    let spans: Vec<_> = (0..BASES as u32).step_by(1000).map(|start| start..start + 1000).collect();
    let destinations: Vec<_> = (0..plan.shards()).map(|shard| (shard == 0).then_some(0)).collect();
    let (bins, routes) = (Bins::new(&plan, &[0], pool), Routes::new(&plan, &destinations, 1));
    let stretches = Stretches { packed: &packed, spans: &spans };
    Cutter::new(&plan).cut(stretches, Origin::Reads, &routes, |_, message| bins.add(message)).unwrap();
    (plan, bins)
}

/// Gives the number of solid k-mers in each partition that was handed over.
fn count_and_compact(plan: &Plan, bins: &Bins, pool: &Arc<Pool>) -> io::Result<Vec<usize>> {
    let (mut compactor, mut fragments, mut sizes) = (Compactor::<1>::new(31), Fragments::new(pool), Vec::new());
    Counter::<1>::new(plan).count(bins, 0, 1, Keep::Nothing, |solids| {
        sizes.push(solids.iter().filter(|solid| solid.owned).count());
        compactor.compact(solids, &mut fragments)
    })?;
    Ok(sizes)
}

#[test]
fn a_giant_partition_is_compacted_within_a_pool_that_was_full() {
    let (dir, pool_bytes) = (tempfile::tempdir().unwrap(), 8 * MIB);
    let pool = Pool::new(pool_bytes as u64, dir.path());
    let (plan, bins) = giant(&pool);
    let peak = peak_of(|| {
        let content = |number: u8| vec![number; 100_000];
        let buffers: Vec<_> = (0..100).map(|number| SpillCell::new(content(number), &pool).unwrap()).collect();
        assert!(pool.spilled_bytes() > 0, "the pool is full");
        assert!(count_and_compact(&plan, &bins, &pool).unwrap().iter().sum::<usize>() > 100_000);
        assert!((0..).zip(&buffers).all(|(number, cell)| *cell.read().unwrap() == content(number)));
    });
    assert!(peak <= pool_bytes + OWN_BYTES, "{peak} bytes were taken");
}

#[test]
fn a_giant_partition_takes_no_more_inserts_in_a_small_pool_than_in_a_large_one() {
    let dir = tempfile::tempdir().unwrap();
    let [small, large] = [Pool::new(MIB as u64 / 2, dir.path()), Pool::unlimited()].map(|pool| {
        let (plan, bins) = giant(&pool);
        Counter::<1>::new(&plan).count(&bins, 0, 1, Keep::Nothing, |_| Ok(())).unwrap().tally
    });
    assert!(small.inserts <= 2 * large.inserts, "{} and {}", small.inserts, large.inserts);
    assert_eq!(Tally { inserts: 0, ..small }, Tally { inserts: 0, ..large });
}

#[test]
fn one_that_cannot_fit_is_compacted_in_parts() {
    let (dir, pool_bytes) = (tempfile::tempdir().unwrap(), MIB / 2);
    let pool = Pool::new(pool_bytes as u64, dir.path());
    let (plan, bins) = giant(&pool);
    let mut parts = Vec::new();
    let peak = peak_of(|| parts = count_and_compact(&plan, &bins, &pool).unwrap());
    assert!(peak <= 2 * MIB + OWN_BYTES, "{peak} bytes were taken");
    let (plan, bins) = giant(&Pool::unlimited());
    assert!(parts.len() > 1 && count_and_compact(&plan, &bins, &pool).unwrap() == [parts.iter().sum::<usize>()]);
}
