//! Members that fall silent, or cannot reach each other.

use super::*;

#[test]
fn a_heartbeat_that_arrives_after_its_sender_has_died_does_not_put_the_blame_on_the_link() {
    let mut leader = Leader::in_first_epoch();
    let state = State::Broken { accused: vec![3], cause: "it closed the link".to_owned() };
    leader.now = Duration::from_millis(10);
    leader.hear(1, Report { epoch: leader.view().epoch, state, ..Report::default() });
    leader.now = Duration::from_millis(400);
    leader.hear(3, Report::default());
    leader.broken_link = Some((1, 3));
    leader.on(Event::Tick);
    leader.on(Event::Tick);
    leader.on(Event::Gone(3));
    let faults = &leader.coordinator.roster.manifest().faults;
    assert_eq!(Vec::from_iter(faults.iter().map(|fault| &*fault.what)), ["lost node 3: its process is gone"]);
}

#[test]
fn a_link_is_checked_again_if_its_end_was_silent_until_just_before_the_result() {
    let mut leader = Leader::in_first_epoch();
    let play = |leader: &Leader, node| {
        let complaint = State::Broken { accused: vec![3], cause: "it is silent".to_owned() };
        let state = if node == 1 && leader.team().0 == 1 { complaint } else { State::Working };
        Report { epoch: leader.view().epoch, state, ..Report::default() }
    };
    // The effects are not carried out, so the check that is ordered after 750 ms stays open.
    for milliseconds in (250..=2000).step_by(250) {
        let heard = if (1000..2000).contains(&milliseconds) { 0..3 } else { 0..4 };
        leader.now = Duration::from_millis(milliseconds);
        heard.for_each(|node| drop(leader.heartbeat(node, play(&leader, node), None)));
        drop(leader.coordinator.on(leader.now, Event::Tick));
    }
    let ordered = Duration::from_millis(750);
    leader.on(Event::LinksChecked(ordered, vec![((1, 3), false)]));
    leader.run(2, play);
    assert_eq!(leader.team(), (2, vec![0, 1, 2, 3]));
}

#[test]
fn a_leader_that_was_stopped_blames_nobody() {
    let mut leader = Leader::in_first_epoch();
    leader.run(2, |_, _| Report::default());
    leader.now += Duration::from_secs(50);
    leader.on(Event::Tick);
    leader.run(2, |_, _| Report::default());
    assert_eq!(leader.team(), (1, vec![0, 1, 2, 3]));
}

#[test]
fn links_that_time_out_but_work_get_more_time_before_anybody_is_left_out() {
    let mut leader = Leader::in_first_epoch();
    for epoch in 2..=3 {
        let before = leader.view().link_timeout;
        leader.run(before.as_secs() + 1, |leader, _| Report { activity: leader.now.as_secs(), ..Report::default() });
        let broken = State::Broken { accused: vec![3], cause: "silent".to_owned() };
        leader.run(1, |leader, node| Report {
            state: if node == 1 && leader.team().0 < epoch { broken.clone() } else { State::Working },
            ..Report::default()
        });
        assert_eq!((leader.team(), leader.view().link_timeout), ((epoch, vec![0, 1, 2, 3]), 2 * before));
    }
}

#[test]
fn the_end_of_a_broken_link_that_others_complain_of_too_is_left_out() {
    let mut leader = Leader::in_first_epoch();
    leader.broken_link = Some((0, 2));
    let broken = State::Broken { accused: vec![0], cause: "silent".to_owned() };
    leader.run(2, |leader, node| Report {
        state: if node > 0 && leader.team().0 == 1 { broken.clone() } else { State::Working },
        ..Report::default()
    });
    assert_eq!(leader.team(), (2, vec![1, 2, 3]));
}

#[test]
fn a_node_that_has_just_been_taken_back_is_blamed_for_its_links_without_proof() {
    let mut leader = Leader::in_first_epoch();
    let idle = Report { state: State::AwaitingStreams, ..Report::default() };
    leader.on(Event::Gone(3));
    leader.run(1, |_, _| idle.clone());
    assert_eq!(leader.team(), (3, vec![0, 1, 2, 3]));
    let broken = Report { state: State::Broken { accused: vec![1], cause: "closed".to_owned() }, ..Report::default() };
    leader.run(2, |leader, node| if node == 3 && leader.team().0 == 3 { broken.clone() } else { idle.clone() });
    assert_eq!(leader.team(), (4, vec![0, 1, 2]));
}

#[test]
fn a_process_that_is_lost_twice_in_a_row_is_not_taken_back_at_once() {
    let mut leader = Leader::in_first_epoch();
    let idle = Report { state: State::AwaitingStreams, ..Report::default() };
    for is_back in [true, false] {
        leader.coordinator.lose(3, "it was silent");
        leader.on(Event::Tick);
        leader.run(4, |_, _| idle.clone());
        assert_eq!(leader.team().1.contains(&3), is_back);
    }
    leader.run(2, |_, _| idle.clone());
    assert_eq!(leader.team().1, [0, 1, 2, 3]);
}

#[test]
fn the_end_of_a_broken_link_that_has_also_failed_by_itself_is_left_out() {
    let mut leader = Leader::in_first_epoch();
    leader.broken_link = Some((0, 2));
    leader.run(2, |leader, node| {
        let state = match (leader.team().0, node) {
            (1, 0) => State::Broken { accused: Vec::new(), cause: "cannot save a batch".to_owned() },
            (1, 2) => State::Broken { accused: vec![0], cause: "closed".to_owned() },
            _ => State::Working,
        };
        Report { state, ..Report::default() }
    });
    assert_eq!(leader.team(), (2, vec![1, 2, 3]));
}
