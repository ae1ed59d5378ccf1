//! Promise 4 when a fault strikes while the pairs are joining the unitigs.

use thresh_cluster::Phase;
use thresh_report::Run;

use crate::harness::{Assembly, Job, Setup, eventually};
use crate::rig::{Event, Spot};

macro_rules! in_every_step {
    ($scenario:ident) => {
        in_every_phase!($scenario: in_sample SAMPLE, while_piling PILE, in_count COUNT, while_placing_reads PLACE,
            while_recruiting RECRUIT, while_extending EXTEND, while_threading THREAD, while_spelling SPELL, in_publish PUBLISH);
    };
}

fn start(nodes: usize) -> Job {
    Setup { assembly: Assembly::Pairs, threads: 2, ..Setup::nodes(nodes) }.without_stream().start()
}

#[track_caller]
fn assert_pairs_were_used(run: &Run) {
    assert!(run.pairing.as_ref().is_some_and(|pairing| pairing.joins > 0), "the pairs joined nothing");
}

in_every_step!(a_node_is_lost_with_its_disk);
fn a_node_is_lost_with_its_disk(spot: Spot) {
    let mut job = start(4);
    let victim = job.followers()[2];
    job.run_until([victim], spot);
    job.destroy(victim);
    assert_pairs_were_used(&job.survives_losing(&[victim]));
}

in_every_step!(the_leader_is_lost_with_its_disk);
fn the_leader_is_lost_with_its_disk(spot: Spot) {
    let mut job = start(4);
    let leader = job.leader();
    job.run_until([leader], spot);
    job.destroy(leader);
    assert_pairs_were_used(&job.survives_losing(&[leader]));
}

in_every_step!(the_power_is_cut);
fn the_power_is_cut(spot: Spot) {
    let mut job = start(3);
    job.run_until([1], spot);
    job.cut_power();
    job.setup.threads = 1;
    job.start_all();
    assert_pairs_were_used(&job.succeeds());
}

#[test]
fn a_loss_among_the_pairs_does_not_undo_the_graph() {
    let mut job = start(4);
    let epoch = job.run_until([3], Spot::THREAD);
    job.destroy(3);
    job.survives_losing(&[3]);
    let is_redone =
        |event: &Event| matches!(event, Event::Entered(at) if at.epoch > epoch && at.phase == Phase::SCATTER);
    assert!(!job.events().iter().any(|(_, event)| is_redone(event)));
}

#[test]
fn a_loss_while_sampling_does_not_undo_what_the_others_have_sampled() {
    let mut job = start(4);
    job.run_until(0..4, Spot { steps: 2, ..Spot::SAMPLE });
    job.destroy(3);
    job.release_all();
    job.survives_losing(&[3]);
    let logs =
        String::from_iter((0..3).map(|node| std::fs::read_to_string(job.path(&format!("node-{node}.0.log"))).unwrap()));
    let (before, _) = logs.split_once(" batches have been sampled already").expect("the sampling began afresh");
    assert!(before.rsplit(' ').nth(2).unwrap().parse::<usize>().unwrap() >= 3 * 2, "{logs}");
}

/// A node is lost at every third wait of the phase in turn, until the others have had the lists of all batches by then.
#[test]
fn a_loss_while_piling_does_not_undo_what_the_others_have_gathered() {
    for steps in (2..).step_by(3) {
        let mut job = start(4);
        job.run_until([3], Spot { steps, ..Spot::PILE });
        job.destroy(3);
        job.survives_losing(&[3]);
        let log = std::fs::read_to_string(job.path("node-0.0.log")).unwrap();
        if log.contains("% of the words that show thin stretches have been gathered already") {
            return;
        }
    }
}

#[test]
fn a_loss_while_counting_does_not_undo_the_piles() {
    let mut job = start(4);
    let epoch = job.run_until([3], Spot::COUNT);
    job.destroy(3);
    assert_eq!(job.survives_losing(&[3]).rounds.len(), 1);
    let epochs = job.events().into_iter().filter_map(|(_, event)| match event {
        Event::Entered(at) if at.phase == Spot::PILE.phase => Some(at.epoch),
        _ => None,
    });
    assert!(epochs.max().is_some_and(|last| last <= epoch));
}

/// Every second wait to the end of the phase, so that losses fall before, within and after each saving of the passes.
#[test]
fn a_node_is_lost_around_the_saving_of_each_pass() {
    for steps in (4..).step_by(2) {
        let mut job = start(4);
        let victim = job.followers()[2];
        job.change(|script| script.holds = [(victim, Spot { steps, ..Spot::EXTEND })].into());
        let is_held = eventually("the victim is held, or has begun to spell", || {
            job.events().into_iter().filter(|(node, _)| *node == victim).find_map(|(_, event)| match event {
                Event::Held(at) if at.phase == Spot::EXTEND.phase => Some(true),
                Event::Entered(at) if at.phase == Spot::SPELL.phase => Some(false),
                _ => None,
            })
        });
        if !is_held {
            let run = job.succeeds();
            let of_phase = run.job.timing.iter().flat_map(|it| &it.steps).filter(|it| it.name.phase == "extend");
            let places = Vec::from_iter(of_phase.map(|it| &it.name.place));
            assert!(places.iter().any(|it| it.contains("evidence/extend.rs")), "there is no second pass: {places:?}");
            assert!(steps > places.len() as u64, "{steps} waits cannot be all of those in {places:?}");
            return assert_pairs_were_used(&run);
        }
        job.destroy(victim);
        assert_pairs_were_used(&job.survives_losing(&[victim]));
    }
}

#[test]
fn no_reads_are_recruited_again_once_the_last_pass_is_saved() {
    for is_requeued in [false, true] {
        let mut job = start(4);
        let epoch = job.run_until([3], Spot::SPELL);
        let recruiting = Spot { steps: 1, ..Spot::RECRUIT }.after_epoch(epoch);
        (0..3).for_each(|node| job.hold(node, recruiting));
        if is_requeued {
            job.kill(job.all());
            job.setup.args.push("--gone=3");
            (0..3).for_each(|node| job.start_node(node));
        } else {
            job.destroy(3);
        }
        assert_pairs_were_used(&job.succeeds());
        assert!(!job.events().iter().any(|(_, event)| matches!(event, Event::Held(at) if recruiting.covers(at))));
    }
}

fn start_heterozygous() -> Job {
    Setup { assembly: Assembly::HeterozygousPairs, threads: 2, ..Setup::nodes(4) }.without_stream().start()
}

#[track_caller]
fn assert_alleles_were_merged(run: &Run) {
    assert!(run.pairing.as_ref().is_some_and(|pairing| pairing.merged_bubbles > 0), "no alleles were merged");
}

#[test]
fn a_node_is_lost_before_or_after_the_alleles_are_merged() {
    for spot in [Spot { steps: 0, ..Spot::PLACE }, Spot::PLACE, Spot::THREAD, Spot::PUBLISH] {
        let mut job = start_heterozygous();
        job.run_until([3], spot);
        job.destroy(3);
        assert_alleles_were_merged(&job.survives_losing(&[3]));
    }
}

fn start_corrected() -> Job {
    Setup { assembly: Assembly::CorrectedPairs, threads: 2, ..Setup::nodes(4) }.without_stream().start()
}

#[test]
fn a_graph_that_is_built_again_takes_the_first_round_from_its_checkpoint() {
    let mut job = start_corrected();
    job.release_all();
    job.succeeds();
    let is_cleaning = |event: &Event| matches!(event, Event::Entered(at) if at.phase == Phase::CLEAN);
    assert_eq!(job.events().iter().filter(|(node, event)| *node == 0 && is_cleaning(event)).count(), 3);
}

/// The victim is held in the first graph's last round, and then where it comes next, which is in the second graph or after it.
#[test]
fn a_node_or_the_power_is_lost_while_the_graph_is_built_again() {
    let spots = [Spot::LINK, Spot::BEFORE_JOIN, Spot::PLACE, Spot::SPELL];
    for (spot, cuts_power) in spots.into_iter().flat_map(|spot| [(spot, false), (spot, true)]) {
        let mut job = start_corrected();
        job.run_until([3], Spot::LATER_CLEAN);
        job.run_until([3], spot);
        let run = if cuts_power {
            job.cut_power();
            job.start_all();
            job.succeeds()
        } else {
            job.destroy(3);
            job.survives_losing(&[3])
        };
        assert_eq!(run.pairing.expect("there are pairs").merged_bubbles, 0, "the size keeps both haplotypes");
    }
}

/// The scaffolds are made in the phase that spells. Faults strike at every fifth wait to its end, each kind in turn.
#[test]
fn a_node_or_the_power_is_lost_while_mate_pairs_make_the_scaffolds() {
    for (faults, steps) in (5..).step_by(5).enumerate() {
        let mut job = Setup { assembly: Assembly::MatePairs, threads: 2, ..Setup::nodes(4) }.without_stream().start();
        job.change(|script| script.holds = [(3, Spot { steps, ..Spot::SPELL })].into());
        let is_held = eventually("node 3 is held, or has begun to publish", || {
            job.events().into_iter().filter(|(node, _)| *node == 3).find_map(|(_, event)| match event {
                Event::Held(at) if at.phase == Spot::SPELL.phase => Some(true),
                Event::Entered(at) if at.phase == Phase::PUBLISH => Some(false),
                _ => None,
            })
        });
        let run = if !is_held {
            job.succeeds()
        } else if faults % 2 == 0 {
            job.destroy(3);
            job.survives_losing(&[3])
        } else {
            job.cut_power();
            job.start_all();
            job.succeeds()
        };
        assert!(run.mate_pairs.len() == 1 && run.scaffolds < Some(run.contigs), "the mate pairs joined nothing");
        if !is_held {
            return assert!(
                faults >= 12,
                "the phase has fewer than {steps} waits, too few for six faults of each kind"
            );
        }
    }
}
