use std::collections::BTreeSet;

use super::*;

/// The placements of all members of a team with these nodes. `at` gives the host and the rack of a node.
fn team(nodes: &[usize], origin: Origin, at: impl Fn(usize) -> (usize, usize)) -> Vec<Placement> {
    let location = |&node: &usize| Location { host: at(node).0.to_string(), rack: Some(at(node).1.to_string()) };
    let locations = Vec::from_iter(nodes.iter().map(location));
    (0..nodes.len()).map(|rank| Placement::new(rank, nodes, &locations, &[], origin)).collect()
}

/// The ranks that hold each of 48 batches of every member.
fn holders(team: &[Placement], copies: usize) -> Vec<Vec<usize>> {
    let of = |it: &Placement, turn| [vec![it.rank], it.targets(&[it.rank], copies, turn)].concat();
    team.iter().flat_map(|it| (0..48).map(move |turn| of(it, turn))).collect()
}

/// The most copies that any member is sent, over the mean.
fn unevenness(team: &[Placement]) -> f64 {
    let mut held = vec![0; team.len()];
    holders(team, 2).iter().for_each(|it| held[it[1]] += 1);
    f64::from(*held.iter().max().unwrap()) / 48.0
}

#[test]
fn an_unfit_rank_holds_no_replicas_unless_it_is_the_only_other_host() {
    let partners = |rank, hosts: &str, unfit: &[usize]| {
        let locations = Vec::from_iter(hosts.chars().map(|host| Location { host: host.into(), rack: None }));
        let placement = Placement::new(rank, &[0, 1, 2], &locations, unfit, Origin::Streams);
        Vec::from_iter((0..placement.partners().len()).flat_map(|turn| placement.targets(&[rank], 2, turn)))
    };
    assert_eq!([0, 1, 2].map(|rank| partners(rank, "abc", &[1])), [vec![2], vec![2, 0], vec![0]]);
    assert_eq!(partners(0, "aab", &[2]), [2]);
    assert_eq!(partners(0, "aaa", &[0, 1]), [2]);
}

#[test]
fn copies_leave_the_rack_or_host_and_are_spread_evenly() {
    for (nodes, per_host, per_rack) in [(2, 2, 2), (8, 8, 8), (40, 1, 40), (60, 20, 60), (120, 2, 40), (64, 1, 16)] {
        let at = |node: usize| (node / per_host, node / per_rack);
        let team = team(&Vec::from_iter(0..nodes), Origin::Files, at);
        for holders in holders(&team, 2) {
            let [first, second] = holders[..] else { panic!("{holders:?}") };
            assert!(first != second && (at(first).0 != at(second).0 || per_host == nodes));
            assert!(at(first).1 != at(second).1 || per_rack == nodes);
        }
        assert_eq!(unevenness(&team), 1.0, "{nodes} nodes");
    }
}

#[test]
fn few_pairs_of_hosts_share_a_batch_however_the_racks_lie_and_the_team_changes() {
    let mut rng = fastrand::Rng::with_seed(52);
    for (size, most_percent, most_after_losses) in [(16, 16, 25), (64, 7, 9), (240, 2, 2)] {
        let scattered = Vec::from_iter((0..size).map(|_| rng.usize(..4)));
        let layouts: [&dyn Fn(usize) -> usize; 5] =
            [&|_| 0, &|it| 4 * it / size, &|it| 2 * it / size, &|it| it % 4, &|it| scattered[it]];
        for (layout, rack) in layouts.into_iter().enumerate() {
            let (mut nodes, mut pairs) = (Vec::from_iter(0..size), BTreeSet::new());
            for most in [most_percent, most_after_losses, most_after_losses] {
                for holders in holders(&team(&nodes, Origin::Files, |it| (it, rack(it))), 2) {
                    let [a, b] = [0, 1].map(|copy| nodes[holders[copy]]);
                    assert!(layout == 0 || rack(a) != rack(b));
                    pairs.insert((a.min(b), a.max(b)));
                }
                let all = nodes.len() * (nodes.len() - 1) / 2;
                assert!(100 * pairs.len() <= most * all, "{} of {all} pairs in layout {layout}", pairs.len());
                let lost = nodes.remove(rng.usize(..nodes.len()));
                pairs.retain(|&(a, b)| a != lost && b != lost);
            }
        }
    }
}

#[test]
fn hosts_with_consecutive_numbers_share_nothing() {
    for size in LEAST_HOSTS_ON_A_RING..70 {
        let team = team(&Vec::from_iter(0..size), Origin::Files, |it| (it, 0));
        assert!(holders(&team, 2).iter().all(|it| it[0].abs_diff(it[1]) >= (size / 7).max(2)), "{size} hosts");
    }
}

#[test]
fn three_copies_are_on_three_hosts_and_in_two_racks_and_are_restored_from_any_of_them() {
    let mut rng = fastrand::Rng::with_seed(3);
    for _ in 0..100 {
        let (size, per_host, racks) = (rng.usize(1..30), rng.usize(1..4), rng.usize(1..4));
        let racks = Vec::from_iter((0..size).map(|_| rng.usize(..racks)));
        let at = |node: usize| (node / per_host, racks[node / per_host]);
        let spread = |nodes: &[usize]| {
            let count = |of: &dyn Fn(usize) -> usize| distinct(nodes.iter().map(|&it| of(it))).len();
            [count(&|it| it).min(3), count(&|it| at(it).0).min(3), count(&|it| at(it).1).min(2)]
        };
        let nodes = Vec::from_iter(0..size);
        let team = team(&nodes, Origin::Streams, at);
        for mut holders in holders(&team, 3) {
            assert!(holders.len() <= 3 && spread(&holders) == spread(&nodes), "{holders:?}");
            rng.shuffle(&mut holders);
            holders.truncate(rng.usize(1..3));
            holders.extend(team[holders[0]].targets(&holders, 3, rng.usize(..9)));
            assert_eq!(spread(&holders), spread(&nodes));
        }
    }
}

#[test]
fn a_small_rack_is_not_swamped_and_may_still_be_lost() {
    for (size, small) in [(16, 1), (16, 3), (16, 4), (16, 6), (64, 5), (64, 16), (64, 30)] {
        let team = team(&Vec::from_iter(0..size), Origin::Files, |it| (it, usize::from(it < small)));
        assert!(holders(&team, 2).iter().all(|it| it.iter().any(|&node| node >= small)));
        let most = if 4 * small < size { 1.5 } else { 0.5 + (size - small) as f64 / small as f64 };
        assert!(unevenness(&team) <= most, "{small} of {size}: {}", unevenness(&team));
    }
}

#[test]
fn a_member_that_reads_for_many_has_as_many_partners() {
    let reader = team(&Vec::from_iter(0..16), Origin::Files, |it| (it, 0)).remove(0);
    assert_eq!(reader.partners().len(), 2);
    assert_eq!(reader.over_hosts(8).partners().len(), 8);
}

#[test]
fn a_slow_host_is_sent_no_copies_if_its_partners_have_enough_others() {
    for (hosts, speed, is_passed_over) in [(64, 24, true), (64, 25, false), (5, 8, true), (12, 8, false)] {
        let speeds = Vec::from_iter((0..hosts).map(|rank| if rank == 3 { speed } else { 32 }));
        let before = team(&Vec::from_iter(0..hosts), Origin::Files, |node| (node, 0));
        let after = Vec::from_iter(before.iter().map(|it| it.clone().without_slow_partner(&speeds)));
        for copies in [2, 3] {
            let all = holders(&after, copies);
            assert_eq!(all.iter().all(|it| !it[1..].contains(&3)), is_passed_over, "{hosts} hosts");
            assert!(all.iter().all(|it| it.len() == copies && before[0].are_enough(it, copies)));
            assert!(all.iter().all(|it| it[1..].iter().all(|rank| before[it[0]].partners().contains(rank))));
        }
        assert!(unevenness(&after) <= 4.0 / 3.0);
    }
}
