//! A toy table: it partitions junctions by a seeded hash, and drives the graph phases as the cluster does.

use thresh_dna::{Kmer, Solid, mix};
use thresh_exchange::Team;
use thresh_graph::{Compactor, Fragments, Printer, join, link, render};

/// How the work is spread.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    pub partitions: usize,
    pub nodes: usize,
    pub threads: usize,
    pub seed: u64,
}

pub struct Assembly {
    /// `contigs.fa` and `graph.gfa`.
    pub files: [Vec<u8>; 2],
    pub join_rounds: u32,
    /// The number of contigs on each node.
    pub shares: Vec<usize>,
}

fn partition<const W: usize>(kmers: &[(Kmer<W>, u64)], k: usize, layout: Layout) -> Vec<Vec<Solid<W>>> {
    let mut partitions = vec![Vec::new(); layout.partitions];
    for &(kmer, count) in kmers {
        let other = kmer.reverse_complement(k);
        let strands = [[kmer.prefix(k - 1), other.suffix()], [kmer.suffix(), other.prefix(k - 1)]];
        let homes = strands.map(|[one, other]| mix(one.min(other).digest() ^ layout.seed) as usize % layout.partitions);
        let owner = homes[(mix(kmer.digest() ^ layout.seed) & 1) as usize];
        for &home in &homes[..if homes[0] == homes[1] { 1 } else { 2 }] {
            let foreign = homes.map(|other| other != home);
            partitions[home].push(Solid { kmer, count, foreign, owned: home == owner, carried: false });
        }
    }
    partitions
}

/// Assembles distinct canonical k-mers, and checks the census and the announced sizes on the way.
pub fn assemble<const W: usize>(kmers: &[(Kmer<W>, u64)], k: usize, layout: Layout) -> Assembly {
    let mut shards = vec![Fragments::default(); 3 * layout.nodes];
    let mut compactor = Compactor::<W>::new(k);
    for (index, solids) in partition(kmers, k, layout).iter().enumerate() {
        compactor.compact(solids, &mut shards[index % (3 * layout.nodes)]);
    }
    let shards: Vec<_> = shards.iter().map(|shard| Fragments::from_bytes(&shard.to_bytes())).collect();

    let nodes = Team::run_in_memory(layout.nodes, layout.threads, |team| {
        let own: Vec<_> = shards.iter().skip(team.rank()).step_by(team.size()).collect();
        let contigs = join::<W>(team, link::<W>(team, k, &own).unwrap()).unwrap();
        let text = render::<W>(team, &contigs, true).unwrap();
        let printer = Printer::new::<W>(team, &contigs, false).unwrap();
        assert!(text.fasta.iter().enumerate().all(|(piece, text)| text.len() as u64 == printer.fasta_bytes(piece)));
        (text, contigs.census(team).unwrap(), contigs.join_rounds(), contigs.lengths().count())
    });

    let add = |sum: (u64, u64), part: (u64, u64)| (sum.0 + part.0, sum.1.wrapping_add(part.1));
    let expected = kmers.iter().map(|(kmer, _)| (1, kmer.digest())).fold((0, 0), add);
    assert_eq!(nodes.iter().map(|node| node.1).fold((0, 0), add), expected, "the census");
    Assembly {
        files: [
            nodes.iter().flat_map(|node| node.0.fasta.concat()).collect(),
            nodes.iter().flat_map(|node| node.0.gfa.concat()).collect(),
        ],
        join_rounds: nodes[0].2,
        shares: nodes.iter().map(|node| node.3).collect(),
    }
}
