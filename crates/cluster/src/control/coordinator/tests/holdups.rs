//! Hosts that keep the others waiting.

use super::*;

/// Gives the team after a minute in which node 1 makes this effort, while the others wait and have this link to it.
fn team_that_waits_for(effort: Effort, slowest_link: Option<(usize, LinkUse)>) -> Vec<usize> {
    let mut leader = Leader::in_first_epoch();
    leader.run(60, |leader, node| Report {
        waiting: node != 1,
        effort: if node == 1 { effort } else { Effort { best_speed: 100e6, slowest_link, ..Effort::default() } },
        phase: Phase::COUNT,
        // The others show progress, unless the node that they wait for has to.
        activity: if node != 1 && effort.cores < 1.0 { leader.now.as_secs() } else { 0 },
        ..Report::default()
    });
    leader.team().1
}

#[test]
fn a_giant_shard_costs_no_host_though_it_finishes_no_task() {
    let team_at = |cores| team_that_waits_for(Effort { running: 1.0, cores, ..Effort::default() }, None);
    assert_eq!(team_at(1.0), [0, 1, 2, 3]);
    assert_eq!(team_at(0.2), [0, 1, 2, 3]);
    assert_eq!(team_at(0.01), [0, 2, 3]);
}

#[test]
fn a_host_whose_link_has_half_the_usual_speed_stays_and_one_with_a_tenth_does_not() {
    let busy = |node, speed| Some((node, LinkUse { busy: 1.0, speed }));
    let receiving = |speed| {
        (
            Effort {
                speed,
                slowest_link: busy(0, 0.0),
                other_links: LinkUse { busy: 2.0, speed },
                ..Effort::default()
            },
            None,
        )
    };
    let sending = |speed| (Effort::default(), busy(1, speed / 3.0));
    for (speed, team) in [(50e6, &[0, 1, 2, 3][..]), (10e6, &[0, 2, 3])] {
        for (effort, link) in [receiving(speed), sending(speed)] {
            assert_eq!(team_that_waits_for(effort, link), team);
        }
    }
}

#[test]
fn a_lone_sender_stays_if_its_frames_are_prompt_however_few_bytes_they_carry() {
    let team_at = |frame_delay| {
        let mut leader = Leader::in_first_epoch();
        leader.run(60, |leader, node| {
            let slowest_link = (node != 1).then_some((1, LinkUse { busy: 1.0, speed: 100e3 }));
            let effort = Effort { best_speed: 100e6, slowest_link, frame_delay, latency: 0.005, ..Effort::default() };
            Report { waiting: true, effort, phase: Phase::COUNT, activity: leader.now.as_secs(), ..Report::default() }
        });
        leader.team().1
    };
    assert_eq!(team_at(0.015), [0, 1, 2, 3]);
    assert_eq!(team_at(0.03), [0, 2, 3]);
}

#[test]
fn a_host_that_writes_is_left_out_only_if_it_stands_out_and_the_others_wait() {
    let team_at = |on_disk, usual_on_disk, usual_running| {
        let mut leader = Leader::in_first_epoch();
        leader.run(60, |leader, node| {
            let (on_disk, running) = if node == 1 { (on_disk, 0.0) } else { (usual_on_disk, usual_running) };
            let effort = Effort { on_disk, running, ..Effort::default() };
            Report { effort, phase: Phase::INGEST, activity: leader.now.as_secs(), ..Report::default() }
        });
        leader.team().1
    };
    assert_eq!(team_at(1.0, 0.01, 0.0), [0, 2, 3]);
    for (on_disk, usual_on_disk, usual_running) in [(1.0, 0.01, 1.0), (0.07, 0.001, 0.0), (1.0, 0.6, 0.0)] {
        assert_eq!(team_at(on_disk, usual_on_disk, usual_running), [0, 1, 2, 3]);
    }
}

#[test]
fn a_host_with_a_slow_disk_stays_until_it_has_cost_more_than_reading_the_unfinished_files_again() {
    let team_after = |seconds, reader, seconds_to_read_again| {
        let mut leader = Leader::in_first_epoch();
        leader.run(seconds, |leader, node| Report {
            effort: Effort { on_disk: if node == 1 { 1.0 } else { 0.01 }, ..Effort::default() },
            seconds_to_read_again: if node == reader { seconds_to_read_again } else { 0 },
            phase: Phase::INGEST,
            activity: leader.now.as_secs(),
            ..Report::default()
        });
        leader.team().1
    };
    assert_eq!(team_after(10, 1, 0), [0, 2, 3]);
    for reader in [1, 2] {
        assert_eq!(team_after(25, reader, 30), [0, 1, 2, 3]);
        assert_eq!(team_after(45, reader, 30), [0, 2, 3]);
    }
}

#[test]
fn a_host_that_holds_the_others_up_now_and_then_is_named_but_stays() {
    let mut leader = Leader::in_first_epoch();
    leader.run(60, |leader, node| {
        let running = f32::from(node == 1 || !leader.now.as_secs().is_multiple_of(4));
        let effort = Effort { running, ..Effort::default() };
        Report { effort, phase: Phase::COUNT, activity: leader.now.as_secs(), ..Report::default() }
    });
    assert_eq!(leader.team(), (1, vec![0, 1, 2, 3]));
    assert!(matches!(&leader.warnings[..], [it] if it.contains("network of host1")), "{:?}", leader.warnings);
}

#[test]
fn a_slow_connection_is_renewed_before_either_of_its_ends_is_left_out() {
    let mut leader = Leader::in_first_epoch();
    for team in [(2, vec![0, 1, 2, 3]), (3, vec![0, 2, 3])] {
        let epoch = leader.team().0;
        leader.run(8, |leader, node| {
            let is_slow = node == 2 && leader.team().0 == epoch;
            let slowest_link = is_slow.then_some((1, LinkUse { busy: 1.0, speed: 0.0 }));
            let effort = Effort {
                slowest_link,
                other_links: LinkUse { busy: if node == 1 { 0.01 } else { 0.0 }, speed: 0.0 },
                ..Effort::default()
            };
            Report { waiting: true, effort, activity: leader.now.as_secs(), ..Report::default() }
        });
        assert_eq!(leader.team(), team);
    }
}

#[test]
fn the_end_of_a_slow_link_that_moves_much_data_over_its_other_links_stays() {
    let mut leader = Leader::in_first_epoch();
    leader.run(15, |leader, node| {
        let mut effort = Effort::default();
        if node == 2 {
            effort.slowest_link = Some((1, LinkUse { busy: 1.0, speed: 1e5 }));
            effort.other_links = LinkUse { busy: 0.2, speed: 1e6 };
        }
        Report {
            waiting: true,
            effort: Effort { best_speed: 1e8, ..effort },
            activity: leader.now.as_secs(),
            ..Report::default()
        }
    });
    assert_eq!(leader.team().1, [0, 2, 3]);
}

#[test]
fn a_host_whose_links_crawl_in_turn_is_left_out_though_all_hosts_have_many_quick_ones() {
    let mut leader = Leader::in_first_epoch();
    leader.run(15, |leader, node| {
        let is_waiting_for_it = node == [0, 2, 3][leader.now.as_secs() as usize % 3];
        let (partner, busy) = if is_waiting_for_it { (1, 1.0) } else { ((node + 2) % NODES, 0.05) };
        let other_links = LinkUse { busy: if node == 1 { 1.2 } else { 1.0 }, speed: 0.0 };
        let effort =
            Effort { slowest_link: Some((partner, LinkUse { busy, speed: 0.0 })), other_links, ..Effort::default() };
        Report { waiting: true, effort, activity: leader.now.as_secs(), ..Report::default() }
    });
    assert_eq!(leader.team(), (2, vec![0, 2, 3]));
}

/// Batches go to it and come from it in turn, and the client spends two fifths of its time elsewhere.
#[test]
fn a_host_is_left_out_though_each_direction_of_its_thin_links_costs_only_a_tenth_of_the_time() {
    let mut leader = Leader::in_first_epoch();
    let thin = |links: f32| LinkUse { busy: 0.1 * links, speed: 4e3 * links };
    leader.run(15, |leader, node| {
        let (partner, other_links) = if node == 1 { (0, thin(2.0)) } else { (1, LinkUse { busy: 0.01, speed: 8e3 }) };
        let slowest_link = Some((partner, thin(1.0)));
        let effort = Effort { slowest_link, other_links, speed: 24e3, best_speed: 55e3, ..Effort::default() };
        Report { waiting: true, effort, phase: Phase::INGEST, activity: leader.now.as_secs(), ..Report::default() }
    });
    assert_eq!(leader.team(), (2, vec![0, 2, 3]));
}

#[test]
fn links_that_wait_for_slow_disks_or_behind_one_batch_cost_no_host() {
    for (on_disk, busy) in [(0.5, 0.7), (0.0, 0.1)] {
        let mut leader = Leader::in_first_epoch();
        leader.run(30, |leader, node| {
            let mut effort = Effort { on_disk, ..Effort::default() };
            if node == 1 {
                (effort.slowest_link, effort.other_links.busy) = (Some((2, LinkUse { busy, speed: 0.0 })), 1.4);
            }
            Report { waiting: true, effort, activity: leader.now.as_secs(), ..Report::default() }
        });
        assert_eq!(leader.team(), (1, vec![0, 1, 2, 3]), "with disks that are busy for {on_disk}");
    }
}
