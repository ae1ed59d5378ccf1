//! The genome is measured rightly in graphs that are made up unitig by unitig, up to the size of wheat.

use fastrand::Rng;
use thresh_dna::Spectrum;
use thresh_rules::measure::{Genome, JunctionEnd, Merged, Piece, Round, Survey};

const K: usize = 101;
const DEPTH: f64 = 12.0;
/// Wrong bases for each right one.
const ERROR_ODDS: f64 = 0.002;

struct Graph {
    rng: Rng,
    unitigs: Vec<(Piece, [JunctionEnd; 2])>,
    /// Of the made-up genome, in k-mers.
    size: u64,
}

impl Graph {
    /// Unitigs of one copy that are linked to nothing, and whose depth falls by the `bias` towards 25% and 65% GC.
    fn of_one_copy(unitigs: usize, most_kmers: u64, bias: f64) -> Self {
        let mut graph = Self { rng: Rng::with_seed(1), unitigs: Vec::new(), size: 0 };
        for _ in 0..unitigs {
            let (kmers, odd) = (graph.rng.u64(K as u64..most_kmers), graph.rng.f64() - graph.rng.f64());
            let (copies, ends) = ((0.85 + 0.3 * graph.rng.f64()) / (1.0 + bias * odd * odd), graph.junctions());
            graph.add(kmers, copies, 0.45 + 0.2 * odd, ends);
            graph.size += kmers;
        }
        graph
    }

    fn junctions<const N: usize>(&mut self) -> [JunctionEnd; N] {
        std::array::from_fn(|_| self.rng.u64(..) << 1)
    }

    /// Adds a unitig that leaves one junction and enters another.
    fn add(&mut self, kmers: u64, copies: f64, gc: f64, [from, to]: [JunctionEnd; 2]) {
        let (total_count, gc_bases) = (kmers as f64 * copies * DEPTH, (kmers + K as u64 - 1) as f64 * gc);
        self.unitigs
            .push((Piece { kmers, total_count: total_count as u64, gc_bases: gc_bases as u64 }, [from, to | 1]));
    }

    /// Surveys the unitigs in so many parts, as nodes would.
    fn measure(&self, parts: usize) -> Genome {
        let mut spectrum = Spectrum::default();
        for (piece, _) in &self.unitigs {
            let (count, more) = (piece.total_count / piece.kmers, piece.total_count % piece.kmers);
            spectrum.add(count, piece.kmers - more);
            spectrum.add(count + 1, more);
            // The errors with one wrong base recur if the unitig is deep enough.
            let all_errors = piece.total_count as f64 * ((1.0 + ERROR_ODDS).powi(K as i32) - 1.0);
            let (mean, variants) = (count as f64 * ERROR_ODDS / 3.0, 3 * K as u64 * piece.kmers);
            let each = if mean >= 2.0 { mean.round() as u64 } else { 0 };
            spectrum.add(each, variants);
            spectrum.add(1, (all_errors as u64).saturating_sub(each * variants));
        }
        let empty = Survey::new(K, self.unitigs.len() as u64, spectrum.occurrences());
        let mut surveys = vec![empty.clone(); parts];
        (0..).zip(&self.unitigs).for_each(|(at, &(piece, ends))| surveys[at % parts].add_unitig(piece, ends));
        let round = Round { spectrum: &spectrum, kmers_per_read: 50.0, copy_depth: DEPTH, merged: Merged::default() };
        Genome::of(surveys.into_iter().rev().fold(empty, Survey::merge), round).unwrap()
    }
}

#[track_caller]
fn assert_near(found: f64, truth: f64, margin: f64) {
    assert!((found / truth - 1.0).abs() < margin, "{found} for {truth}");
}

#[test]
fn a_depth_that_falls_to_a_third_with_gc_changes_no_figure() {
    let graph = Graph::of_one_copy(50_000, 1000, 2.0);
    let genome = graph.measure(1);
    assert_near(genome.size, graph.size as f64, 0.02);
    assert_near(genome.error_rate, 0.002, 0.05);
    assert_eq!((genome.heterozygosity, genome.thinner.bases, genome.similar_copies), (0.0, 0.0, None));
}

#[test]
fn heterozygosity_is_counted_in_forks_and_not_in_a_contaminant_at_half_depth() {
    let mut graph = Graph::of_one_copy(0, 0, 0.0);
    let [mut last] = graph.junctions();
    for _ in 0..40_000 {
        let [fork, join] = graph.junctions();
        graph.add(250, 1.0, 0.45, [last, fork]);
        (0..2).for_each(|_| graph.add(K as u64, 0.5, 0.45, [fork, join]));
        last = join;
    }
    for _ in 0..100 {
        let ends = graph.junctions();
        graph.add(50_000, 0.5, 0.45, ends);
    }
    let genome = graph.measure(1);
    assert_near(genome.heterozygosity, 1.0 / 250.0, 0.05);
    assert_near(genome.size, 40_000.0 * 351.0, 0.02);
    assert_eq!(genome.thinner.bases, 5e6);
}

#[test]
fn sixteen_gigabases_keep_their_repeats_and_lose_a_plastid_that_is_linked_to_one_on_any_nodes() {
    let mut graph = Graph::of_one_copy(300_000, 80_000, 0.0);
    // A transposon's terminal repeat has twice the copies of its middle, and the two make a loop.
    let mut junctions = Vec::new();
    for family in 0..40_000 {
        let ([left, right], copies) = (graph.junctions(), 3 + 50_000 / (family + 1));
        graph.add(1000, 2.0 * copies as f64, 0.45, [left, right]);
        graph.add(4000, copies as f64, 0.45, [right, left]);
        graph.size += 6000 * copies;
        junctions.push(left);
    }
    let ([satellite], [large, small]) = (graph.junctions(), graph.junctions());
    graph.add(1500, 2e5, 0.45, [satellite; 2]);
    graph.size += 300_000_000;
    for (kmers, copies, ends) in [(80_000, 1.0, [large; 2]), (21_000, 2.0, [large, small]), (13_000, 1.0, [small; 2])] {
        graph.add(kmers, 3700.0 * copies, 0.38, ends);
        // Both ends of a single-copy region lie on the same side of the inverted repeat.
        let ends = &mut graph.unitigs.last_mut().unwrap().1;
        *ends = if copies > 1.0 { *ends } else { [ends[0] | u64::from(kmers > 20_000); 2] };
    }
    graph.add(5000, 20.0, 0.45, [large, junctions[7]]);
    let genome = graph.measure(400);
    assert!(graph.size > 15_000_000_000);
    assert_near(genome.size, graph.size as f64, 0.01);
    assert_eq!(genome.circles.bases, 114_000.0);
    assert_eq!(genome, graph.measure(1));
}
