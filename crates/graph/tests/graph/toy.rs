//! A small stand-in for the k-mer table. It partitions junctions by a seeded hash, and builds the graph as the cluster
//! does.

use std::collections::BTreeMap;
use std::io;

use thresh_dna::{Kmer, LETTERS, Solid, Spectrum, mix};
use thresh_exchange::Team;
use thresh_graph::{
    Changes, Compactor, Fragments, KmerChecksum, KmerTable, Lookup, Sequences, Text, UnitigGraph, Unitigs, clean, join,
    link,
};
use thresh_rules::{Carrying, JunctionCounts, Options, Rules};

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

    fn partition<const W: usize>(
        self,
        kmers: &[(Kmer<W>, u64)],
        k: usize,
        table: Option<&Table<W>>,
    ) -> Vec<Vec<Solid<W>>> {
        let mut partitions = vec![Vec::new(); self.partitions];
        for &(kmer, count) in kmers {
            let owners = [kmer.prefix(k - 1), kmer.suffix()].map(|junction| self.partition_of(junction, k));
            let owner = owners[(mix(kmer.digest() ^ self.seed) & 1) as usize];
            for &partition in &owners[..if owners[0] == owners[1] { 1 } else { 2 }] {
                let foreign = owners.map(|other| other != partition);
                partitions[partition].push(Solid {
                    kmer,
                    count,
                    strand_excess: table.map_or(0, |table| table[&kmer].2.unsigned_abs()),
                    foreign,
                    owned: partition == owner,
                    carried: table.is_some_and(|table| table[&kmer].1),
                });
            }
        }
        partitions
    }
}

/// The count of each canonical k-mer, whether it is carried, and its reads on one strand less those on the other.
pub type Table<const W: usize> = BTreeMap<Kmer<W>, (u64, bool, i32)>;

pub fn count<const W: usize>(reads: &[Vec<u8>], k: usize) -> (Table<W>, Spectrum) {
    let (mut table, mut spectrum) = (Table::<W>::new(), Spectrum::default());
    for kmer in reads.iter().flat_map(|read| read.windows(k)).map(|letters| Kmer::from_letters(letters).unwrap()) {
        let entry = table.entry(kmer.canonical(k)).or_default();
        (entry.0, entry.2) = (entry.0 + 1, entry.2 + if kmer == kmer.canonical(k) { 1 } else { -1 });
    }
    table.values().for_each(|entry| spectrum.add(entry.0, 1));
    (table, spectrum)
}

/// One node's view of a table. It panics if it is asked what only another node would know.
struct NodeTable<'a, const W: usize> {
    table: &'a Table<W>,
    k: usize,
    layout: Layout,
    rank: usize,
}

impl<const W: usize> KmerTable<W> for NodeTable<'_, W> {
    fn partition_of(&self, junction: Kmer<W>) -> u64 {
        self.layout.partition_of(junction, self.k) as u64
    }

    fn holder_of(&self, partition: u64) -> usize {
        partition as usize % self.layout.nodes
    }

    fn open(&self, partition: u64, visit: &mut dyn FnMut(&mut Lookup<W>)) -> io::Result<()> {
        assert_eq!(self.holder_of(partition), self.rank);
        visit(&mut |junction| {
            if self.partition_of(junction) != partition {
                return Err(self.partition_of(junction));
            }
            let known: [_; 8] = std::array::from_fn(|at| {
                let entering = junction.predecessor(at as u8 % 4, self.k);
                let kmer = if at < 4 { entering } else { entering.successor(at as u8 % 4, self.k) };
                self.table.get(&kmer.canonical(self.k)).copied().unwrap_or_default()
            });
            Ok(JunctionCounts { counts: known.map(|known| known.0), carried: known.map(|known| known.1) })
        });
        Ok(())
    }
}

pub struct Assembly {
    /// `contigs.fa`, `graph.gfa` and `alternates.fa`.
    pub files: [Vec<u8>; 3],
    pub join_rounds: u32,
    /// The number of contigs on each node.
    pub shares: Vec<usize>,
    pub changes: Changes,
    /// The letters of the unitigs that a further round would take up.
    pub carried: Vec<Vec<u8>>,
}

/// The unitigs of distinct canonical k-mers.
pub fn assemble<const W: usize>(kmers: &[(Kmer<W>, u64)], k: usize, layout: Layout) -> Assembly {
    run(kmers, k, layout, None, |team, unitigs| (unitigs.into_graph::<W>(team).unwrap(), Changes::default()))
}

/// Cleans the graph of one round. The last has a `min_len`.
pub fn assemble_clean<const W: usize>(
    table: &Table<W>,
    rules: &Rules,
    min_len: Option<usize>,
    layout: Layout,
) -> Assembly {
    run(&graph_kmers(table, rules), rules.k, layout, Some((table, rules)), |team, unitigs| {
        let (graph, (_, changes)) = clean::<W>(team, unitigs, rules, min_len).unwrap().finish(Vec::new()).unwrap();
        (graph, if team.rank() == 0 { changes } else { Changes::default() })
    })
}

/// Calls `inspect` on each node with its share of the cleaned graph, and returns the results in the order of ranks.
pub fn with_cleaned_graph<const W: usize, T: Send>(
    table: &Table<W>,
    rules: &Rules,
    min_len: Option<usize>,
    layout: Layout,
    inspect: impl Fn(&Team, UnitigGraph) -> T + Sync,
) -> Vec<T> {
    with_graph(&graph_kmers(table, rules), rules.k, layout, Some((table, rules)), |team, unitigs, _| {
        inspect(team, clean::<W>(team, unitigs, rules, min_len).unwrap().finish(Vec::new()).unwrap().0)
    })
}

fn graph_kmers<const W: usize>(table: &Table<W>, rules: &Rules) -> Vec<(Kmer<W>, u64)> {
    let in_graph = table.iter().filter(|(_, (count, carried, _))| *count >= rules.min_count || *carried);
    in_graph.map(|(&kmer, &(count, ..))| (kmer, count)).collect()
}

/// Builds the graph of distinct canonical k-mers, and calls `next` on each node with its share and the rounds of gluing.
fn with_graph<const W: usize, T: Send>(
    kmers: &[(Kmer<W>, u64)],
    k: usize,
    layout: Layout,
    rescue: Option<(&Table<W>, &Rules)>,
    next: impl Fn(&Team, Unitigs, u32) -> T + Sync,
) -> Vec<T> {
    let partitions = layout.partition(kmers, k, rescue.map(|(table, _)| table));

    // One seed in three gives the nodes no memory at all, so that everything spills, and another gives them little.
    let pool_bytes = [u64::MAX, 0, 20_000][layout.seed as usize % 3];
    Team::run_with_pools(layout.nodes, layout.threads, pool_bytes, |team| {
        if layout.seed % 2 == 1 {
            team.set_shares(&[32, 5, 20, 1].repeat(team.size())[..team.size()]);
        }
        if let Some(&bytes) = [0, 500, 5000].get(layout.seed as usize % 5) {
            team.set_most_gathered_bytes(bytes);
        }
        let (shards, mut compactor) = (3 * team.size(), Compactor::<W>::new(k));
        let compact = |shard: usize| {
            let mut fragments = Fragments::new(team.pool());
            for solids in partitions.iter().skip(shard).step_by(shards) {
                compactor.compact(solids, &mut fragments).unwrap();
            }
            fragments.finish().unwrap()
        };
        let own: Vec<_> = (team.rank()..shards).step_by(team.size()).map(compact).collect();
        let own: Vec<_> = own.iter().collect();
        let rescue = rescue.map(|(table, rules)| (rules, NodeTable { table, k, layout, rank: team.rank() }));
        let rescue = rescue.as_ref().map(|(rules, table)| (*rules, table as _));
        let (unitigs, join_rounds) = join::<W>(team, link::<W>(team, k, &own, None, rescue).unwrap()).unwrap();
        next(team, unitigs, join_rounds)
    })
}

/// Builds the graph, refines it and writes it. Also checks that no k-mer is lost or invented on the way.
fn run<const W: usize>(
    kmers: &[(Kmer<W>, u64)],
    k: usize,
    layout: Layout,
    rescue: Option<(&Table<W>, &Rules)>,
    refine: impl Fn(&Team, Unitigs) -> (UnitigGraph, Changes) + Sync,
) -> Assembly {
    let with_paths = rescue.is_some();
    let nodes = with_graph(kmers, k, layout, rescue, |team, unitigs, join_rounds| {
        let (graph, changes) = refine(team, unitigs);
        let mut carried = Vec::new();
        for chunk in graph.chunks() {
            carried.extend(
                chunk
                    .read()
                    .unwrap()
                    .carried_on(Carrying { k, next_k: k, cleans: true })
                    .map(|it| it.bases().map(|base| LETTERS[usize::from(base)]).collect()),
            );
        }
        let sequences =
            if with_paths { Sequences::of_unitigs(team, &graph).unwrap() } else { Sequences::plain_unitigs(&graph) };
        assert_eq!(sequences.accounted_for, sequences.listed);
        let (contigs, options) = (&sequences.contigs, &Options { unitigs: !with_paths, ..Options::DEFAULT });
        let texts = [Text::of_contigs(team, contigs, options), Text::of_graph(team, &graph, contigs, options)];
        let [fasta, gfa] = texts.map(|text| text.unwrap().to_vec().unwrap());
        let alternates =
            sequences.alternates.as_ref().map(|it| Text::of_alternates(team, it, contigs, options).unwrap());
        let files = [fasta, gfa, alternates.map_or(Vec::new(), |text| text.to_vec().unwrap())];
        let all = team.all_reduce(graph.kmer_checksum(team).unwrap(), |a, b| a + b).unwrap();
        assert!(!with_paths || sequences.kmers == all);
        (files, graph.kmer_checksum(team).unwrap(), changes, join_rounds, contigs.names().local().count(), carried)
    });

    let changes = nodes.iter().fold(Changes::default(), |sum, node| sum + node.2);
    let before: KmerChecksum = kmers.iter().map(|(kmer, _)| KmerChecksum { kmers: 1, checksum: kmer.digest() }).sum();
    let after: KmerChecksum = nodes.iter().map(|node| node.1).sum();
    assert_eq!(before + changes.rescued, after + changes.removed);
    Assembly {
        files: [0, 1, 2].map(|file| nodes.iter().flat_map(|node| node.0[file].clone()).collect()),
        join_rounds: nodes[0].3,
        shares: nodes.iter().map(|node| node.4).collect(),
        changes,
        carried: nodes.into_iter().flat_map(|node| node.5).collect(),
    }
}
