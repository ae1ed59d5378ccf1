//! Promise 2 when messages of every protocol are doubled, delayed and reordered.

use thresh_cluster::Phase;

use crate::harness::{Job, Setup};
use crate::rig::{Event, Spot};

fn garbled(setup: Setup) -> Job {
    let job = setup.start();
    job.change(|script| script.is_garbling = true);
    job
}

#[test]
fn counts_are_exact_with_messages_doubled_and_reordered_in_every_phase() {
    let mut job = garbled(Setup { threads: 2, ..Setup::nodes(5) });
    job.release_all();
    job.supply_stream();
    job.succeeds();
    for phase in [Phase::INGEST, Phase::SCATTER, Phase::COUNT, Phase::LINK, Phase::JOIN, Phase::CLEAN, Phase::PUBLISH] {
        assert!(job.has_seen(&Event::Doubled(phase)), "nothing was doubled in {phase}");
        assert!(job.has_seen(&Event::Overtaken(phase)), "nothing was overtaken in {phase}");
    }
}

in_every_phase!(the_leader_is_lost_amid_garbled_relayed_messages: in_ingest INGEST, in_scatter SCATTER, in_join JOIN);
fn the_leader_is_lost_amid_garbled_relayed_messages(spot: Spot) {
    let mut job = garbled(Setup::nodes(6).with("--relay"));
    let leader = job.leader();
    job.run_until([leader], spot);
    job.destroy(leader);
    job.survives_losing(&[leader]);
    assert!(job.has_seen(&Event::Doubled(spot.phase)));
}
