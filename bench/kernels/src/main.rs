//! Times the table's kernels against two crates, in nanoseconds of this thread's CPU time. Each figure is the best of 7.
//!
//! `RUSTFLAGS="-C target-cpu=native" cargo run --release`, since simd-minimizers does not detect the processor itself.

#![allow(dead_code, unused_imports)]

#[path = "../../../crates/table/src/hash_table/mod.rs"]
mod hash_table;
#[path = "../../../crates/table/src/instructions.rs"]
mod instructions;
#[path = "../../../crates/table/src/layout.rs"]
mod layout;
#[path = "../../../crates/table/src/prefetch.rs"]
mod prefetch;
#[path = "../../../crates/table/src/record.rs"]
mod record;
#[path = "../../../crates/table/src/scan/mod.rs"]
mod scan;

use std::hint::black_box;

use simd_minimizers::packed_seq::{PackedSeqVec, SeqVec};
use thresh_dna::Stretches;

fn cpu_nanos() -> f64 {
    let mut now = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a valid `timespec`.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut now) };
    now.tv_sec as f64 * 1e9 + now.tv_nsec as f64
}

fn best(items: usize, mut work: impl FnMut()) -> f64 {
    let mut once = |_| {
        let began = cpu_nanos();
        work();
        (cpu_nanos() - began) / items as f64
    };
    (0..7).map(&mut once).fold(f64::MAX, f64::min)
}

/// Counts keys of `N` words. Half of the distinct keys come once, and the others five times on average.
fn tables<const N: usize>(what: &str, distinct: usize) {
    let mut rng = fastrand::Rng::with_seed(1);
    let all: Vec<[u64; N]> = (0..distinct).map(|_| std::array::from_fn(|_| rng.u64(..))).collect();
    // Enough different orders that the processor cannot learn the branches.
    let shuffled = |_| {
        let mut keys = all.clone();
        keys.extend((0..2 * distinct).map(|_| all[rng.usize(..distinct / 2)]));
        rng.shuffle(&mut keys);
        keys
    };
    let lists: Vec<_> = (0..2_000_000 / distinct).map(shuffled).collect();
    let (items, mut sum) = (lists.iter().map(Vec::len).sum(), 0);
    let mut counts = hash_table::Counts::<[u64; N]>::default();
    let ours = best(items, || {
        for keys in &lists {
            counts.expect(2 * distinct);
            let mut entries = keys.iter().map(|&key| (key, 8));
            while counts.add_from(hash_table::STAGE, &mut entries) > 0 {}
            counts.drain(|key, state| sum ^= key[0] ^ state);
        }
    });
    let mut map = hashbrown::HashMap::<[u64; N], u64>::with_capacity(2 * distinct);
    let theirs = best(items, || {
        for keys in &lists {
            keys.iter().for_each(|&key| *map.entry(key).or_default() += 8);
            map.drain().for_each(|(key, state)| sum ^= key[0] ^ state);
        }
    });
    assert_eq!(black_box(sum), 0, "both have the same counts");
    println!("{what}, {distinct} distinct: ours {ours:.1} ns an insert, hashbrown {theirs:.1}");
}

fn minimizers(k: usize) {
    const BASES: usize = 4_000_000;
    let mut packed = vec![0; BASES / 4 + Stretches::PADDING];
    fastrand::Rng::with_seed(1).fill(&mut packed);
    let (layout, spans) = (layout::Layout::new(k, 16_000_000_000, 8), [0..BASES as u32]);
    print!("k={k}, m={}:", layout.m);
    for set in instructions::Instructions::available().into_iter().skip(1) {
        let (mut block, mut runs) = (scan::Block::new(layout, set), 0);
        let nanos = best(BASES, || {
            runs = 0;
            block.scan(Stretches { packed: &packed, spans: &spans }, |block| runs += block.homes().count());
        });
        print!(" {set:?} {nanos:.2} ns a base, {runs} runs;");
    }
    // Its canonical windows must have an odd length, so they are a base longer than a junction.
    let (sequence, mut positions, mut starts) =
        (PackedSeqVec::from_raw_parts([&packed[..], &[0; 64]].concat(), BASES), Vec::new(), Vec::new());
    let nanos = best(BASES, || {
        positions.clear();
        starts.clear();
        let minimizers = simd_minimizers::canonical_minimizers(layout.m, layout.window() + 1).super_kmers(&mut starts);
        black_box(minimizers.run(sequence.as_slice(), &mut positions).values_u64().fold(0, u64::wrapping_add));
    });
    println!(" simd-minimizers {nanos:.2} ns a base, {} runs", positions.len());
}

fn main() {
    tables::<1>("k-mers of one partition, k=31", 8_000);
    tables::<2>("super-k-mers of one shard, k=31", 250_000);
    tables::<8>("super-k-mers of one shard, k=127", 120_000);
    [31, 63, 111].into_iter().for_each(minimizers);
}
