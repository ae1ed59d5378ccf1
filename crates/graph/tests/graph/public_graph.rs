//! Tests what later stages rely on: ids, links, flags, and sending records to a unitig.

use fastrand::Rng;
use thresh_dna::with_width;
use thresh_exchange::Team;
use thresh_graph::{Sequence, UnitigEnd, UnitigGraph};
use thresh_reference::{End, Reads};
use thresh_rules::Rules;
use thresh_shuffle::all_to_all;

use crate::contigs::{options, sequence};
use crate::hostile::{KS, hostile_read, random_letters};
use crate::toy::{self, Layout};

/// Compares every unitig of the cleaned graph with the reference's. Returns how many were left out as likely errors.
fn check<const W: usize>(reads: &[Vec<u8>], k: usize, layout: Layout) -> usize {
    let options = options(&[k], Some(2), 2 * k);
    let (whole, expected_rules) = thresh_reference::cleaned_graph(&Reads::from_letters(reads), &options, k);
    let expected = whole.clone().filtered(&expected_rules, None);
    let expected_links = expected.links();

    let (table, spectrum) = toy::count::<W>(reads, k);
    let rules = Rules::new(&options, k, &spectrum);

    let saved = toy::with_cleaned_graph(&table, &rules, None, layout, |team, graph| {
        let links = graph.links(team).unwrap();
        assert_same_unitigs(team, &graph, &expected);
        let links: Vec<_> = graph.buckets().into_iter().map(|bucket| links.bucket(bucket).unwrap()).collect();
        for id in graph.ids().local() {
            let links = &links[local_bucket(&graph, id)];
            for (end, expected_end) in UnitigEnd::both(id).into_iter().zip(End::both(id as usize)) {
                let wanted: Vec<_> = expected_links.of(expected_end).iter().map(|to| to.index() as u64).collect();
                assert_eq!(links.of(end).iter().map(|to| to.number()).collect::<Vec<_>>(), wanted);
            }
        }
        assert_linked_ends_overlap(team, &graph);
        (0..graph.portions()).map(|index| graph.portion(index).unwrap()).collect::<Vec<_>>()
    });

    // A team of another size gives the same ids to a graph that it restores.
    let saved = saved.concat();
    Team::run_in_memory(layout.nodes + 1, 1, |team| {
        let own: Vec<_> = saved.iter().skip(team.rank()).step_by(team.size()).cloned().collect();
        assert_same_unitigs(
            team,
            &UnitigGraph::restore(team, k, own.len(), |index| Ok(own[index].clone())).unwrap(),
            &expected,
        );
    });

    // Without a least length, the filter leaves out just the likely errors.
    for min_len in [0, options.min_contig_len] {
        let filtered = whole.clone().filtered(&expected_rules, Some(min_len));
        let inspect = |team: &Team, graph| assert_same_unitigs(team, &graph, &filtered);
        toy::with_cleaned_graph(&table, &rules, Some(min_len), layout, inspect);
    }
    whole.unitigs.len() - expected.unitigs.len()
}

fn local_bucket(graph: &UnitigGraph, id: u64) -> usize {
    graph.ids().bucket_of(id) as usize % graph.ids().local_buckets()
}

fn assert_same_unitigs(team: &Team, graph: &UnitigGraph, expected: &thresh_reference::UnitigGraph) {
    assert_eq!(graph.ids().total(), expected.unitigs.len() as u64);
    let buckets: Vec<_> = graph.buckets().into_iter().map(|bucket| graph.bucket(bucket).unwrap()).collect();
    let in_buckets = buckets.iter().flat_map(|bucket| bucket.iter());
    assert!(in_buckets.map(|unitig| unitig.id).eq(graph.ids().local()));
    for (index, id) in graph.ids().local().enumerate() {
        let (unitig, wanted) = (buckets[local_bucket(graph, id)].get(id), &expected.unitigs[id as usize]);
        assert_eq!((&unitig.sequence.bases().collect(), unitig.total_count), (&wanted.bases, wanted.total_count));
        assert_eq!(graph.ids().locate(id), (team.rank(), index));
    }
}

/// Sends each unitig along its links, as a stage would, and checks where it arrives that the two overlap by k-1 bases.
fn assert_linked_ends_overlap(team: &Team, graph: &UnitigGraph) {
    let (ids, links, overlap) = (graph.ids(), graph.links(team).unwrap(), graph.k() - 1);
    let (sent, inbox) = all_to_all(team, ids.layout(team, 10 * ids.total()), graph.buckets(), |bucket, outbox| {
        let (links, mut sent) = (links.bucket(bucket)?, 0);
        for unitig in graph.bucket(bucket)?.iter() {
            for (from, &to) in
                UnitigEnd::both(unitig.id).into_iter().flat_map(|from| links.of(from).iter().map(move |to| (from, to)))
            {
                outbox.send(ids.bucket_of(to.unitig()), &(from, to, unitig.towards(from)))?;
                sent += 1;
            }
        }
        Ok(sent)
    })
    .unwrap();
    let received = inbox.map(team, |bucket| {
        let (unitigs, links, mut received) = (graph.bucket(bucket.index)?, links.bucket(bucket.index)?, 0);
        for (from, to, before) in bucket.records::<(UnitigEnd, UnitigEnd, Sequence)>() {
            assert!(ids.of_local_bucket(bucket.index).contains(&to.unitig()) && links.of(to).contains(&from));
            let after = unitigs.get(to.unitig()).towards(to.opposite());
            assert!(before.bases().skip(before.len() - overlap).eq(after.bases().take(overlap)));
            received += 1;
        }
        Ok(received)
    });
    assert_eq!(
        sent.iter().sum::<usize>(),
        received.unwrap().iter().sum::<usize>(),
        "a link is listed at both of its ends"
    );
}

#[test]
fn hostile_graphs_have_the_ids_links_and_flags_of_the_reference() {
    let mut likely_errors = 0;
    for seed in 0..180 {
        let (mut rng, k) = (Rng::with_seed(seed), KS[seed as usize % KS.len()]);
        let mut genome = Vec::new();
        for _ in 0..rng.usize(1..6) {
            genome.push(hostile_read(&mut rng, k, &genome));
        }
        let layout = Layout { partitions: 5, nodes: [1, 3, 8][rng.usize(..3)], threads: rng.usize(1..=2), seed };
        likely_errors += with_width!(k, W => check::<W>(&sequence(&mut rng, &genome, k), k, layout));
    }
    assert!(likely_errors > 20, "only {likely_errors} unitigs were left out as likely errors");
}

#[test]
fn a_graph_of_many_buckets_has_the_ids_links_and_flags_of_the_reference() {
    let mut rng = Rng::with_seed(1);
    let mut reads = Vec::new();
    for _ in 0..25_000 {
        // The two reads differ only in their last base, so they make a fork of three unitigs.
        let stem = random_letters(&mut rng, 22);
        reads.extend([b"A", b"C"].repeat(3).iter().map(|last| [&stem[..], &last[..]].concat()));
    }
    check::<1>(&reads, 21, Layout { partitions: 50, nodes: 2, threads: 2, seed: 1 });
}
