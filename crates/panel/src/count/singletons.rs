//! Tells whether the k-mers that an input has once are those of the genome, or errors.
//!
//! They are true in an assembly, and mostly so in a few long reads. The spectrum alone cannot tell: a family of repeats makes a peak
//! as deep reads do, and most k-mers of noisy reads are singletons, as those of an assembly are. But errors are strewn among deep
//! k-mers, whereas unique sequence comes in long stretches between the repeats.
//! journal/thresholds-of-assemblies.md has the figures.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use thresh_assembly::{Context, KmerList};
use thresh_dna::{Kmer, LETTERS, Spectrum, mix, with_width};
use thresh_exchange::{Result, Team};
use thresh_reads::Batch;
use thresh_rules::SpectrumPeak;

/// A k-mer with a greater count is *deep*.
const GREATEST_PLOIDY: u64 = 8;
/// No run of a sequencer has half of its bases in reads of this length.
const SCAFFOLD_BASES: usize = 250_000;
const WINDOW_BASES: usize = 512;
/// A shorter contig often has no repeat at all.
const UNIQUE_BASES: usize = 4500;
const MOST_WINDOWS: usize = 1000;
/// A window without a deep k-mer is *shallow*. In a repetitive assembly, more than one in so many is, though its sequence has deep ones.
const WINDOWS_PER_UNIQUE: usize = 20;
/// So many bits can number the windows and their companions.
const NUMBER_BITS: u32 = (2 * MOST_WINDOWS).ilog2() + 1;

/// The whole team must call this, each node with its own k-mers.
pub(super) fn are_true(context: &Context, spectrum: &Spectrum, lists: &[Arc<KmerList>], k: usize) -> Result<bool> {
    let summary = context.reads.summary;
    if summary.long_stretches().0 == 0 {
        return Ok(false);
    }
    let look = |survey: &mut Survey, _, batch: &Batch| {
        survey.add(batch);
        Ok(())
    };
    let own = context.scan_reads(|_| true, Survey::default, look)?.into_iter().fold(Survey::default(), Survey::plus);
    let Survey { scaffold_bases, long_bases, windows } = context.team.all_reduce(own, Survey::plus)?;
    if 2 * scaffold_bases > summary.bases {
        return Ok(true);
    }
    let deep_peak = SpectrumPeak::of(spectrum).filter(|peak| peak.coverage_tenths > 10 * GREATEST_PLOIDY);
    if 2 * long_bases < summary.bases {
        return Ok(deep_peak.is_none());
    }
    // Accurate reads need no further sign, whatever share of them a contaminant has.
    let rare = |peak: SpectrumPeak| spectrum.rows_in(..peak.valley).map(|(count, kmers)| count * kmers).sum::<u64>();
    if deep_peak.is_some_and(|peak| 4 * rare(peak) < spectrum.occurrences()) {
        return Ok(false);
    }
    let are_deep = with_width!(k, W => find_deep::<W>(context.team, &windows, lists, k))?;
    let shallow = || windows.iter().zip(are_deep.chunks(2)).filter(|(_, are_deep)| !are_deep[0]);
    // A read of a thin contaminant is shallow from end to end.
    let unique = shallow().filter(|((_, letters), are_deep)| are_deep[1] || letters.len() == WINDOW_BASES);
    Ok(2 * shallow().count() > windows.len() || WINDOWS_PER_UNIQUE * unique.count() > windows.len())
}

/// Those with the least hashes, which are the same however the reads are spread. The letters of each are followed by those of a
/// *companion* from elsewhere in its sequence, if that is long enough. An N stands as some base.
type Windows = BTreeSet<(u64, Vec<u8>)>;

#[derive(Default, Serialize, Deserialize)]
struct Survey {
    scaffold_bases: u64,
    /// Those of the sequences that are longer than a window.
    long_bases: u64,
    windows: Windows,
}

impl Survey {
    fn add(&mut self, batch: &Batch) {
        for read in batch.packed_reads() {
            let bases_if_over = |least| if read.len() > least { read.len() as u64 } else { 0 };
            self.scaffold_bases += bases_if_over(SCAFFOLD_BASES);
            self.long_bases += bases_if_over(WINDOW_BASES);
            let starts = read.len().saturating_sub(WINDOW_BASES);
            for start in (0..starts).step_by(WINDOW_BASES) {
                let hash = mix(mix(read.word(start)) ^ (start + read.len()) as u64);
                if self.windows.len() < MOST_WINDOWS || self.windows.last().is_some_and(|last| hash <= last.0) {
                    let companion = (read.len() > UNIQUE_BASES).then(|| (start + starts / 2) % starts);
                    let places = [start].into_iter().chain(companion).flat_map(|it| it..it + WINDOW_BASES);
                    self.offer((hash, places.map(|at| LETTERS[usize::from(read.base(at))]).collect()));
                }
            }
        }
    }

    fn offer(&mut self, window: (u64, Vec<u8>)) {
        self.windows.insert(window);
        if self.windows.len() > MOST_WINDOWS {
            self.windows.pop_last();
        }
    }

    fn plus(mut self, more: Self) -> Self {
        self.scaffold_bases += more.scaffold_bases;
        self.long_bases += more.long_bases;
        more.windows.into_iter().for_each(|window| self.offer(window));
        self
    }
}

/// Says of each window, and then of its companion, whether it has a deep k-mer.
fn find_deep<const W: usize>(team: &Team, windows: &Windows, lists: &[Arc<KmerList>], k: usize) -> Result<Vec<bool>> {
    // Each has the hash of a k-mer above the number of its window.
    let most = 2 * windows.len() * WINDOW_BASES;
    let (_room, mut asked) = (team.pool().reserve(most * size_of::<u64>())?, Vec::with_capacity(most));
    let key = |kmer: Kmer<W>| kmer.digest() << NUMBER_BITS;
    for (pair, (_, letters)) in (0_u64..).zip(windows) {
        for (number, letters) in (2 * pair..).zip(letters.chunks(WINDOW_BASES)) {
            asked
                .extend(letters.windows(k).filter_map(Kmer::<W>::from_letters).map(|it| key(it.canonical(k)) + number));
        }
    }
    asked.sort_unstable();
    let are_deep = Vec::from_iter((0..2 * windows.len()).map(|_| AtomicBool::new(false)));
    let mark = |kmer, count| {
        if count > GREATEST_PLOIDY {
            let key = key(kmer);
            let numbers = asked[asked.partition_point(|&it| it < key)..].iter().map(|it| (it - key) as usize);
            numbers.map_while(|number| are_deep.get(number)).for_each(|is_deep| is_deep.store(true, Relaxed));
        }
        Ok(())
    };
    team.map(lists.to_vec(), |list| list.for_each(mark))?;
    let either = |a: Vec<bool>, b: Vec<bool>| a.into_iter().zip(b).map(|(a, b)| a || b).collect();
    team.all_reduce(are_deep.into_iter().map(AtomicBool::into_inner).collect(), either)
}
