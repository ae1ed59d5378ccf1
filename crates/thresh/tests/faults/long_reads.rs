//! Promise 4 when a fault strikes while the long reads are joining the contigs.

use thresh_cluster::Phase;

use crate::harness::{Assembly, Setup, eventually};
use crate::rig::{Event, Spot};

/// Faults strike at every fifth wait to the end of the phase, each kind in turn.
#[test]
fn a_node_the_leader_or_the_power_is_lost_while_long_reads_join_the_contigs() {
    for (faults, steps) in (1..).step_by(5).enumerate() {
        let mut job = Setup { assembly: Assembly::LongReads, threads: 2, ..Setup::nodes(4) }.without_stream().start();
        let victim = if faults % 3 == 0 { job.leader() } else { job.followers()[2] };
        job.change(|script| script.holds = [(victim, Spot { steps, ..Spot::SPAN })].into());
        let is_held = eventually("the victim is held, or has begun to publish", || {
            job.events().into_iter().filter(|(node, _)| *node == victim).find_map(|(_, event)| match event {
                Event::Held(at) if at.phase == Spot::SPAN.phase => Some(true),
                Event::Entered(at) if at.phase == Phase::PUBLISH => Some(false),
                _ => None,
            })
        });
        let run = if !is_held {
            job.succeeds()
        } else if faults % 3 < 2 {
            job.destroy(victim);
            job.survives_losing(&[victim])
        } else {
            job.cut_power();
            job.start_all();
            job.succeeds()
        };
        assert!(run.long_reads.is_some_and(|reads| reads.joins > 0), "the long reads joined nothing");
        if !is_held {
            return assert!(faults >= 6, "the phase has fewer than {steps} waits, too few for two faults of each kind");
        }
    }
}
