//! What counting and compacting take from the heap, byte for byte, against what the budget allows.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::io;
use std::sync::Arc;

use thresh_dna::Stretches;
use thresh_graph::{Compactor, Fragments};
use thresh_table::{
    Bins, Budget, Counter, Cutter, Keep, Origin, Plan, Remedies, Routes, Sample, Shortage, SpillBuffer,
};

const MIB: usize = 1 << 20;
/// A thread's own memory, with tables of no size: what a compactor keeps, and small change.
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
fn giant(budget: &Arc<Budget>) -> (Plan, Bins) {
    let plan = Sample::new(31, 0, 1).into_plan(Remedies::default());
    let mut packed = vec![0; BASES / 4 + Stretches::PADDING];
    fastrand::Rng::with_seed(1).fill(&mut packed);
    let spans: Vec<_> = (0..BASES as u32).step_by(1000).map(|start| start..start + 1000).collect();
    let destinations: Vec<_> = (0..plan.shards()).map(|shard| (shard == 0).then_some(0)).collect();
    let (bins, routes) = (Bins::new(&plan, &[0], budget), Routes::new(&plan, &destinations, 1));
    let stretches = Stretches { packed: &packed, spans: &spans };
    Cutter::new(&plan).cut(stretches, Origin::Reads, &routes, |_, message| bins.add(message)).unwrap();
    (plan, bins)
}

fn count_and_compact(plan: &Plan, bins: &Bins) -> io::Result<Fragments> {
    let (mut compactor, mut fragments) = (Compactor::<1>::new(31), Fragments::default());
    Counter::<1>::new(plan).count(bins, 0, 1, Keep::Nothing, |solids| {
        assert!(solids.len() > 100_000);
        compactor.compact(solids, &mut fragments)
    })?;
    Ok(fragments)
}

#[test]
fn a_giant_partition_is_compacted_within_a_budget_that_was_full() {
    let (dir, budget_bytes) = (tempfile::tempdir().unwrap(), 8 * MIB);
    let budget = Arc::new(Budget::new(budget_bytes as u64, dir.path()));
    let (plan, bins) = giant(&budget);
    let peak = peak_of(|| {
        let content = |number: u8| vec![number; 100_000];
        let buffers: Vec<_> =
            (0..100).map(|number| SpillBuffer::new(content(number).into(), &budget).unwrap()).collect();
        assert!(budget.spilled_bytes() > 0, "the budget is full");
        count_and_compact(&plan, &bins).unwrap();
        assert!((0..).zip(&buffers).all(|(number, stash)| *stash.bytes().unwrap() == content(number)));
    });
    assert!(peak <= budget_bytes + OWN_BYTES, "{peak} bytes were taken");
}

#[test]
fn one_that_cannot_fit_is_refused_before_it_takes_the_memory_and_is_counted_with_more() {
    let dir = tempfile::tempdir().unwrap();
    let count_with = |bytes: u64| {
        let (plan, bins) = giant(&Arc::new(Budget::new(bytes, dir.path()).with_charges_up_to(bytes)));
        let mut counted = None;
        let peak = peak_of(|| counted = Some(count_and_compact(&plan, &bins)));
        assert!(peak <= bytes as usize + OWN_BYTES, "{peak} bytes were taken, of {bytes}");
        counted.unwrap()
    };
    let shortage: Shortage = count_with(2 * MIB as u64).unwrap_err().downcast().unwrap();
    // This is the least that a node names.
    count_with(shortage.charged_bytes + shortage.bytes).unwrap();
}
