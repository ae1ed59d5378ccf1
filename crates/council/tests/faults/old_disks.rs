//! Old copies of disks, revived because no quorum runs. `COUNCIL_SEEDS=first..end` chooses the seeds.

use fastrand::Rng;
use thresh_council::Standing;
use tokio::time::sleep;

use crate::seeded::{for_each_seed, keep_proposing};
use crate::world::{World, ms};

#[tokio::test(start_paused = true)]
async fn an_old_disk_catches_up_before_it_votes() {
    for (ignorant, forgetful) in (0..3).flat_map(|rank| [(rank, (rank + 1) % 3), (rank, (rank + 2) % 3)]) {
        let world = World::founded(3, 3).await;
        let old = world.disk(forgetful, |disk| disk.blob.clone());
        world.isolate(ignorant);
        world.commit().await;
        (0..3).for_each(|rank| world.kill(rank));
        world.disk(forgetful, |disk| disk.blob = old);
        world.set(|conditions| conditions.cuts.clear());
        world.start_all();
        world.commit().await;
        (0..3).for_each(|rank| world.kill(rank));
    }
}

#[tokio::test(start_paused = true)]
async fn a_voter_whose_commands_were_undone_in_its_absence_follows_the_others() {
    for (survivor, undone, since) in
        (0..3).flat_map(|rank| [(1, 1), (1, 5), (5, 1), (50, 1), (1, 50), (50, 50)].map(|(a, b)| (rank, a, b)))
    {
        let world = World::founded(3, 3).await;
        let old = world.set(|conditions| conditions.disks.clone());
        // The new history's first election has had its like in the one that is undone.
        (0..3).for_each(|rank| world.kill(rank));
        world.start_all();
        for _ in 0..undone {
            world.commit().await;
        }
        sleep(ms(300)).await;
        world.isolate(survivor);
        for rank in (0..3).filter(|&rank| rank != survivor) {
            world.kill(rank);
            world.disk(rank, |disk| *disk = old[rank as usize].clone());
        }
        sleep(ms(5000)).await;
        world.begin_job(0);
        world.forgive(survivor);
        world.start_all();
        for _ in 0..since {
            world.commit().await;
        }
        world.end_audit();
        world.set(|conditions| conditions.cuts.clear());
        assert!(agree(&world).await, "no leader with survivor {survivor}, {undone} undone and {since} since");
        (0..3).for_each(|rank| world.kill(rank));
    }
}

#[test]
fn whatever_old_disks_undo_the_voters_come_to_agree() {
    let (mut runs, mut led) = (0, 0);
    for_each_seed(async |seed| {
        runs += 1;
        led += usize::from(relapse(seed).await);
    });
    println!("{led} of {runs} had a leader in the end");
    assert!(2 * led > runs);
}

/// Takes any nodes back to any earlier disk, again and again. That may leave too few seats for a leader.
async fn relapse(seed: u64) -> bool {
    let mut random = Rng::with_seed(seed);
    let (nodes, seeds) = random.choice([(2, 2), (3, 3), (4, 3), (5, 5), (6, 5)]).unwrap();
    let world = World::founded(nodes, seeds).await;
    world.end_audit();
    (0..nodes).for_each(|rank| drop(tokio::spawn(keep_proposing(world.clone(), rank))));
    let mut backups = Vec::new();
    for _ in 0..random.u32(1..5) {
        backups.push(world.set(|conditions| conditions.disks.clone()));
        sleep(ms(random.u64(..8000))).await;
        let (survivor, old) = (random.u32(..nodes), random.choice(&backups).unwrap());
        if random.bool() {
            world.isolate(survivor);
        }
        for rank in (0..nodes).filter(|&rank| rank != survivor) {
            world.kill(rank);
            if random.u32(..4) > 0 {
                world.disk(rank, |disk| *disk = old[rank as usize].clone());
            }
        }
        world.start_all();
        sleep(ms(random.u64(..8000))).await;
        world.set(|conditions| conditions.cuts.clear());
    }
    let is_led = agree(&world).await;
    (0..nodes).for_each(|rank| world.kill(rank));
    is_led
}

/// Gives whether there is a leader once all has settled. If so, its voters must have its ledger.
async fn agree(world: &World) -> bool {
    sleep(ms(30_000)).await;
    let Some(leader) = world.leader() else { return false };
    assert!(world.propose(leader).await, "the leader commits nothing");
    let Standing { voters, ledger, is_whole, .. } = world.standing(leader);
    sleep(ms(200)).await;
    assert!(is_whole, "a voter does not answer");
    for voter in voters {
        assert!(world.standing(voter).ledger.0.starts_with(&ledger.0), "voter {voter} has another ledger");
    }
    true
}
