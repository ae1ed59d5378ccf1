//! Finds the runs of junctions with one minimizer by using AVX-512. A vector holds sixteen consecutive positions.

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::layout::{HOME_FACTOR, Layout, MMER_HASH_FACTOR, MMER_HASH_SALT};
use crate::scan::runs::Runs;
use crate::scan::strands::{BLOCK, Strands};

pub const LANES: usize = 16;
/// The windows that start in one vector reach at most this many positions from its first.
const OVERHANG: usize = WINDOW_BOUND + LANES;
/// No window has so many m-mers. It is a power of two, so that a remainder is cheap and spares the checks of bounds.
const WINDOW_BOUND: usize = thresh_dna::GREATEST_K.next_power_of_two();

type Lanes = [u32; LANES];

/// Does the work of `Kernel::find_runs`, for windows of at least [`LANES`] m-mers. `hashes` is room to work in.
#[target_feature(enable = "popcnt,avx512vbmi2")]
pub fn find_runs<const N: usize>(
    hashes: &mut [u32; N],
    runs: &mut Runs,
    layout: Layout,
    strands: &Strands,
    junctions: &[u16],
) {
    let least = &mut hashes.as_chunks_mut().0[..junctions.len()];
    match layout.graded_bits() {
        0 => least_of_sixteen::<false>(layout, strands, least),
        _ => least_of_sixteen::<true>(layout, strands, least),
    }
    // With a large k, no junction starts in half of the vectors. Those are passed over, but for the first after a read's last.
    let (mut groups, mut wanted, mut before) = ([0u8; BLOCK / LANES], 0, 0);
    for (group, &junctions) in junctions.iter().enumerate() {
        groups[wanted % groups.len()] = group as u8;
        (wanted, before) = (wanted + usize::from(junctions | before != 0), junctions >> (LANES - 1));
    }
    let (nowhere, one, last) = (splat(layout.nowhere() << 1), splat(1), (layout.window() - LANES) % WINDOW_BOUND);
    let (mut len, mut previous) = (1, nowhere);
    for group in groups[..wanted].iter().map(|&group| usize::from(group)) {
        let (junctions, positions) = (junctions[group], _mm512_add_epi32(multiples(1), splat((group * LANES) as u32)));
        let hashes: &[u32; OVERHANG] = hashes[group * LANES..].first_chunk().expect("there is an overhang");
        let load =
            |at: usize| -> __m512i { bytemuck::pod_read_unaligned(bytemuck::cast_slice(&hashes[at..at + LANES])) };
        let mut least = _mm512_min_epu32(load(0), load(last));
        let mut at = LANES;
        while at < last {
            (least, at) = (_mm512_min_epu32(least, load(at)), at + LANES);
        }
        let hashed = _mm512_mullo_epi32(_mm512_or_si512(least, one), splat(HOME_FACTOR));
        let doubled_homes = _mm512_srlv_epi32(hashed, splat(31 - layout.home_bits()));
        let marks = _mm512_or_si512(_mm512_andnot_si512(one, doubled_homes), _mm512_and_si512(one, least));
        let marks = _mm512_mask_blend_epi32(junctions, nowhere, marks);
        let changed = _mm512_cmpgt_epi32_mask(_mm512_xor_si512(marks, _mm512_alignr_epi32::<15>(marks, previous)), one);
        let kept: [Lanes; 2] = [positions, marks].map(|all| cast(_mm512_maskz_compress_epi32(changed, all)));
        runs.starts[len..len + LANES].copy_from_slice(&kept[0]);
        runs.marks[len..len + LANES].copy_from_slice(&kept[1]);
        (len, previous) = (len + changed.count_ones() as usize, marks);
    }
    runs.len = len;
}

/// Gives each position the least hash of the sixteen m-mers that start there. It goes through the block backwards, so
/// that the results for the following positions are still in registers.
#[target_feature(enable = "avx512vbmi2")]
fn least_of_sixteen<const IS_GRADED: bool>(layout: Layout, strands: &Strands, least: &mut [Lanes]) {
    // The sixteen bases beyond the block are not each other's reverse complement, but no junction reaches them.
    let places = [Strands::forward(0), strands.reverse((least.len() + 1) * LANES)];
    let [forward, reverse] = places.map(|place| &strands.from(place).as_chunks::<4>().0[..=least.len()]);
    let broadcast = |bytes: &[u8; 4]| splat(u32::from_le_bytes(*bytes));
    let (mut forward_later, mut reverse_earlier) = (broadcast(&forward[least.len()]), broadcast(&reverse[0]));
    let mut later = [splat(0); 4];
    for ((least, forward), reverse) in least.iter_mut().zip(forward).rev().zip(&reverse[1..]) {
        let (forward, reverse) = (broadcast(forward), broadcast(reverse));
        let mmers =
            _mm512_and_si512(_mm512_shrdv_epi32(forward, forward_later, multiples(2)), splat(layout.mmer_mask()));
        let others = _mm512_shldv_epi32(reverse, reverse_earlier, multiples(2));
        let others = _mm512_srlv_epi32(others, splat(32 - 2 * layout.m as u32));
        let salted = _mm512_xor_si512(_mm512_min_epu32(mmers, others), splat(MMER_HASH_SALT));
        let hashes = _mm512_srlv_epi32(_mm512_mullo_epi32(salted, splat(MMER_HASH_FACTOR)), splat(layout.hash_shift()));
        let graded = [mmers, others].map(|strand| _mm512_and_si512(strand, splat(layout.graded_bits())));
        let grades = _mm512_sllv_epi32(_mm512_add_epi32(graded[0], graded[1]), splat(layout.grade_shift()));
        let even = _mm512_or_si512(if IS_GRADED { grades } else { splat(0) }, _mm512_andnot_si512(splat(1), hashes));
        let of_1 = _mm512_mask_or_epi32(even, _mm512_cmplt_epu32_mask(others, mmers), even, splat(1));
        let of_2 = _mm512_min_epu32(of_1, _mm512_alignr_epi32::<1>(later[0], of_1));
        let of_4 = _mm512_min_epu32(of_2, _mm512_alignr_epi32::<2>(later[1], of_2));
        let of_8 = _mm512_min_epu32(of_4, _mm512_alignr_epi32::<4>(later[2], of_4));
        *least = cast(_mm512_min_epu32(of_8, _mm512_alignr_epi32::<8>(later[3], of_8)));
        (later, forward_later, reverse_earlier) = ([of_1, of_2, of_4, of_8], forward, reverse);
    }
}

#[inline(always)]
fn splat(value: u32) -> __m512i {
    cast([value; LANES])
}

#[inline(always)]
fn multiples(step: u32) -> __m512i {
    cast::<Lanes, _>(std::array::from_fn(|lane| step * lane as u32))
}
