//! One named fault at a time. A message takes 1 ms and a sync 3 ms, unless a test says otherwise.

use std::time::Duration;

use thresh_council::{Council, Rank};
use tokio::time::sleep;

use crate::world::{World, ms};

#[track_caller]
fn assert_within(took: Duration, limit_ms: u64) {
    println!("{}: {took:?}", std::panic::Location::caller());
    assert!(took <= ms(limit_ms), "took {took:?}");
}

/// Kills the leader, and tells one voter.
fn kill_leader(world: &World) -> Rank {
    let (leader, voters) = (world.leader().unwrap(), world.voters());
    world.kill(leader);
    voters.iter().rev().find_map(|&voter| world.council(voter)).unwrap().suspect_leader(leader);
    leader
}

#[tokio::test(start_paused = true)]
async fn founding_is_quick_and_leaves_other_nodes_alone() {
    for (nodes, seeds) in [(1, 1), (2, 2), (3, 3), (8, 3), (1000, 5)] {
        let world = World::new(nodes, seeds, 0);
        world.start_all();
        assert_within(world.commit().await, 40);
        sleep(ms(3000)).await;
        assert_eq!((world.voters(), world.reigns()), ((0..seeds).collect(), 1));
        assert!((seeds..nodes).all(|rank| world.disk(rank, |disk| disk.blob.is_none())));
    }
}

#[tokio::test(start_paused = true)]
async fn founding_survives_a_seed_that_dies_at_any_moment() {
    for (victim, moment, returns) in
        (0..3).flat_map(|victim| (0..50).map(move |step| (victim, step / 2, step % 2 == 1)))
    {
        let world = World::new(4, 3, moment);
        world.start_all();
        let fate = async {
            sleep(ms(moment)).await;
            world.wipe(victim);
            if returns {
                world.start(victim);
            }
        };
        tokio::join!(biased; fate, world.commit());
        world.commit().await;
        (0..4).for_each(|rank| world.kill(rank));
    }
}

#[tokio::test(start_paused = true)]
async fn a_seed_that_never_starts_is_replaced() {
    let world = World::new(4, 3, 0);
    (1..4).for_each(|rank| world.start(rank));
    assert_within(world.commit().await, 1500);
    sleep(ms(500)).await;
    assert_eq!(world.voters(), [1, 2, 3]);
}

#[tokio::test(start_paused = true)]
async fn killed_leaders_are_succeeded_at_once_and_replaced() {
    for seeds in [3, 5] {
        let world = World::founded(12, seeds).await;
        for _ in 0..10 {
            kill_leader(&world);
            assert_within(world.commit().await, 150);
            sleep(ms(500)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_mistaken_suspicion_deposes_nobody() {
    let world = World::founded(3, 3).await;
    (0..3).for_each(|rank| world.council(rank).unwrap().suspect_leader(world.leader().unwrap()));
    sleep(ms(5000)).await;
    assert_eq!(world.reigns(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_cut_off_in_either_direction_gives_way() {
    for (is_deaf, is_mute) in [(true, true), (true, false), (false, true)] {
        let world = World::founded(3, 3).await;
        let old = world.leader().unwrap();
        let cuts = (0..3).flat_map(|other| [is_deaf.then_some((other, old)), is_mute.then_some((old, other))]);
        world.set(|conditions| conditions.cuts.extend(cuts.flatten()));
        assert_within(world.commit().await, 2000);
        assert_eq!(world.standing(old).leading, None);
        world.set(|conditions| conditions.cuts.clear());
        sleep(ms(10_000)).await;
        assert_eq!((world.standing(old).leader, world.reigns()), (world.leader(), 2));
    }
}

#[tokio::test(start_paused = true)]
async fn a_restarted_voter_takes_no_part_until_it_is_recruited() {
    let world = World::founded(3, 3).await;
    let old = world.disk(2, |disk| disk.blob.clone());
    world.commit().await;
    let own = world.disk(2, |disk| disk.blob.clone());
    for blob in [own, old, None, Some(b"corrupt beyond repair".to_vec())] {
        world.set(|conditions| conditions.no_candidates = true);
        sleep(ms(200)).await;
        world.kill(2);
        world.disk(2, |disk| disk.blob.clone_from(&blob));
        world.start(2);
        sleep(ms(10_000)).await;
        world.commit().await;
        assert!(world.standing(2).voters.is_empty() && world.disk(2, |disk| disk.blob == blob));
        world.set(|conditions| conditions.no_candidates = false);
        sleep(ms(500)).await;
        assert_eq!(world.standing(2).ledger.0, world.standing(0).ledger.0);
    }
    kill_leader(&world);
    assert_within(world.commit().await, 150);
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_forgot_does_not_elect_one_that_never_knew() {
    let world = World::founded(3, 3).await;
    world.isolate(1);
    world.commit().await;
    world.kill(0);
    world.wipe(2);
    world.start(2);
    world.set(|conditions| conditions.cuts.clear());
    sleep(ms(60_000)).await;
    assert_eq!(world.leader(), None);
    world.start(0);
    world.commit().await;
}

#[tokio::test(start_paused = true)]
async fn the_leader_may_die_at_any_moment_of_re_seating_a_restarted_voter() {
    for moment in (0..300).step_by(3) {
        let world = World::founded(3, 3).await;
        world.kill(2);
        world.start(2);
        sleep(ms(moment)).await;
        kill_leader(&world);
        world.commit().await;
        (0..3).for_each(|rank| world.kill(rank));
    }
}

/// The voters are moving off one host. A successor that finishes the move may have to give up its own seat.
#[tokio::test(start_paused = true)]
async fn a_leader_that_removes_itself_refuses_nothing_while_it_seems_to_lead() {
    for moment in 0..100 {
        let world = World::founded(6, 3).await;
        world.set(|conditions| conditions.hosts = vec![0, 0, 0, 1, 2, 3]);
        while world.disk(3, |disk| disk.blob.is_none()) {
            sleep(ms(1)).await;
        }
        sleep(ms(50 + moment)).await;
        kill_leader(&world);
        for _ in 0..100 {
            world.commit().await;
        }
        (0..6).for_each(|rank| world.kill(rank));
    }
}

async fn outlive_the_seeds() -> World {
    let world = World::founded(100, 3).await;
    for seed in 0..3 {
        // Enough for the recruits to need a checkpoint.
        for _ in 0..40 {
            world.commit().await;
        }
        world.wipe(seed);
        sleep(ms(3000)).await;
    }
    assert!(world.voters().len() == 3 && world.voters()[0] >= 3);
    world
}

#[tokio::test(start_paused = true)]
async fn empty_seeds_do_not_found_a_second_job() {
    let world = outlive_the_seeds().await;
    world.start_all();
    sleep(ms(10_000)).await;
    assert!((0..3).all(|seed| world.standing(seed).voters.is_empty()));
    world.commit().await;
}

#[tokio::test(start_paused = true)]
async fn everyone_restarts_when_the_last_voters_were_not_the_seeds() {
    let world = outlive_the_seeds().await;
    for _ in 0..3 {
        (0..100).for_each(|rank| world.kill(rank));
        world.start_all();
        assert_within(world.commit().await, 150);
    }
}

#[tokio::test(start_paused = true)]
async fn another_job_ignores_the_disks() {
    let world = World::founded(3, 3).await;
    (0..3).for_each(|rank| world.kill(rank));
    world.begin_job(1);
    world.start_all();
    world.commit().await;
    assert_eq!(world.standing(world.leader().unwrap()).ledger.0.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_disk_of_an_earlier_council_with_the_same_job_changes_nothing() {
    for (stray, old_commands, is_cold) in (0..3).flat_map(|stray| {
        [1, 2, 3, 9, 50].into_iter().flat_map(move |commands| [(stray, commands, false), (stray, commands, true)])
    }) {
        let old = World::founded(3, 3).await;
        for _ in 1..old_commands {
            old.commit().await;
        }
        let blob = old.disk(stray, |disk| disk.blob.clone());
        (0..3).for_each(|rank| old.kill(rank));

        let world = World::new(3, 3, 1);
        world.start_all();
        for _ in 0..3 {
            world.commit().await;
        }
        sleep(ms(300)).await;
        (0..3).filter(|&rank| is_cold || rank == stray).for_each(|rank| world.kill(rank));
        world.disk(stray, |disk| disk.blob = blob);
        world.forgive(stray);
        world.start_all();
        world.commit().await;
        sleep(ms(10_000)).await;
        world.commit().await;
        sleep(ms(200)).await;
        let ledgers = [0, 1, 2].map(|rank| world.standing(rank).ledger.0.len());
        assert_eq!(ledgers, [5; 3], "{stray} with {old_commands} commands, cold: {is_cold}");
        (0..3).for_each(|rank| world.kill(rank));
    }
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_was_cut_off_while_its_council_ended_does_not_lead_the_next() {
    for (stray, old_commands) in (0..3).flat_map(|stray| [1, 2, 3, 9, 50].map(|commands| (stray, commands))) {
        let world = World::founded(3, 3).await;
        for _ in 1..old_commands {
            world.commit().await;
        }
        world.isolate(stray);
        let others = || (0..3).filter(|&rank| rank != stray);
        others().for_each(|rank| world.wipe(rank));
        sleep(ms(5000)).await;
        world.begin_job(0);
        world.forgive(stray);
        world.start_all();
        world.commit().await;
        world.set(|conditions| conditions.cuts.clear());
        sleep(ms(10_000)).await;
        world.commit().await;
        sleep(ms(200)).await;
        assert!((0..3).all(|rank| world.standing(rank).ledger.0.len() == 2), "{stray} with {old_commands} commands");
        (0..3).for_each(|rank| world.kill(rank));
    }
}

#[tokio::test(start_paused = true)]
async fn either_of_two_nodes_may_return_with_any_disk() {
    let world = World::founded(2, 2).await;
    let old = [0, 1].map(|rank| world.disk(rank, |disk| disk.blob.clone()));
    for round in 0..24 {
        let victim = if round % 2 == 0 { world.leader().unwrap() } else { 1 - world.leader().unwrap() };
        world.kill(victim);
        world.disk(victim, |disk| {
            disk.blob = [disk.blob.clone(), None, old[victim as usize].clone()][round % 3].clone()
        });
        sleep(ms([0, 3000][round / 6 % 2])).await;
        world.start(victim);
        assert_within(world.commit().await, 3000);
        for _ in 0..5 {
            world.commit().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn voters_spread_so_that_a_host_may_be_lost() {
    for seeds in [3, 5] {
        let world = World::new(20, seeds, 0);
        world.set(|conditions| conditions.hosts = (0..20).map(|rank| rank / 5).collect());
        world.start_all();
        world.commit().await;
        for _ in 0..2 {
            sleep(ms(1000)).await;
            let host = world.leader().unwrap() / 5;
            (5 * host..5 * host + 5).for_each(|rank| world.kill(rank));
            assert_within(world.commit().await, 2000);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn members_with_failing_disks_are_replaced_by_nodes_with_working_ones() {
    let world = World::founded(6, 3).await;
    world.disk(3, |disk| disk.is_failing = true);
    for victim in [1, 0] {
        world.disk(victim, |disk| disk.is_failing = true);
        assert_within(world.commit().await, 500);
        sleep(ms(1000)).await;
    }
    assert_eq!(world.voters(), [2, 4, 5]);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_acknowledged_until_full_disks_recover() {
    let world = World::founded(3, 3).await;
    (0..3).for_each(|rank| world.disk(rank, |disk| disk.is_failing = true));
    assert!(!world.propose(world.leader().unwrap()).await);
    sleep(ms(10_000)).await;
    (0..3).for_each(|rank| world.disk(rank, |disk| disk.is_failing = false));
    assert_within(world.commit().await, 3000);
}

#[tokio::test(start_paused = true)]
async fn syncs_of_several_seconds_cause_no_elections() {
    for sync_ms in [[6000; 3], [3, 6000, 6000], [6000, 3, 2000]] {
        let world = World::new(4, 3, 0);
        (0..).zip(sync_ms).for_each(|(rank, sync_ms)| world.disk(rank, |disk| disk.sync_ms = sync_ms));
        world.start_all();
        for _ in 0..10 {
            world.commit().await;
        }
        assert_eq!(world.reigns(), 1);
        kill_leader(&world);
        for _ in 0..10 {
            world.commit().await;
        }
        assert_eq!(world.reigns(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn delays_longer_than_the_lease_cause_no_storm() {
    let world = World::founded(8, 5).await;
    world.set(|conditions| conditions.delay_max_ms = 1200);
    for _ in 0..100 {
        world.commit().await;
    }
    assert!(world.reigns() <= 3, "{} leaders", world.reigns());
}

#[tokio::test(start_paused = true)]
async fn garbage_is_answered_and_changes_nothing() {
    let world = World::founded(3, 3).await;
    let mut random = fastrand::Rng::with_seed(1);
    for length in 0..3000 {
        let mut garbage: Vec<_> = (0..length / 30).map(|_| random.u8(..) >> random.u8(..8)).collect();
        // With a true checksum, it reaches the decoder.
        if length % 2 == 0 {
            garbage.insert(0, 2);
            garbage.extend(xxhash_rust::xxh3::xxh3_64_with_seed(&garbage, 0).to_le_bytes());
        }
        world.council(length % 3).unwrap().handle(garbage).await;
    }
    world.commit().await;
    assert_eq!(world.reigns(), 1);
}
