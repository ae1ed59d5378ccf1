//! Finds the anchors, and the hits of the reads on them, by a join of all seeds.

use thresh_dna::mix;
use thresh_exchange::{Result, Team};
use thresh_graph::{Contig, Contigs, Sequence, UnitigEnd, UnitigGraph};
use thresh_rules::Coverage;
use thresh_rules::long_reads::placing::{Hit, LONGEST_READ};
use thresh_rules::long_reads::seeds::{self, ANCHOR_BASES, ANCHOR_SPACING};
use thresh_rules::long_reads::{may_be_joined, may_have_copies};
use thresh_rules::pairs::PairRules;
use thresh_shuffle::{BucketLayout, Inbox, Outbox, Record, RecordList, Word, together};

use crate::bases::{unpack, windows};
use crate::reads::{ReadLists, list_of, place_of};

/// A place in a contig is a word. From its lowest bit, it has the seed's strand, its position in so many bits, and the contig's name.
const CONTIG_BITS: u32 = 31;
/// A place in a read likewise has so many bits for the position, and then the read's address.
const READ_BITS: u32 = LONGEST_READ.ilog2();
/// Stands for the place of a seed that is no anchor.
const NOWHERE: u64 = u64::MAX;

/// What the join has found.
pub(crate) struct Found {
    pub anchors: Anchors,
    /// For each list of reads, the records that [`hit`] reads.
    pub hits: Inbox,
    /// The bases of this node's contigs that may be joined.
    pub contig_bases: u64,
}

/// Gives the place of a read in its list, and a hit of that read.
pub(crate) fn hit([in_read, in_contig]: [u64; 2]) -> (usize, Hit) {
    let entry = UnitigEnd::from_number(in_contig >> (CONTIG_BITS + 1) << 1 | (in_read ^ in_contig) & 1);
    let position = |place: u64, bits: u32| ((place >> 1) % (1 << bits)) as i32;
    let hit = Hit { entry, in_read: position(in_read, READ_BITS), in_contig: position(in_contig, CONTIG_BITS) };
    (place_of(in_read >> (READ_BITS + 1)), hit)
}

pub(crate) fn coverage(contig: &Contig) -> Coverage {
    Coverage::new((contig.sequence.len() + 1 - contig.k) as u64, contig.total_count)
}

pub(crate) fn look_up(
    team: &Team,
    graph: &UnitigGraph,
    rules: &PairRules,
    contigs: &Contigs,
    reads: &ReadLists,
) -> Result<Found> {
    let [in_contigs, in_reads] =
        [contigs.team_words(), reads.team_words].map(|words| 32 * words / ANCHOR_SPACING as u64);
    // Only the seeds of the contigs must fit in the cache.
    let layout = BucketLayout::for_words(team, in_contigs).with_volume(team, 2 * (in_contigs + in_reads));
    let mut contig_bases = 0;
    let ([known, repeated, asked], []) = together(team, [layout; 3], |[known, repeated, asked]| {
        let chunks = (0..contigs.chunks()).collect();
        contig_bases = known.map(chunks, |chunk, outbox| send_contigs(rules, contigs, chunk, outbox))?.iter().sum();
        repeated.map(graph.buckets(), |bucket, outbox| send_repeats(rules, graph, bucket, outbox))?;
        asked.map(reads.numbers(), |list, outbox| {
            for (address, read) in
                (reads.first_address(team, list)..).zip(Sequence::read_all(&reads.lists[list].read()?))
            {
                for seed in seeds::of_read(&unpack(read, 0..read.len())) {
                    let (hash, place) = (mix(seed.key), address << READ_BITS | u64::from(seed.centre));
                    outbox.send_by_hash(hash, &[hash, place << 1 | u64::from(seed.is_reversed)])?;
                }
            }
            Ok(())
        })?;
        Ok([])
    })?;

    let names = contigs.names();
    let layouts = [names.layout(team, in_contigs), reads.layout(team, 2 * in_reads)];
    let ([anchors, hits], []) = together(team, layouts, |[anchors, hits]| {
        hits.map(known.indices(), |bucket, outbox| {
            let table = Table::of(&known, &repeated, bucket)?;
            let mut places = table.0.iter().filter_map(Table::anchor);
            anchors
                .with_outbox(|it| places.try_for_each(|at| it.send(names.bucket_of(at >> (CONTIG_BITS + 1)), &at)))?;
            asked.buckets().drain(bucket, |records| {
                for [hash, in_read] in <[u64; 2]>::read_all(records) {
                    if let Some(in_contig) = Table::anchor(&table.0[table.slot(hash)]) {
                        outbox.send(list_of(in_read >> (READ_BITS + 1)), &[in_read, in_contig])?;
                    }
                }
                Ok(())
            })
        })?;
        Ok([])
    })?;
    let anchors = team.map(anchors.indices(), |chunk| Anchors::marks(team, contigs, chunk, &anchors))?;
    Ok(Found { anchors: Anchors(anchors), hits, contig_bases })
}

/// Sends the seeds of one chunk of the contigs. Gives the bases of those that may be joined.
fn send_contigs(rules: &PairRules, contigs: &Contigs, chunk: usize, outbox: &mut Outbox) -> Result<u64> {
    let mut joinable = 0;
    contigs.try_for_each(chunk, |name, contig| {
        assert!(
            contig.sequence.len() >> CONTIG_BITS == 0 && name >> u32::BITS == 0,
            "a place in a contig fits in a word"
        );
        let has_anchors = may_be_joined(rules, coverage(&contig), contig.sequence.gc_bases());
        joinable += if has_anchors { contig.sequence.len() as u64 } else { 0 };
        contig.sequence.for_each_window(ANCHOR_BASES, |first, window| {
            for (start, bases) in windows(window, ANCHOR_BASES) {
                for seed in seeds::anchors(&bases) {
                    let at = (first + start) as u64 + u64::from(seed.centre);
                    let place = (name << CONTIG_BITS | at) << 1 | u64::from(seed.is_reversed);
                    outbox.send_by_hash(mix(seed.key), &[mix(seed.key), if has_anchors { place } else { NOWHERE }])?;
                }
            }
            Ok(())
        })
    })?;
    Ok(joinable)
}

/// Sends the seeds of those unitigs of a bucket that may have several copies.
fn send_repeats(rules: &PairRules, graph: &UnitigGraph, bucket: usize, outbox: &mut Outbox) -> Result<()> {
    for unitig in graph.bucket(bucket)?.iter().filter(|it| may_have_copies(rules, it.corrected(rules))) {
        for seed in windows(unitig.sequence, ANCHOR_BASES).flat_map(|(_, bases)| seeds::anchors(&bases)) {
            outbox.send_by_hash(mix(seed.key), &mix(seed.key))?;
        }
    }
    Ok(())
}

/// The hashes and the places of one bucket's seeds, with linear probing. No place is zero, so that marks an empty slot.
struct Table(Vec<[u64; 2]>);

impl Table {
    fn of(seeds: &Inbox, repeated: &Inbox, bucket: usize) -> Result<Self> {
        let mut table = Self(vec![[0; 2]; (seeds.buckets().words_in(bucket) + 1).next_power_of_two()]);
        seeds.buckets().drain(bucket, |records| {
            for [hash, place] in <[u64; 2]>::read_all(records) {
                let at = table.slot(hash);
                table.0[at] = [hash, if table.0[at][1] == 0 { place } else { NOWHERE }];
            }
            Ok(())
        })?;
        repeated.buckets().drain(bucket, |hashes| {
            for hash in u64::read_all(hashes) {
                let at = table.slot(hash);
                table.0[at][1] = if table.0[at][1] == 0 { 0 } else { NOWHERE };
            }
            Ok(())
        })?;
        Ok(table)
    }

    /// The place of the anchor in a slot, if there is one.
    #[inline]
    fn anchor(&[_, place]: &[u64; 2]) -> Option<u64> {
        (place != 0 && place != NOWHERE).then_some(place)
    }

    /// The slot that has a hash, or else an empty one.
    #[inline]
    fn slot(&self, hash: u64) -> usize {
        let mut at = hash as usize & (self.0.len() - 1);
        while (self.0[at][1] != 0) & (self.0[at][0] != hash) {
            at = (at + 1) & (self.0.len() - 1);
        }
        at
    }
}

/// For each chunk of the contigs, a bit for each base that says whether an anchor is there. Each contig has a list of words.
pub(crate) struct Anchors(Vec<RecordList>);

impl Anchors {
    fn marks(team: &Team, contigs: &Contigs, chunk: usize, places: &Inbox) -> Result<RecordList> {
        let (first, mut starts, mut marks) = (contigs.names().of_local_bucket(chunk).start, Vec::new(), Vec::new());
        contigs.for_each(chunk, |_, contig| {
            let words = contig.sequence.len().div_ceil(64);
            (words as u64).write(&mut marks);
            starts.push(marks.len());
            marks.resize(marks.len() + words, Word::default());
        })?;
        places.buckets().drain(chunk, |places| {
            for (_, Hit { entry, in_contig, .. }) in u64::read_all(places).map(|place| hit([0, place])) {
                let own = marks[starts[(entry.unitig() - first) as usize]..].as_flattened_mut();
                own[in_contig as usize / 8] |= 1 << (in_contig % 8);
            }
            Ok(())
        })?;
        Ok(RecordList::new(marks, team.pool())?)
    }

    /// The positions of the anchors in each contig of a chunk.
    pub fn of_chunk(&self, chunk: usize) -> Result<Vec<Vec<i32>>> {
        let positions = |marks: &[Word]| {
            let mut positions = Vec::with_capacity(u64::read_all(marks).map(|it| it.count_ones() as usize).sum());
            for (first, mut bits) in (0..).step_by(64).zip(u64::read_all(marks)) {
                while bits != 0 {
                    positions.push(first + bits.trailing_zeros() as i32);
                    bits &= bits - 1;
                }
            }
            positions
        };
        Ok(<&[Word]>::read_all(&self.0[chunk].read()?).map(positions).collect())
    }
}
