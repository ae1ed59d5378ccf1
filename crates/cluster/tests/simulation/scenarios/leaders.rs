//! Groups are founded, and leaders are kept or succeeded.

use std::time::Duration;

use crate::disk::Ailment;
use crate::entropy::{one_in, pick};
use crate::network::Trouble;
use crate::script::{Script, seconds};

/// The longest that a leader may take to be replaced: its lease, an election time-out, and a little more.
const FAILOVER: Duration = Duration::from_secs(2);

pub fn a_job_starts_quickly_and_keeps_its_first_leader() -> Script {
    let mut job = Script::new(&Vec::from_iter(0..pick(&[2, 3, 5, 8, 40])));
    job.start_all();
    // A message takes up to 25 ms here.
    assert!(job.await_whole_team() < seconds(1));
    job.wait(seconds(5));
    assert_eq!((job.leaders_seen(), job.status().epoch), (1, 1));
    assert!(job.status().voters.iter().all(|&voter| voter < 5), "other nodes than the seeds vote");
    job
}

pub fn nodes_that_start_early_are_in_the_first_team() -> Script {
    let mut job = Script::new(&Vec::from_iter(0..8));
    job.start(5..8);
    job.wait(Duration::from_millis(fastrand::u64(500..3000)));
    job.start_all();
    job.await_whole_team();
    assert_eq!(job.status().epoch, 1);
    job
}

pub fn founding_survives_a_node_that_dies_at_any_moment() -> Script {
    let (mut job, victim) = (Script::new(&[0, 1, 2, 3]), fastrand::usize(..3));
    job.start_all();
    job.wait(Duration::from_millis(fastrand::u64(..600)));
    job.destroy([victim]);
    if one_in(2) {
        job.start([victim]);
    }
    job.await_whole_team();
    job
}

/// No peer knows that it is its node's first process, and most have yet to hear that the team has met.
pub fn peers_outlive_a_leader_that_dies_as_their_first_team_begins() -> Script {
    let mut job = Script::of_peers(&Vec::from_iter(0..pick(&[3, 4, 5, 9])));
    // The others are ready, and wait for this node to save the manifest.
    job.afflict([1], Some(Ailment::Slow(800)));
    job.start_all();
    job.await_status("the first team is chosen", |status| status.epoch == 1);
    job.wait(Duration::from_millis(200));
    let leader = job.status().leader;
    let early = if leader == 1 { 0 } else { 1 };
    let late = job.others(&[leader, early]);
    job.trouble(vec![Trouble::Cut(vec![leader, early], late.clone())]);
    job.afflict([1], None);
    job.wait_until("one has begun", |job| job.epoch_at_work(early).is_some());
    job.kill([leader]);
    late.iter().for_each(|&node| job.network().reset(node));
    job.heal();
    job.await_whole_team();
    job
}

/// Until then, nothing tells them from processes that have been restarted while their job goes on elsewhere.
pub fn peers_wait_for_a_leader_that_dies_before_their_first_team_has_met() -> Script {
    let mut job = Script::of_peers(&[0, 1, 2, 3]);
    job.afflict([1], Some(Ailment::Full));
    job.start_all();
    job.await_status("the first team is chosen", |status| status.epoch == 1);
    job.kill([job.status().leader]);
    job.wait_until("they name the way out", |job| job.is_paused_saying("--gone"));
    assert!(job.judge().teams().is_empty());
    job.afflict([1], None);
    job.start_crashed();
    job
}

pub fn peers_begin_without_one_that_has_died_while_they_awaited_the_last() -> Script {
    let hosts = pick(&[5, 9]);
    let mut job = Script::of_peers(&Vec::from_iter(0..hosts));
    job.start(0..hosts - 1);
    job.wait(seconds(4));
    job.kill([pick(&job.others(&[job.status().leader, hosts - 1]))]);
    let delay = pick(&[0, 2, 20]);
    job.wait(seconds(delay));
    job.start([hosts - 1]);
    // A loss that the leader has noticed by then is waited out.
    job.wait(seconds(5));
    assert!(delay < 20 || job.judge().teams().is_empty());
    job.await_whole_team();
    job
}

pub fn peers_begin_without_a_leader_that_has_died_while_they_awaited_the_last() -> Script {
    let hosts = pick(&[5, 9]);
    let mut job = Script::of_peers(&Vec::from_iter(0..hosts));
    job.start(0..hosts - 1);
    job.wait(seconds(4));
    job.kill([job.status().leader]);
    job.wait(seconds(pick(&[0, 2, 20])));
    job.start([hosts - 1]);
    job.wait(seconds(5));
    assert!(job.judge().teams().is_empty());
    job.await_whole_team();
    job
}

/// Their predecessors might have made a job with it after its last word to the others.
pub fn peers_that_have_come_since_a_leader_was_lost_wait_for_it() -> Script {
    let mut job = Script::of_peers(&Vec::from_iter(0..9));
    job.start(0..5);
    job.wait(seconds(4));
    let leader = job.status().leader;
    job.kill([leader]);
    job.start(5..9);
    job.wait(seconds(60));
    assert!(job.judge().teams().is_empty());
    job.start_crashed();
    job
}

/// Their predecessors might have made a job with that one since it was heard.
pub fn peers_that_have_come_since_one_was_lost_wait_for_it() -> Script {
    let mut job = Script::of_peers(&Vec::from_iter(0..9));
    job.start(0..6);
    job.wait(seconds(4));
    job.kill([4, 5]);
    job.wait(seconds(20));
    job.start([4, 6, 7, 8]);
    job.wait_until("they name it", |job| job.is_paused_saying("nodes 5 have not joined"));
    assert!(job.judge().teams().is_empty());
    job.start_crashed();
    job
}

pub fn a_seed_that_never_starts_is_replaced() -> Script {
    let mut job = Script::new(&[0, 1, 2, 3]);
    job.start(1..4);
    assert!(job.await_status("there is a leader", |_| true) < Duration::from_millis(1500));
    job.await_whole_team();
    assert_eq!(job.status().voters, [1, 2, 3]);
    job
}

pub fn killed_leaders_are_succeeded_and_replaced() -> Script {
    let mut job = Script::half_saved(&Vec::from_iter(0..12));
    for _ in 0..10 {
        job.await_whole_team();
        job.kill([job.status().leader]);
        assert!(job.await_status("there is a leader", |_| true) < Duration::from_millis(400));
    }
    job
}

pub fn broken_connections_depose_nobody() -> Script {
    let mut job = Script::half_saved(&[0, 1, 2]);
    let leader = job.status().leader;
    job.network().reset(leader);
    job.wait(seconds(5));
    assert_eq!(job.leaders_seen(), 1);
    job
}

pub fn a_leader_that_is_cut_off_in_either_direction_gives_way() -> Script {
    let mut job = Script::half_saved(&[0, 1, 2]);
    let old = job.status().leader;
    let (deaf, mute) = (Trouble::Cut(job.others(&[old]), vec![old]), Trouble::Cut(vec![old], job.others(&[old])));
    job.trouble(pick(&[vec![deaf.clone(), mute.clone()], vec![deaf], vec![mute]]));
    // A leader that is deaf goes on renewing its lease until it notices that it has no quorum.
    assert!(job.await_status("another leads", |status| status.leader != old) < FAILOVER + seconds(1));
    let new = job.status().leader;
    job.wait(seconds(3));
    assert_eq!(job.leaders(), [new]);
    job.heal();
    job.await_whole_team();
    job.wait(seconds(10));
    assert_eq!((job.status().leader, job.leaders_seen()), (new, 2));
    job
}

pub fn the_leader_may_die_while_the_voters_move_off_one_host() -> Script {
    let mut job = Script::new(&[0, 0, 0, 0, 1, 2, 3]);
    job.start(0..5);
    job.await_whole_team();
    job.start(5..7);
    job.wait(Duration::from_millis(fastrand::u64(..600)));
    job.kill([job.status().leader]);
    job.await_whole_team();
    assert!(job.status().voters.iter().filter(|&&voter| voter < 4).count() <= 2);
    job
}

pub fn voters_are_spread_so_that_a_host_may_be_lost() -> Script {
    let mut job = Script::half_saved(&Vec::from_iter((0..20).map(|node| node / 5)));
    for _ in 0..2 {
        let host = job.status().leader / 5;
        job.cut_power(5 * host..5 * host + 5);
        assert!(job.await_status("there is a leader", |_| true) < FAILOVER);
        job.await_whole_team();
    }
    job
}

/// Work takes no simulated time, so the whole assembly can be over before the answer has been sent.
pub fn a_lone_node_answers_the_closing_before_it_exits() -> Script {
    let mut job = Script::with_latency(&[0], Duration::from_millis(1));
    job.start_all();
    job.await_whole_team();
    job
}

pub fn slow_disks_cause_no_elections() -> Script {
    let (is_founding, slow) = (one_in(2), pick(&[1, 3, 4]));
    let mut job = if is_founding { Script::new(&[0; 4]) } else { Script::half_saved(&[0; 4]) };
    job.afflict(0..slow, Some(Ailment::Slow(6000)));
    job.start_all();
    job.wait(seconds(60));
    // A leader whose disk alone holds up the start of the job is left out as sick, and then hands over on purpose.
    let leaders = 1 + usize::from(is_founding && slow == 1 && job.status().faults.iter().any(|it| it.node == Some(0)));
    assert_eq!(job.leaders_seen(), leaders);
    job.kill([job.status().leader]);
    job.wait(seconds(60));
    assert_eq!(job.leaders_seen(), leaders + 1);
    job.afflict(0..4, None);
    job
}

pub fn slow_disks_of_all_followers_do_not_unseat_a_fast_leader() -> Script {
    let mut job = Script::half_saved(&[0; 4]);
    let leader = job.status().leader;
    job.afflict(job.others(&[leader]), Some(Ailment::Slow(6000)));
    job.wait(seconds(60));
    assert_eq!((job.leaders_seen(), job.status().leader), (1, leader));
    job.kill([leader]);
    job.wait(seconds(60));
    assert_eq!(job.leaders_seen(), 2);
    job.afflict(0..4, None);
    job
}

pub fn delays_longer_than_the_election_time_out_cause_no_storm() -> Script {
    let mut job = Script::half_saved(&[0; 8]);
    job.trouble(vec![Trouble::Slow((0..8).collect(), 1200)]);
    job.wait(seconds(100));
    assert!(job.leaders_seen() <= 3, "{} leaders", job.leaders_seen());
    job.kill([job.others(&[job.status().leader])[0]]);
    job.await_whole_team();
    job.heal();
    job
}
