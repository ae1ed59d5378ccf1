//! A toy table: it partitions junctions by a seeded hash, and drives the graph phases as the cluster does.

use std::collections::BTreeMap;
use std::io;

use thresh_dna::{Kmer, Solid, mix};
use thresh_exchange::Team;
use thresh_graph::{
    Changes, Chunk, Compactor, Contigs, Fragments, KmerChecksum, KmerTable, Printer, clean, join, link,
};
use thresh_rules::{JunctionCounts, Rules};

/// How the work is spread.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    pub partitions: usize,
    pub nodes: usize,
    pub threads: usize,
    pub seed: u64,
}

impl Layout {
    fn partition_of<const W: usize>(self, junction: Kmer<W>, k: usize) -> usize {
        mix(junction.canonical(k - 1).digest() ^ self.seed) as usize % self.partitions
    }

    fn partition<const W: usize>(self, kmers: &[(Kmer<W>, u64)], k: usize) -> Vec<Vec<Solid<W>>> {
        let mut partitions = vec![Vec::new(); self.partitions];
        for &(kmer, count) in kmers {
            let homes = [kmer.prefix(k - 1), kmer.suffix()].map(|junction| self.partition_of(junction, k));
            let owner = homes[(mix(kmer.digest() ^ self.seed) & 1) as usize];
            for &home in &homes[..if homes[0] == homes[1] { 1 } else { 2 }] {
                let foreign = homes.map(|other| other != home);
                partitions[home].push(Solid { kmer, count, foreign, owned: home == owner, carried: false });
            }
        }
        partitions
    }
}

/// The count of each canonical k-mer, and whether it is carried.
pub type Table<const W: usize> = BTreeMap<Kmer<W>, (u64, bool)>;

/// One node's view of a table. It refuses what only another node or partition would know.
struct Holder<'a, const W: usize> {
    table: &'a Table<W>,
    k: usize,
    layout: Layout,
    rank: usize,
}

impl<const W: usize> KmerTable<W> for Holder<'_, W> {
    fn partition_of(&self, junction: Kmer<W>) -> u64 {
        self.layout.partition_of(junction, self.k) as u64
    }

    fn holder_of(&self, partition: u64) -> usize {
        partition as usize % self.layout.nodes
    }

    fn open(&self, partition: u64, visit: impl FnOnce(&mut dyn FnMut(Kmer<W>) -> JunctionCounts)) -> io::Result<()> {
        assert_eq!(self.holder_of(partition), self.rank);
        visit(&mut |junction| {
            assert_eq!(self.partition_of(junction), partition);
            let known: [_; 8] = std::array::from_fn(|at| {
                let entering = junction.predecessor(at as u8 % 4, self.k);
                let kmer = if at < 4 { entering } else { entering.successor(at as u8 % 4, self.k) };
                self.table.get(&kmer.canonical(self.k)).copied().unwrap_or_default()
            });
            JunctionCounts { counts: known.map(|known| known.0), carried: known.map(|known| known.1) }
        });
        Ok(())
    }

    fn reserve_memory(&self, _: u64) -> thresh_exchange::Result<()> {
        Ok(())
    }
}

pub struct Assembly {
    /// `contigs.fa` and `graph.gfa`.
    pub files: [Vec<u8>; 2],
    pub join_rounds: u32,
    /// The number of contigs on each node.
    pub shares: Vec<usize>,
    pub changes: Changes,
}

/// The unitigs of distinct canonical k-mers.
pub fn assemble<const W: usize>(kmers: &[(Kmer<W>, u64)], k: usize, layout: Layout) -> Assembly {
    run(kmers, k, layout, |_, unitigs| (unitigs, Changes::default()))
}

/// The contigs of one round. What the filter of a `last` round drops counts as removed.
pub fn assemble_clean<const W: usize>(table: &Table<W>, rules: &Rules, last: bool, layout: Layout) -> Assembly {
    let graph = table.iter().filter(|(_, (count, carried))| *count >= rules.min_count || *carried);
    let kmers: Vec<_> = graph.map(|(&kmer, &(count, _))| (kmer, count)).collect();
    run(&kmers, rules.k, layout, |team, unitigs| {
        let holder = Holder { table, k: rules.k, layout, rank: team.rank() };
        clean(team, unitigs, rules, &holder, last).unwrap()
    })
}

/// Checks the conservation of k-mers on the way.
fn run<const W: usize>(
    kmers: &[(Kmer<W>, u64)],
    k: usize,
    layout: Layout,
    refine: impl Fn(&Team, Contigs) -> (Contigs, Changes) + Sync,
) -> Assembly {
    let mut shards = vec![Fragments::default(); 3 * layout.nodes];
    let mut compactor = Compactor::<W>::new(k);
    for (index, solids) in layout.partition(kmers, k).iter().enumerate() {
        compactor.compact(solids, &mut shards[index % (3 * layout.nodes)]);
    }
    let shards: Vec<_> = shards.iter().map(|shard| Fragments::from_bytes(&shard.to_bytes())).collect();

    let nodes = Team::run_in_memory(layout.nodes, layout.threads, |team| {
        let own: Vec<_> = shards.iter().skip(team.rank()).step_by(team.size()).collect();
        let (contigs, changes) = refine(team, join::<W>(team, link::<W>(team, k, &own).unwrap()).unwrap());
        (print::<W>(team, &contigs), contigs.kmer_checksum(team).unwrap(), changes, contigs)
    });

    let changes = nodes.iter().fold(Changes::default(), |sum, node| sum + node.2);
    let before: KmerChecksum = kmers.iter().map(|(kmer, _)| KmerChecksum { kmers: 1, checksum: kmer.digest() }).sum();
    let after: KmerChecksum = nodes.iter().map(|node| node.1).sum();
    assert_eq!(before + changes.rescued, after + changes.removed);
    Assembly {
        files: [0, 1].map(|file| nodes.iter().flat_map(|node| node.0[file].clone()).collect()),
        join_rounds: nodes[0].3.join_rounds(),
        shares: nodes.iter().map(|node| node.3.chunks().iter().flat_map(Chunk::contigs).count()).collect(),
        changes,
    }
}

/// This node's part of both files. Checks the announced sizes on the way.
fn print<const W: usize>(team: &Team, contigs: &Contigs) -> [Vec<u8>; 2] {
    let printer = Printer::new::<W>(team, contigs, true).unwrap();
    let (mut fasta, mut gfa) = (Vec::new(), Vec::new());
    for piece in 0..printer.pieces() {
        let before = fasta.len();
        printer.write_fasta(piece, &mut fasta);
        assert_eq!((fasta.len() - before) as u64, printer.fasta_bytes(piece));
        printer.write_gfa(piece, &mut gfa);
    }
    [fasta, gfa]
}
