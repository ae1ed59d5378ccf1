//! Work that is restored or remembered equals what an undisturbed job has at that point.
//!
//! Equal contigs show little, since most of what a stage works out changes no contig. So a team is interrupted before each of its
//! saves in turn, and all that the next team saves is compared too.

mod designed;
mod job;
mod saves;

use job::{Attempt, Job, Memory};
use thresh_reads::Batch;
use thresh_rules::library::GivenAs;
use thresh_rules::{Haplotypes, Options};
use thresh_simulate::{Profile, Recipe, Simulation};

const TO_THE_END: usize = usize::MAX;

fn sample(coverage: f64) -> Simulation {
    let recipe = Recipe { coverage, read_length: 100, insert_size: 650, ..Recipe::new(Profile::Plant, 30_000, 1) };
    Simulation::new(&recipe).unwrap()
}

fn job_of_pairs(reads: &[Vec<u8>], options: Options) -> Job {
    let batches = reads.as_chunks::<2>().0.chunks(1000).map(|pairs| Batch::from_pairs(pairs.to_vec(), false));
    Job::new(options).with_lane(GivenAs::Ordinary, batches.collect())
}

fn goes_on_as_if_undisturbed(job: &Job, least_saves: usize) {
    let undisturbed = job.attempt(&[Memory::default()], &[], TO_THE_END);
    assert!(undisturbed.results.is_some());
    assert!(undisturbed.saves.len() >= least_saves, "there are only {} saves", undisturbed.saves.len());
    for count in 0..=undisturbed.saves.len() {
        let [same, new] = <[[Memory; 1]; 2]>::default();
        let saved = job.attempt(&same, &[], count).saves;
        for (who, node) in [("the same node", same), ("a new node", new)] {
            let Attempt { saves, results } = job.attempt(&node, &saved, TO_THE_END);
            let other = saves.iter().zip(&undisturbed.saves).position(|(a, b)| a.content() != b.content());
            assert_eq!((other, saves.len()), (None, undisturbed.saves.len()), "{who} after {count} saves");
            assert!(results == undisturbed.results, "{who} after {count} saves");
        }
        // Another team cuts its work into other parts, so only its results can be compared.
        let team = <[Memory; 3]>::default();
        let saved = job.attempt(&team, &[], count).saves;
        assert!(
            job.attempt(&team[1..], &saved, TO_THE_END).results == undisturbed.results,
            "survivors after {count} saves"
        );
    }
}

#[test]
fn pairs_with_piles_and_long_reads() {
    let (sample, rng) = (sample(40.0), &mut fastrand::Rng::with_seed(1));
    let chromosomes = sample.genome().chromosomes();
    let mut long_read = |letters: &Vec<u8>| letters[rng.usize(..letters.len() - 4000)..][..4000].to_vec();
    let batches = chromosomes
        .iter()
        .filter(|it| it.len() > 5000)
        .map(|it| Batch::from_reads([it; 20].map(&mut long_read), false));
    goes_on_as_if_undisturbed(
        &job_of_pairs(&sample.reads(), Options::DEFAULT).with_lane(GivenAs::LongReads, batches.collect()),
        14,
    );
}

/// The answers to the marks of a regrouped batch are saved, and must fit that batch when it is made again.
#[test]
fn pairs_with_piles_of_regrouped_reads() {
    let job = job_of_pairs(&sample(40.0).reads(), Options::DEFAULT);
    let plain = job.attempt(&[Memory::default()], &[], TO_THE_END).results;
    let job = job.regrouping();
    assert!(job.attempt(&<[Memory; 3]>::default(), &[], TO_THE_END).results == plain);
    goes_on_as_if_undisturbed(&job, 14);
}

#[test]
fn thin_pairs() {
    goes_on_as_if_undisturbed(&job_of_pairs(&sample(13.0).reads(), Options::DEFAULT), 14);
}

#[test]
fn single_reads_in_several_rounds() {
    let batches = sample(40.0).reads().chunks(2000).map(|reads| Batch::from_reads(reads.to_vec(), false)).collect();
    let job = Job::new(Options::DEFAULT).with_lane(GivenAs::Ordinary, batches);
    goes_on_as_if_undisturbed(&job, 14);
}

#[test]
fn an_end_that_gains_its_only_connection_and_loses_it_again() {
    let options =
        Options { ks: vec![31], min_count: Some(12), trim: false, haplotypes: Haplotypes::Keep, ..Options::DEFAULT };
    goes_on_as_if_undisturbed(
        &job_of_pairs(designed::pairs_with_a_connection_that_comes_and_goes().as_flattened(), options),
        17,
    );
}
