//! Random faults under load. `COUNCIL_SEEDS=first..end` chooses the seeds.

use fastrand::Rng;
use thresh_council::Council;
use tokio::time::sleep;

use crate::world::{World, ms};

#[test]
fn no_command_is_lost_and_progress_resumes() {
    for_each_seed(endure);
}

pub fn for_each_seed(mut run: impl AsyncFnMut(u64)) {
    let seeds = std::env::var("COUNCIL_SEEDS").unwrap_or("0..8".into());
    let (first, end) = seeds.split_once("..").expect("COUNCIL_SEEDS is a range");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        runtime.block_on(run(seed));
    }
}

/// Any faults at all that leave the disks intact; then calm; then one disk lost or rolled back; and again.
async fn endure(seed: u64) {
    let mut random = Rng::with_seed(seed);
    let (nodes, seeds) = random.choice([(1, 1), (2, 2), (3, 3), (4, 3), (7, 3), (5, 5), (9, 5)]).unwrap();
    let world = World::new(nodes, seeds, random.u64(..));
    let hosts = random.u32(1..=nodes);
    world.set(|conditions| conditions.hosts = (0..nodes).map(|_| random.u32(..hosts)).collect());
    world.start_all();
    for rank in 0..nodes {
        tokio::spawn(keep_proposing(world.clone(), rank));
    }
    for _ in 0..2 {
        let old = world.set(|conditions| conditions.disks.clone());
        for _ in 0..25 {
            let gap_max = random.choice([10, 200, 3000]).unwrap();
            sleep(ms(random.u64(..gap_max))).await;
            strike(&world, &mut random);
        }
        calm(&world).await;
        if nodes > 1 {
            let victim = random.choice(world.voters()).unwrap();
            world.kill(victim);
            world.disk(victim, |disk| disk.blob = old[victim as usize].blob.clone().filter(|_| random.bool()));
            calm(&world).await;
        }
    }
    (0..nodes).for_each(|rank| world.kill(rank));
}

pub async fn keep_proposing(world: World, rank: u32) {
    loop {
        world.propose(rank).await;
        sleep(ms(150)).await;
    }
}

fn strike(world: &World, random: &mut Rng) {
    let other = random.u32(..world.nodes);
    let victim = world.leader().filter(|_| random.bool()).unwrap_or(random.u32(..world.nodes));
    match random.u32(..13) {
        0 => world.kill(victim),
        1 | 2 => {
            world.kill(victim);
            world.start(victim);
        }
        3 => (0..world.nodes).for_each(|rank| world.kill(rank)),
        4 | 5 => world.start_all(),
        6 => world.isolate(victim),
        7 => world.set(|conditions| conditions.cuts.extend(random.choice([(victim, other), (other, victim)]))),
        8 => world.set(|conditions| conditions.cuts.clear()),
        9 => world.disk(victim, |disk| disk.sync_ms = random.choice([1, 30, 400, 3000]).unwrap()),
        10 => world.disk(victim, |disk| disk.is_failing ^= true),
        11 => world.set(|conditions| {
            conditions.delay_max_ms = random.choice([1, 20, 500]).unwrap();
            conditions.mishap_percent = random.choice([0, 2, 10]).unwrap();
        }),
        _ => {}
    }
    if let Some(council) = world.council(other) {
        council.suspect_leader(victim);
    }
}

/// Ends all faults, and demands progress and a full set of voters that have caught up.
async fn calm(world: &World) {
    world.set(|conditions| {
        conditions.cuts.clear();
        (conditions.delay_max_ms, conditions.mishap_percent) = (1, 0);
        conditions.disks.iter_mut().for_each(|disk| (disk.sync_ms, disk.is_failing) = (3, false));
    });
    world.start_all();
    world.commit().await;
    sleep(ms(25_000)).await;
    world.commit().await;
    let (voters, ledger) = (world.voters(), world.standing(world.leader().unwrap()).ledger);
    sleep(ms(200)).await;
    assert!(voters.len() >= world.nodes.min(3) as usize, "the voters are {voters:?}");
    assert!(voters.iter().all(|&voter| world.standing(voter).ledger.0.starts_with(&ledger.0)), "a voter lags");
}
