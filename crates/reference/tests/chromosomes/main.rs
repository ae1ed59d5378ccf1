//! Holds the rules of Hi-C to the truth. The cluster and the reference share them, so equal bytes say nothing about them.
//!
//! Contacts are drawn as positions, and go straight to the rules. `cargo test -p thresh-reference --test chromosomes -- --ignored --nocapture`
//! runs all samples, and prints their scores. No seed here has chosen a constant.

mod assembly;
mod library;
mod score;

use rayon::prelude::*;
use thresh_dna::mix;
use thresh_reference::chromosomes::order_by_contacts;
use thresh_rules::chromosomes::outline::Outline;
use thresh_rules::chromosomes::regions::Bounds;

use crate::assembly::{Assembly, Contigs, Flaws};
use crate::library::{Library, Nucleus, Place};
use crate::score::Score;

/// About what 1x of Hi-C gives.
const CONTACTS_PER_MB: usize = 1400;
const SOUND: Flaws = Flaws { misjoins: 0, plastid: false, lacks_telomeres: false };
const NO_TELOMERES: Flaws = Flaws { lacks_telomeres: true, ..SOUND };
const MISJOINS: Flaws = Flaws { misjoins: 6, ..SOUND };
const PLASTID: Flaws = Flaws { plastid: true, ..SOUND };
const BOTH: Flaws = Flaws { plastid: true, ..MISJOINS };

#[derive(Clone, Copy, Debug)]
struct Case {
    chromosomes: usize,
    megabases: usize,
    nucleus: Nucleus,
    contigs: Contigs,
    flaws: Flaws,
    depth: usize,
    seed: u64,
}

impl Case {
    fn new((chromosomes, megabases): (usize, usize), contigs: Contigs, flaws: Flaws, depth: usize) -> Self {
        Self {
            chromosomes,
            megabases,
            nucleus: Nucleus::FOLDED,
            contigs,
            flaws,
            depth,
            seed: 9000 + chromosomes as u64,
        }
    }

    fn score(self) -> Score {
        let mut rng = fastrand::Rng::with_seed(self.seed);
        let sizes = Vec::from_iter((0..self.chromosomes).map(|_| rng.u64(100..170)));
        let lens = sizes.iter().map(|size| size * self.megabases as u64 * 1_000_000 / sizes.iter().sum::<u64>());
        let mut assembly = Assembly::new(&Vec::from_iter(lens), self.contigs, self.flaws, rng.u64(..));
        let library = Library { lens: &assembly.lens.clone(), nucleus: self.nucleus, seed: rng.u64(..) };
        let contacts = assembly.place(library.contacts(self.depth * self.megabases * CONTACTS_PER_MB));
        let score = Score::of(&assembly, &order_by_contacts(&assembly.contigs, &contacts, Bounds::USUAL).0);
        println!("{self:?}: {score:.2?}");
        score
    }

    /// Demands no chimera, and so many percent in order.
    fn holds(self, least_ordered: f64) {
        let score = self.score();
        assert!(score.chimeras == 0 && score.wrong < 0.3 && score.ordered >= least_ordered, "{self:?}: {score:.2?}");
    }
}

#[test]
fn a_few_whole_chromosomes_stay_apart_even_without_telomeres() {
    for genome in [(2, 24), (3, 36), (4, 80)] {
        Case::new(genome, Contigs::Whole, NO_TELOMERES, 10).holds(99.9);
    }
}

#[test]
fn two_chromosomes_in_pieces_are_not_joined_at_their_telomeres() {
    (9100..9104).for_each(|seed| Case { seed, ..Case::new((2, 40), Contigs::Long, SOUND, 10) }.holds(55.0));
}

#[test]
fn misjoins_at_repeats_are_cut_in_a_deep_library_too() {
    [10, 40].into_iter().for_each(|depth| Case::new((6, 36), Contigs::Whole, MISJOINS, depth).holds(95.0));
}

#[test]
fn a_plastid_neither_hides_misjoins_nor_cuts_the_chromosomes_that_have_parts_of_it() {
    Case::new((8, 80), Contigs::Whole, PLASTID, 10).holds(99.999);
    Case::new((8, 80), Contigs::Long, BOTH, 10).holds(95.0);
}

#[test]
fn fused_telomeres_are_cut() {
    let lens = [1_500_000, 230_000, 1_100_000, 320_000, 1_000_000, 440_000, 900_000, 270_000];
    let (mut assembly, mut rng) = (Assembly::new(&lens, Contigs::Whole, NO_TELOMERES, 1), fastrand::Rng::with_seed(2));
    assembly.contigs = Vec::from_iter(
        assembly.contigs.chunks(2).map(|two| Outline { bases: two[0].bases.start..two[1].bases.end, ..two[0].clone() }),
    );
    let mut near_telomere = || {
        let (chromosome, depth) = (rng.usize(..lens.len()), (-30_000.0 * (1.0 - 0.999 * rng.f64()).ln()) as u64);
        (chromosome, if rng.bool() { depth } else { lens[chromosome] - 1 - depth })
    };
    let library = Library { lens: &lens, nucleus: Nucleus::TERRITORIES, seed: 3 };
    let contacts =
        assembly.place(library.contacts(270_000).chain((0..15_000).map(|_| [near_telomere(), near_telomere()])));
    let score = Score::of(&assembly, &order_by_contacts(&assembly.contigs, &contacts, Bounds::USUAL).0);
    assert!(score.chimeras == 0 && score.ordered > 99.0, "{score:.2?}");
}

#[test]
fn sound_chromosomes_that_are_mostly_repeats_stay_whole() {
    let lens = [4_000_000; 6];
    for (seed, contacts) in [(1, 500_000), (2, 500_000), (3, 1_200_000)] {
        let mut assembly = Assembly::new(&lens, Contigs::Whole, NO_TELOMERES, seed);
        let library = Library { lens: &lens, nucleus: Nucleus::FOLDED, seed };
        let is_unique =
            |(chromosome, at): Place| mix(seed << 50 | (chromosome as u64) << 40 | (at / 8000)).is_multiple_of(5);
        let contacts = assembly.place(library.contacts(contacts).filter(|it| it.iter().copied().all(is_unique)));
        let score = Score::of(&assembly, &order_by_contacts(&assembly.contigs, &contacts, Bounds::USUAL).0);
        assert!(score.ordered > 99.9, "{seed}: {score:.2?}");
    }
}

#[test]
fn a_chromosome_is_joined_across_an_array_of_telomeric_units() {
    let lens = [6_000_000; 6];
    let mut assembly = Assembly::new(&lens, Contigs::Whole, SOUND, 1);
    let halves = assembly.contigs.iter().flat_map(|it| {
        let middle = it.bases.start + 2_500_000;
        [(it.bases.start..middle, [true, true]), (middle..it.bases.end, [false, true])]
    });
    let halves = Vec::from_iter(halves.map(|(bases, telomeres)| Outline { bases, telomeres, gaps: Vec::new() }));
    let mut contacts = assembly.place(Library { lens: &lens, nucleus: Nucleus::FOLDED, seed: 2 }.contacts(500_000));
    contacts.retain(|it| it.iter().all(|at| (at % lens[0]).abs_diff(2_500_000) > 25_000));
    let score = Score::of(&assembly, &order_by_contacts(&halves, &contacts, Bounds::USUAL).0);
    assert!(score.ordered > 99.9, "{score:.2?}");
}

#[test]
fn misjoins_in_short_contigs_are_cut() {
    let lens = [4_000_000; 7];
    let mut assembly = Assembly::new(&lens, Contigs::Short, SOUND, 1);
    let (mut contigs, mut misjoins) = (assembly.contigs.clone(), 0);
    contigs.dedup_by(|next, last| {
        let are_long = [&*next, &*last].iter().all(|it| (25_000..50_000).contains(&(it.bases.end - it.bases.start)));
        misjoins += usize::from(are_long);
        are_long.then(|| last.bases.end = next.bases.end).is_some()
    });
    let contacts = assembly.place(Library { lens: &lens, nucleus: Nucleus::FOLDED, seed: 2 }.contacts(500_000));
    let score = Score::of(&assembly, &order_by_contacts(&contigs, &contacts, Bounds::USUAL).0);
    assert!(misjoins > 20 && score.chimeras == 0 && score.wrong < 1.0, "{misjoins}: {score:.2?}");
}

#[test]
fn a_thin_library_and_short_contigs_keep_their_floors() {
    Case::new((21, 84), Contigs::Long, SOUND, 3).holds(97.0);
    Case::new((6, 36), Contigs::Short, SOUND, 10).holds(80.0);
}

#[test]
#[should_panic(expected = "chimeras: 2")]
fn a_misjoin_at_a_repeat_of_a_fortieth_of_the_genome_is_expected_to_stay() {
    let lens = [6_000_000; 4];
    let mut assembly = Assembly::new(&lens, Contigs::Whole, NO_TELOMERES, 1);
    let fused = |two: &[Outline]| Outline { bases: two[0].bases.start..two[1].bases.end, ..two[0].clone() };
    let contigs = Vec::from_iter(assembly.contigs.chunks(2).map(fused));
    let mut contacts = assembly.place(Library { lens: &lens, nucleus: Nucleus::FOLDED, seed: 2 }.contacts(340_000));
    contacts.retain(|it| it.iter().all(|at| (at % (2 * lens[0])).abs_diff(lens[0]) > 300_000));
    let score = Score::of(&assembly, &order_by_contacts(&contigs, &contacts, Bounds::USUAL).0);
    assert!(score.chimeras == 0, "{score:.2?}");
}

#[test]
#[ignore = "it takes an hour of CPU"]
fn all_samples_keep_their_floors() {
    const GENOMES: [(usize, usize); 7] = [(2, 60), (3, 60), (4, 80), (5, 80), (7, 70), (12, 72), (21, 84)];
    const DEPTHS: [usize; 4] = [3, 10, 40, 100];
    let kinds = [
        (Contigs::Whole, NO_TELOMERES),
        (Contigs::Whole, MISJOINS),
        (Contigs::Long, SOUND),
        (Contigs::Long, PLASTID),
        (Contigs::Long, BOTH),
    ];
    let mut cases = Vec::new();
    for ((contigs, flaws), genome) in kinds.into_iter().flat_map(|kind| GENOMES.map(|genome| (kind, genome))) {
        cases.extend(
            [Nucleus::FOLDED, Nucleus::TERRITORIES]
                .map(|nucleus| Case { nucleus, ..Case::new(genome, contigs, flaws, 0) }),
        );
    }
    let scores: Vec<_> = cases.par_iter().map(|&case| DEPTHS.map(|depth| Case { depth, ..case }.score())).collect();
    let mean =
        |depth: usize, of: fn(&Score) -> f64| scores.iter().map(|it| of(&it[depth])).sum::<f64>() / scores.len() as f64;
    let means = [0, 1, 2, 3].map(|depth| [mean(depth, |it| it.ordered), mean(depth, |it| it.wrong)]);
    println!("in order, and wrong, at {DEPTHS:?}x: {means:.2?}");
    let chimeric = Vec::from_iter(cases.iter().zip(&scores).filter(|it| it.1[1..].iter().any(|it| it.chimeras > 0)));
    assert!(chimeric.is_empty(), "{chimeric:#?}");
    assert!(means.iter().all(|&[ordered, _]| ordered > 88.0) && means[1][1] < 0.3, "{means:?}");
    assert!(means.windows(2).all(|two| two[1][1] < two[0][1] + 0.05), "{means:?}");
}

#[test]
#[ignore = "it takes 5 GB"]
fn sixteen_gigabases_give_their_chromosomes() {
    Case::new((21, 16_000), Contigs::Long, BOTH, 2).holds(99.0);
}
