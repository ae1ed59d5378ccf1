//! Assembles accurate long reads alone, as [`thresh_rules::hifi`] describes. All reads and all seeds are in plain lists.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::convert::Infallible;

use rayon::prelude::*;
use thresh_dna::Spectrum;
use thresh_reads::Batch;
use thresh_rules::Options;
use thresh_rules::format::{GFA_HEADER, Names};
use thresh_rules::hifi::alleles::{Allele, sightings};
use thresh_rules::hifi::differences::Alternate;
use thresh_rules::hifi::graph::{Graph, Node};
use thresh_rules::hifi::layout::Draft;
use thresh_rules::hifi::overlaps::{Arc, Container, Overlaps, distinct, irreducible};
use thresh_rules::hifi::places;
use thresh_rules::hifi::purge::{Stated, purged};
use thresh_rules::hifi::seeds::{Counted, GREATEST_COUNT, Place, seeds};
use thresh_rules::hifi::spell::{Piece, Vote};
use thresh_rules::hifi::tiles::Voter;
use thresh_rules::hifi::{self, Bases, Cutter, Depth, Figures, Match, Read, ReadId, Round, Token, TooNoisy, Vertex};

use crate::contigs::{Contig, Sequences, locations};
use crate::output::Assembly;

/// The reads that are still in use.
type Reads = BTreeMap<ReadId, Read>;

/// A distinct read, as it was given.
struct Given {
    words: Vec<[u8; 8]>,
    len: usize,
    copies: u32,
    tokens: Vec<Token>,
}

impl Given {
    fn bases(&self) -> Bases<'_> {
        Bases { words: &self.words, len: self.len }
    }
}

/// Fills in the sequences and the spectrum of an assembly. `complete` adds what only short reads have.
pub(crate) fn assemble(
    batches: &[Batch],
    read_bases: u64,
    options: &Options,
    complete: impl FnOnce(Sequences) -> Sequences,
) -> Result<Assembly, TooNoisy> {
    let given = distinct_reads(batches);
    let read = |(id, it): (ReadId, &Given)| (id, Read { id, weight: it.copies, skipped: 0, tokens: it.tokens.clone() });
    let mut reads = Reads::from_iter((0..).zip(&given).map(read));
    let spectrum = Index::new(&reads, hifi::ROUNDS[0]).spectrum();
    TooNoisy::check(&spectrum)?;
    for round in hifi::ROUNDS {
        let corrected = Index::new(&reads, round).map(|read, matches, depth| read.corrected(matches, round, depth));
        reads = corrected.into_iter().filter(|(_, read)| read.is_usable()).collect();
    }
    let overlaps = Index::new(&reads, hifi::OVERLAPPING).map(|read, matches, depth| read.overlaps(matches, depth));
    let drafts = string_graph(&reads, &overlaps).lay_out(options);
    let (alleles, novel) = alleles(&drafts, &reads);
    let (drafts, ploidy) = purged(drafts, alleles, |draft| novel.contains(&draft), Stated::new(options, read_bases));
    let sequences = complete(spell(&drafts, &reads, &overlaps, &given, options)).in_order();
    let (mut figures, mut gfa, locations) = (Figures::default(), GFA_HEADER.to_vec(), locations(&sequences.contigs));
    for (name, contig) in (0..).zip(&sequences.contigs) {
        // The reference has no use for the telomeres.
        figures.add(contig.bases.len(), contig.total_count, contig.is_circular, [&[]; 2]);
        let Ok(()) =
            contig.header(name, sequences.k).write_path(&mut gfa, &Names::of_contigs(options), &[], |_, out| {
                out.extend(contig.letters().take(if options.gfa { usize::MAX } else { 0 }));
                Ok::<_, Infallible>(())
            });
        let onward = contig.origins.map(|origin| locations.get(&origin?.end.unitig())?.entered_by(origin?.end));
        contig.header(name, sequences.k).write_links(&mut gfa, &Names::of_contigs(options), onward, contig.is_circular);
    }
    Ok(Assembly {
        contigs: sequences.contigs_fasta(options),
        alternates: Some(sequences.alternates_fasta(options)),
        table: Some(sequences.table(figures.scale(ploidy), options)),
        gfa: options.gfa.then_some(gfa),
        spectrum,
        ..Assembly::default()
    })
}

/// The reads that are used, in the order of their ids.
fn distinct_reads(batches: &[Batch]) -> Vec<Given> {
    let cut = |batch: &Batch| {
        let mut cutter = Cutter::default();
        Vec::from_iter(batch.packed_reads().map(|read| {
            let mut words = Vec::new();
            let bases = Bases::pack(read.len(), |at| read.word(at), &mut words);
            let (hash, len, tokens) = (bases.hash(), bases.len, cutter.cut(bases).tokens);
            (hash, Given { words, len, copies: 1, tokens })
        }))
    };
    let mut all: Vec<_> = batches.par_iter().flat_map_iter(cut).collect();
    all.retain(|(_, read)| read.tokens.len() >= hifi::FEWEST_TOKENS);
    all.par_sort_unstable_by(|a, b| (a.0, &a.1.tokens).cmp(&(b.0, &b.1.tokens)));
    all.dedup_by(|later, earlier| {
        let is_same = (later.0, &later.1.tokens) == (earlier.0, &earlier.1.tokens);
        earlier.1.copies += u32::from(is_same);
        is_same
    });
    all.into_iter().map(|(_, read)| read).collect()
}

/// The places of all seeds of one round.
struct Index<'a> {
    reads: &'a Reads,
    round: Round,
    places: HashMap<u64, Vec<Place>>,
}

impl<'a> Index<'a> {
    fn new(reads: &'a Reads, round: Round) -> Self {
        let mut places = HashMap::<u64, Vec<Place>>::new();
        for read in reads.values() {
            for seed in seeds(&read.tokens, round.seed_len) {
                places.entry(seed.key).or_default().push(Place { read: read.id, at: seed.at });
            }
        }
        places.values_mut().for_each(|places| places.sort_unstable());
        Self { reads, round, places }
    }

    fn count(&self, key: u64) -> u32 {
        self.places[&key].len().min(GREATEST_COUNT as usize) as u32
    }

    fn spectrum(&self) -> Spectrum {
        let mut spectrum = Spectrum::default();
        self.places.keys().for_each(|&key| spectrum.add(self.count(key).into(), 1));
        spectrum
    }

    /// Gives `work` each read that thinning leaves, with its matches.
    fn map<T: Send>(&self, work: impl Fn(&Read, &[Match], Depth) -> T + Sync) -> BTreeMap<ReadId, T> {
        let (depth, seed_len) = (Depth::of(&self.spectrum()), self.round.seed_len);
        let both_strands = |read: &Read| [read.tokens.clone(), hifi::flipped(&read.tokens).collect()];
        let strands: HashMap<_, _> = self.reads.values().map(|read| (read.id, both_strands(read))).collect();
        let tokens_of = |vertex: Vertex| &strands[&vertex.read()][usize::from(vertex.is_reversed())][..];
        let listed = |key| &self.places[&key][..depth.listed(self.count(key))];
        let one = |(&id, read): (&ReadId, &Read)| {
            let all =
                seeds(&read.tokens, seed_len).into_iter().map(|seed| Counted { seed, count: self.count(seed.key) });
            let mut counted = Vec::from_iter(all.filter(|it| it.count > 1));
            counted.sort_unstable_by_key(|it| it.seed.at);
            let read = Read { weight: self.round.weight(read, &counted, depth)?, ..read.clone() };
            let chosen = depth.choose(&read.tokens, &counted, self.round);
            let matches =
                hifi::matches(&read.tokens, (&chosen, self.round), &depth.hits(id, &chosen, listed), tokens_of);
            Some((id, work(&read, &matches, depth)))
        };
        self.reads.par_iter().filter_map(one).collect()
    }
}

/// The longest container of a read among some reads.
fn container_among(overlaps: &Overlaps, is_among: impl Fn(ReadId) -> bool) -> Option<Container> {
    overlaps.containers.iter().copied().find(|it| is_among(it.vertex.read()))
}

fn string_graph(reads: &Reads, overlaps: &BTreeMap<ReadId, Overlaps>) -> Graph {
    let node = |read: &Read| {
        (
            read.id,
            Node {
                id: read.id,
                span: hifi::span(&read.tokens),
                weight: read.weight,
                support: overlaps[&read.id].support,
                copy_tenths: overlaps[&read.id].copy_tenths,
            },
        )
    };
    let mut nodes = BTreeMap::from_iter(reads.values().filter(|it| overlaps[&it.id].containers.is_empty()).map(node));
    overlaps.values().flat_map(|it| &it.contained).for_each(|id| _ = nodes.remove(id));
    let mut arcs = BTreeMap::<Vertex, Vec<Arc>>::new();
    for (id, found) in overlaps {
        if let Some(container) = container_among(found, |id| nodes.contains_key(&id)) {
            let Node { weight, .. } = nodes.get_mut(&container.vertex.read()).expect("it is among them");
            *weight = weight.saturating_add(reads[id].weight);
        }
        let among_nodes =
            found.arcs.iter().filter(|(_, arc)| nodes.contains_key(id) && nodes.contains_key(&arc.to.read()));
        for (from, arc) in among_nodes.flat_map(|&(from, arc)| [(from, arc), arc.mirrored(from)]) {
            arcs.entry(from).or_default().push(arc);
        }
    }
    arcs.values_mut().for_each(distinct);
    let onward = |vertex: Vertex| {
        (nodes[&vertex.read()].span, arcs.get(&vertex).into_iter().flatten().map(|arc| (arc.to, arc.overlap)))
    };
    let needed =
        arcs.iter().flat_map(|(&from, arcs)| irreducible(arcs, onward).into_iter().map(move |arc| (from, arc)));
    Graph::new(nodes.values().copied().collect(), needed.collect())
}

/// The alleles of all sections, and the drafts that have a pair of tokens which no longer one has.
fn alleles(drafts: &[Draft], reads: &Reads) -> (Vec<Allele>, HashSet<u32>) {
    let (mut places, mut sections) = (HashMap::<u64, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
    for share in (0..).zip(drafts).flat_map(|(number, draft)| draft.shares(number)) {
        for (key, marker) in share.markers(&reads[&share.vertex.read()].tokens) {
            places.entry(key).or_default().push(marker);
        }
    }
    places.values().flat_map(|it| sightings(it)).for_each(|it| sections.entry(it.0.section()).or_default().push(it));
    let novel = places.values().filter_map(|all| all.iter().map(|it| it.site.draft).min()).collect();
    (sections.values().filter_map(|it| Allele::of_section(it)).collect(), novel)
}

fn spell(
    drafts: &[Draft],
    reads: &Reads,
    overlaps: &BTreeMap<ReadId, Overlaps>,
    given: &[Given],
    options: &Options,
) -> Sequences {
    let members = [false, true].map(|is_alternate| {
        let drafts = drafts.iter().filter(|it| it.is_alternate == is_alternate);
        HashSet::<ReadId>::from_iter(drafts.flat_map(|it| &it.members).map(|it| it.entry.to.read()))
    });
    let mut voters = HashMap::<ReadId, Vec<(&Read, Voter)>>::new();
    for read in reads.values() {
        let container =
            members.iter().find_map(|members| container_among(&overlaps[&read.id], |id| members.contains(&id)));
        if container.is_some() || members.iter().any(|members| members.contains(&read.id)) {
            let voter = read.voter(container);
            voters.entry(voter.container.vertex.read()).or_default().push((read, voter));
        }
    }
    let mut sequences = Sequences { k: hifi::HEADER_K, contigs: Vec::new(), alternates: Vec::new(), scaffolds: None };
    // What has been spelt, each with whether its draft is an alternate, and a short one.
    let mut spelt = Vec::new();
    for ((number, draft), origins) in (0..).zip(drafts).zip(places::origins(drafts)) {
        let tiles = Vec::from_iter(draft.tiles()).into_par_iter().map_init(Cutter::default, |cutter, (tile, seats)| {
            let mut votes = Vec::new();
            for seat in seats {
                for &(&Read { id, weight, .. }, voter) in &voters[&seat.vertex.read()] {
                    let bases = given[id as usize].bases();
                    votes.extend(seat.ballot(voter).map(|ballot| Vote { id, weight, ballot, bases }));
                }
            }
            tile.spell(|id| &reads[&id].tokens, &votes, cutter)
        });
        // Each part of the draft without a break, and the visits of its tiles.
        let mut parts = vec![(Piece::default(), Vec::new())];
        for (tile, mut more) in tiles.collect::<Vec<_>>().into_iter().enumerate() {
            for (position, piece) in more.iter().enumerate() {
                sequences.alternates.extend(piece.alternates().map(|(bases, total_count, range)| {
                    let origins =
                        places::within(number, tile, piece.bases.len(), range).map(|it| it.filter(|_| position == 0));
                    Contig { bases, total_count, origins, ..Contig::default() }
                }));
            }
            let ((last, visits), first) = (parts.last_mut().expect("there is a first"), more.remove(0));
            let before = last.bases.len();
            visits.extend(places::visit(number, tile, before..before + first.bases.len()));
            last.doubtful.extend(first.doubtful.iter().map(|it| before + it.start..before + it.end));
            last.bases.extend(first.bases);
            last.read_bases += first.read_bases;
            parts.extend(more.into_iter().map(|piece| (piece, Vec::new())));
        }
        let (is_circular, origins) = if parts.len() == 1 { (draft.is_circular, origins) } else { (false, [None; 2]) };
        for (Piece { bases, read_bases, doubtful, .. }, visits) in parts {
            let Some(is_alternate) = hifi::is_alternate(bases.len(), draft.is_alternate, options) else { continue };
            let total_count = hifi::total_count(bases.len(), read_bases);
            let contig =
                Contig { bases, total_count, is_circular, visits, origins, lower_case: doubtful, earlier_k: None };
            spelt.push((contig, is_alternate, draft.is_short_alternate()));
        }
    }
    let hosts = HashMap::<_, _>::from_iter(
        spelt.iter().flat_map(|(host, ..)| host.visits.iter().map(move |it| (it.unitig, (*it, &host.bases)))),
    );
    for (contig, is_alternate, is_short) in &spelt {
        if !is_alternate {
            sequences.contigs.push(contig.clone());
            continue;
        }
        let whole = Alternate { bases: contig.bases.clone(), total_count: contig.total_count, origins: contig.origins };
        let Ok(parts) = match places::host_tile(contig.origins).filter(|_| *is_short).and_then(|tile| hosts.get(&tile))
        {
            Some(&(visit, host)) => {
                whole.differences((visit, host.len()), |range| Ok::<_, Infallible>(host[range].to_vec()))
            }
            None => Ok(vec![whole]),
        };
        let written =
            |Alternate { bases, total_count, origins }| Contig { bases, total_count, origins, ..Contig::default() };
        sequences.alternates.extend(parts.into_iter().map(written));
    }
    sequences
}
