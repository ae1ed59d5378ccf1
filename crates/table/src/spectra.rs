//! Finds the sampled k-mers of the reads, and counts them at every k at once. [`Sampling`] defines the sample.
//!
//! Each occurrence of a sampled centre gives one [`Window`]: the centre, and the bases of its read on both sides of it,
//! as far as a k-mer can reach. Every k-mer with that centre is the middle of such a window.
//!
//! Windows are sorted as if their bases were listed from the middle outwards. Then, for any k, the windows that share a
//! k-mer lie next to each other. So one sort serves every k.

use std::cmp::Ordering;

use thresh_dna::{GREATEST_K, Kmer, Spectrum, Stretches, reverse_complement_word};
use thresh_rules::{CENTRE_LENGTH, MOST_CENTRE_OCCURRENCES, Sampling};

use crate::record::{bases_at, word_at};
use thresh_dna::Instructions;

/// The *radius* of a k-mer is the number of its bases on each side of the middle one.
const LEAST_RADIUS: usize = CENTRE_LENGTH / 2;
const GREATEST_RADIUS: usize = GREATEST_K / 2;
const _: () = assert!(2 * GREATEST_RADIUS < u128::BITS as usize, "the bases on one side fit in a u128");
const CENTRE_MASK: u32 = (1 << (2 * CENTRE_LENGTH)) - 1;
/// The scan looks at so many words of sixteen bases at a time.
const LANES: usize = 16;

/// One occurrence of a sampled centre with the bases around it, on the strand on which the centre is canonical.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Window {
    centre: u32,
    /// The radius of the longest k-mer with this centre that the read holds.
    radius: u8,
    /// The bases after the middle one, on this strand and on the other. Both are zero beyond the radius.
    arms: [u128; 2],
}

impl Window {
    /// The size of an encoded window.
    pub const BYTES: usize = 37;

    /// Visits the window of every occurrence of a sampled centre. The spans must be in ascending order.
    pub fn find_all<E>(
        stretches: Stretches,
        sampling: Sampling,
        mut visit: impl FnMut(Window) -> Result<(), E>,
    ) -> Result<(), E> {
        let (mut spans, end) = (stretches.spans, stretches.spans.last().map_or(0, |span| span.end as usize));
        for word in words_with_a_sampled_centre(stretches.packed, end, sampling) {
            let mut sampled = sampled_centres(word_at(stretches.packed, 4 * word), sampling);
            while sampled != 0 {
                let start = 16 * word + sampled.trailing_zeros() as usize;
                let centre = bases_at::<1>(stretches.packed, start, CENTRE_LENGTH);
                sampled &= sampled - 1;
                spans = &spans[spans.partition_point(|span| (span.end as usize) < start + CENTRE_LENGTH)..];
                if let Some(span) = spans.first().filter(|span| span.start as usize <= start) {
                    let middle = start + LEAST_RADIUS;
                    let radius = (middle - span.start as usize).min(span.end as usize - 1 - middle);
                    visit(Self::new(stretches.packed, centre, middle, radius.min(GREATEST_RADIUS)))?;
                }
            }
        }
        Ok(())
    }

    fn new(packed: &[u8], centre: Kmer<1>, middle: usize, radius: usize) -> Self {
        let after = bases_at::<2>(packed, middle + 1, radius);
        let before = bases_at::<2>(packed, middle - radius, radius);
        let number = |arm: Kmer<2>| u128::from(arm.0[0]) | u128::from(arm.0[1]) << 64;
        let reversed = number(Kmer([before.0[1], before.0[0]].map(reverse_complement_word))) >> (128 - 2 * radius);
        let canonical = centre.canonical(CENTRE_LENGTH);
        let arms = if canonical == centre { [number(after), reversed] } else { [reversed, number(after)] };
        Self { centre: canonical.0[0] as u32, radius: radius as u8, arms }
    }

    /// The canonical centre. All windows that have the same one must be counted together.
    pub fn centre(&self) -> u32 {
        self.centre
    }

    /// The fifteen bases on each side of the middle one, if the read holds them all. With the centre, they identify a 31-mer.
    pub fn arms_of_31mer(&self) -> Option<[u32; 2]> {
        (self.radius >= 15).then(|| self.arms.map(|arm| arm as u32 & ((1 << 30) - 1)))
    }

    /// Whether it reaches an end of its read. Two such windows are seldom equal, unless they are of the same read.
    pub fn reaches_an_end(&self) -> bool {
        usize::from(self.radius) < GREATEST_RADIUS
    }

    /// Appends the form in which it is sent, which has only the bases within its radius.
    pub fn pack(&self, out: &mut Vec<u8>) {
        out.extend(self.centre.to_le_bytes());
        out.push(self.radius);
        self.arms.iter().for_each(|arm| out.extend(&arm.to_le_bytes()[..usize::from(self.radius).div_ceil(4)]));
    }

    /// Gives all the windows that have been [packed](Window::pack) into some bytes.
    pub fn unpack_all(mut bytes: &[u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let (&[centre @ .., radius], rest) = bytes.split_first_chunk::<5>()?;
            let (length, mut arms) = (usize::from(radius).div_ceil(4), [[0; 16]; 2]);
            bytes = rest;
            for arm in &mut arms {
                arm[..length].copy_from_slice(bytes.split_off(..length)?);
            }
            Some(Self { centre: u32::from_le_bytes(centre), radius, arms: arms.map(u128::from_le_bytes) })
        })
    }

    /// The form in which it is kept.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [self.radius; Self::BYTES];
        bytes[..32].copy_from_slice(self.arms.map(u128::to_le_bytes).as_flattened());
        bytes[32..36].copy_from_slice(&self.centre.to_le_bytes());
        bytes
    }

    /// Undoes [`Window::to_bytes`].
    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        let arms = [0, 1].map(|arm| u128::from_le_bytes(bytes.as_chunks().0[arm]));
        Self { arms, centre: u32::from_le_bytes(bytes.as_chunks().0[8]), radius: bytes[36] }
    }

    /// The arm in which two windows first differ, going outwards, and the number of equal bases before that.
    fn first_difference(&self, other: &Self) -> (usize, usize) {
        let equal = [0, 1].map(|arm| (self.arms[arm] ^ other.arms[arm]).trailing_zeros() as usize / 2);
        let arm = usize::from(equal[1] < equal[0]);
        (arm, equal[arm].min(GREATEST_RADIUS))
    }

    fn compare_outwards(&self, other: &Self) -> Ordering {
        let (arm, at) = self.first_difference(other);
        let key = |window: &Self| (window.centre, window.arms[arm] >> (2 * at) & 3);
        key(self).cmp(&key(other))
    }
}

/// A bit for each of the first sixteen of 32 bases at which a sampled centre starts.
fn sampled_centres(bases: u64, sampling: Sampling) -> u32 {
    let reverse = reverse_complement_word(bases);
    (0..16).fold(0, |bits, at| {
        let strands = [bases >> (2 * at), reverse >> (64 - 2 * (CENTRE_LENGTH + at))].map(|it| it as u32 & CENTRE_MASK);
        bits | u32::from(Sampling::hash(strands[0].min(strands[1])) <= sampling.greatest_hash) << at
    })
}

/// Lists the words of sixteen bases in which some sampled centre starts. It ignores where reads begin and end, which
/// lets the compiler vectorise it.
fn words_with_a_sampled_centre(packed: &[u8], bases: usize, sampling: Sampling) -> Vec<usize> {
    let mut found = Vec::new();
    Instructions::best().run(
        #[inline(always)]
        || {
            for first in (0..bases.div_ceil(16)).step_by(LANES) {
                let words: &[[u8; 4]; LANES + 1] =
                    packed[4 * first..].as_chunks().0.first_chunk().expect("it is padded");
                // A plain loop is sure to be inlined, and so is compiled with the vector instructions.
                let ([mut forward, mut reverse], [mut next, mut next_reverse]) = ([[0; LANES]; 2], [[0; LANES]; 2]);
                for lane in 0..LANES {
                    (forward[lane], next[lane]) =
                        (u32::from_le_bytes(words[lane]), u32::from_le_bytes(words[lane + 1]));
                    reverse[lane] = reverse_complement_half_word(forward[lane]);
                    next_reverse[lane] = reverse_complement_half_word(next[lane]);
                }
                let mut least = [u32::MAX; LANES];
                for at in 0..16 {
                    for (lane, least) in least.iter_mut().enumerate() {
                        let centre = (forward[lane] >> (2 * at) | next[lane] << 1 << (31 - 2 * at)) & CENTRE_MASK;
                        let other = (reverse[lane] << (2 * at) | next_reverse[lane] >> 1 >> (31 - 2 * at)) >> 2;
                        *least = Sampling::hash(centre.min(other)).min(*least);
                    }
                }
                if least.iter().fold(u32::MAX, |a, &b| a.min(b)) <= sampling.greatest_hash {
                    found.extend((0..LANES).filter(|&lane| least[lane] <= sampling.greatest_hash).map(|it| first + it));
                }
            }
        },
    );
    found
}

#[inline(always)]
fn reverse_complement_half_word(bases: u32) -> u32 {
    let bytes = !bases.swap_bytes();
    let nibbles = bytes >> 4 & 0x0f0f_0f0f | (bytes & 0x0f0f_0f0f) << 4;
    nibbles >> 2 & 0x3333_3333 | (nibbles & 0x3333_3333) << 2
}

/// The spectrum of some sampled k-mers at every k.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Spectra(Vec<Spectrum>);

impl Default for Spectra {
    fn default() -> Self {
        Self(vec![Spectrum::default(); GREATEST_RADIUS + 1 - LEAST_RADIUS])
    }
}

impl Spectra {
    /// Counts the k-mers of some windows. For each of their centres, they must include either every occurrence, or more
    /// than the sampling allows. The windows are left sorted, so that those with the same k-mer lie together.
    pub fn of(windows: &mut [Window]) -> Self {
        windows.sort_unstable_by(Window::compare_outwards);
        // For each window, its radius and the radius up to which it equals the window before it.
        let mut radii = Vec::with_capacity(windows.len());
        for group in windows.chunk_by(|a, b| a.centre == b.centre).filter(|it| it.len() <= MOST_CENTRE_OCCURRENCES) {
            radii.push((group[0].radius, 0));
            radii.extend(group.windows(2).map(|pair| (pair[1].radius, pair[0].first_difference(&pair[1]).1 as u8)));
        }
        let spectrum_at = |radius: u8| {
            let (mut spectrum, mut of_low_counts) = (Spectrum::default(), [0; 256]);
            for same in radii.chunk_by(|_, next| next.1 >= radius) {
                let count = same.iter().filter(|window| window.0 >= radius).count();
                match of_low_counts.get_mut(count) {
                    Some(kmers) => *kmers += 1,
                    None => spectrum.add(count as u64, 1),
                }
            }
            (0..).zip(of_low_counts).for_each(|(count, kmers)| spectrum.add(count, kmers));
            spectrum
        };
        Self((LEAST_RADIUS as u8..=GREATEST_RADIUS as u8).map(spectrum_at).collect())
    }

    /// Adds the spectra of the k-mers with other centres.
    pub fn merge(mut self, other: Self) -> Self {
        self.0.iter_mut().zip(&other.0).for_each(|(own, other)| own.merge(other));
        self
    }

    /// The spectrum at one of [`thresh_dna::all_ks`].
    pub fn at(&self, k: usize) -> &Spectrum {
        &self.0[k / 2 - LEAST_RADIUS]
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    /// Counts the k-mers one by one, and keeps those whose centre is sampled and not too frequent.
    fn naive_spectrum(reads: &[Vec<u8>], sampling: Sampling, k: usize) -> Spectrum {
        let centre_of = |kmer: &[u8]| {
            let centre = &kmer[(kmer.len() - CENTRE_LENGTH) / 2..][..CENTRE_LENGTH];
            Kmer::<1>::from_letters(centre).unwrap().canonical(CENTRE_LENGTH)
        };
        let (mut centres, mut counts) = (HashMap::<_, usize>::new(), HashMap::<_, u64>::new());
        reads
            .iter()
            .flat_map(|read| read.windows(CENTRE_LENGTH))
            .for_each(|it| *centres.entry(centre_of(it)).or_default() += 1);
        for kmer in reads.iter().flat_map(|read| read.windows(k)) {
            if sampling.includes(centre_of(kmer)) && centres[&centre_of(kmer)] <= MOST_CENTRE_OCCURRENCES {
                let canonical =
                    thresh_dna::with_width!(k, W => Kmer::<W>::from_letters(kmer).unwrap().canonical(k).letters(k));
                *counts.entry(canonical).or_default() += 1;
            }
        }
        let mut spectrum = Spectrum::default();
        counts.into_values().for_each(|count| spectrum.add(count, 1));
        spectrum
    }

    #[test]
    fn the_spectra_are_those_of_counting_each_sampled_kmer() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut genome: Vec<u8> = (0..1500).map(|_| thresh_dna::LETTERS[rng.usize(..4)]).collect();
        genome[300..380].fill(b'A');
        genome.extend_from_within(700..800);
        let mut reads = vec![vec![b'C'; MOST_CENTRE_OCCURRENCES + CENTRE_LENGTH]];
        for _ in 0..300 {
            let mut read = genome[rng.usize(..genome.len() - 200)..][..rng.usize(1..200)].to_vec();
            let error = rng.usize(..read.len());
            read[error] = b'A';
            if rng.bool() {
                read = read
                    .iter()
                    .rev()
                    .map(|&it| thresh_dna::LETTERS[3 - thresh_dna::base_of(it).unwrap() as usize])
                    .collect();
            }
            reads.push(read);
        }
        let (letters, mut end) = (reads.concat(), 0);
        let spans: Vec<_> =
            reads.iter().map(|read| (end, end += read.len() as u32, end)).map(|it| it.0..it.2).collect();
        let mut packed = vec![0; letters.len().div_ceil(4) + Stretches::PADDING];
        (0..letters.len()).for_each(|at| packed[at / 4] |= thresh_dna::base_of(letters[at]).unwrap() << (at % 4 * 2));

        for sampling in [u32::MAX, u32::MAX / 50].map(|greatest_hash| Sampling { greatest_hash }) {
            let mut sent = Vec::new();
            let keep = |window: Window| {
                Window::from_bytes(&window.to_bytes()).pack(&mut sent);
                Ok::<_, ()>(())
            };
            Window::find_all(Stretches { packed: &packed, spans: &spans }, sampling, keep).unwrap();
            let spectra = Spectra::of(&mut Vec::from_iter(Window::unpack_all(&sent)));
            for k in [15, 17, 31, 33, 63, 65, 67, 95, 125, 127] {
                assert!(spectra.at(k).at_least(2) > 0);
                assert_eq!(*spectra.at(k), naive_spectrum(&reads, sampling, k), "at k={k}");
            }
        }
    }
}
