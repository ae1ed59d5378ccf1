//! Places the pairs, keeps one in each pixel, and brings both ends of each contact to their homes.

use std::collections::BTreeMap;

use foldhash::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_dna::{mix, narrow_to_bits};
use thresh_exchange::{Result, Team};
use thresh_reads::Batch;
use thresh_rules::chromosomes::contacts::{Hit, Ligation, PLACE_BITS, PairCounts, seeds_of_mate};
use thresh_rules::chromosomes::figures::Figures;
use thresh_rules::chromosomes::picture::Picture;
use thresh_rules::chromosomes::seeds::{Copies, ReadLengths, ReadSeedings, Site};
use thresh_shuffle::{BucketLayout, Inbox, Outbox, Record, RecordList, all_to_all, together};

use crate::Libraries;
use crate::genome::Genome;
use crate::seeds::{self, Sites};

/// About so many seeds of a mate are hits.
const HITS_PER_MATE: u64 = 3;

/// What placing the pairs has shown.
#[derive(Clone, Serialize, Deserialize)]
pub struct Summary {
    /// What has become of the pairs of each library.
    libraries: Vec<PairCounts>,
    /// Those of the seeds of the contigs.
    pub(crate) copies: Copies,
}

/// One node's share of the distinct contacts of the libraries that can be used.
pub struct Contacts {
    /// What all nodes have found.
    pub summary: Summary,
    /// The two sites of each.
    lists: Vec<RecordList>,
}

/// The same, once they have been sent to the homes.
pub(crate) struct Delivered {
    /// The position of each end and that of its other end, at the home of the former.
    pub ends: Inbox,
    /// The two sites of those that are drawn or written.
    pub shown: Vec<RecordList>,
}

impl Contacts {
    /// Places the pairs of one library or more. The whole team must call this.
    pub fn place(team: &Team, contigs: &Genome, libraries: &Libraries) -> Result<Self> {
        let survey = Survey::of(team, libraries)?;
        let (ids, seedings) = (&MateIds::new(&survey), &survey.lengths.seedings());
        let (hits, copies) = hits(team, contigs, libraries, ids, seedings)?;
        let (libraries, ligations) = ligations(team, hits, libraries, ids)?;
        let is_used = Vec::from_iter(libraries.iter().map(|it| it.verdict().is_ok()));
        let lists = team.map(ligations.non_empty(), |bucket| {
            let (pixels, mut words) = (one_in_each_pixel(&ligations, bucket, &is_used)?, Vec::new());
            pixels.values().for_each(|ligation| ligation.sites().map(|it| it.0).write(&mut words));
            Ok(RecordList::new(words, team.pool())?)
        })?;
        Ok(Self { summary: Summary { libraries, copies }, lists })
    }

    /// The number of the portions in which this node's share is saved.
    pub fn portions(&self) -> usize {
        self.lists.len()
    }

    /// The bytes of one.
    pub fn portion(&self, index: usize) -> Result<Vec<u8>> {
        Ok(self.lists[index].read()?.as_flattened().to_vec())
    }

    /// Takes the portions that `read` gives for some numbers. The team may have another size than the one that saved them.
    pub fn restore(
        team: &Team,
        summary: Summary,
        numbers: Vec<usize>,
        read: impl Fn(usize) -> Result<Vec<u8>> + Sync,
    ) -> Result<Self> {
        let list = |number| Ok(RecordList::new(read(number)?.as_chunks().0.to_vec(), team.pool())?);
        Ok(Self { summary, lists: team.map(numbers, list)? })
    }

    /// Also counts them in the figures. The whole team must call this.
    pub(crate) fn deliver(
        self,
        team: &Team,
        contigs: &Genome,
        figures: &mut Figures,
        are_all_shown: bool,
    ) -> Result<Delivered> {
        let (distant, mut shown) = (self.summary.libraries.iter().map(|it| it.distant).sum::<u64>(), Vec::new());
        figures.libraries = self.summary.libraries;
        let sample = Picture::sample_of_contacts(figures);
        let ([ends], [count]) = together(team, [contigs.homes.layout(team, 4 * distant)], |[channel]| {
            let lists = channel.map(self.lists, |list, outbox| {
                let (mut count, mut shown) = (0, Vec::new());
                for sites in <[u64; 2]>::read_all(&list.read()?) {
                    let [one, other] = sites.map(|it| Site(it).centre());
                    [[one, other], [other, one]]
                        .iter()
                        .try_for_each(|it| outbox.send(contigs.homes.bucket_of(it[0]), it))?;
                    if are_all_shown || sample.has(sites) {
                        sites.write(&mut shown);
                    }
                    count += 1;
                }
                Ok((count, RecordList::new(shown, team.pool())?))
            })?;
            let counts: Vec<u64>;
            (counts, shown) = lists.into_iter().unzip();
            Ok([counts.into_iter().sum()])
        })?;
        figures.contacts = count;
        Ok(Delivered { ends, shown })
    }
}

/// Empties a bucket, and gives the least ligation of each pixel of the libraries that are used.
fn one_in_each_pixel(ligations: &Inbox, bucket: usize, is_used: &[bool]) -> Result<HashMap<u64, Ligation>> {
    let mut pixels = HashMap::<u64, Ligation>::default();
    ligations.buckets().drain(bucket, |words| {
        for [_, one, other] in <[u64; 3]>::read_all(words).filter(|it| is_used[it[0] as usize]) {
            let new = Ligation([Hit(one), Hit(other)]);
            pixels.entry(new.pixel()).and_modify(|it| *it = new.min(*it)).or_insert(new);
        }
        Ok(())
    })?;
    Ok(pixels)
}

/// What a first pass over the batches finds.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Survey {
    lengths: ReadLengths,
    /// The mates in the largest batch.
    most_mates: u64,
    /// The number of the first batch of each library that has any.
    first_batches: BTreeMap<usize, usize>,
}

impl Survey {
    fn of(team: &Team, libraries: &Libraries) -> Result<Self> {
        let own = Mutex::new(Self::default());
        (libraries.scan)(&|library, number, batch| {
            let mut lengths = ReadLengths::default();
            batch.pairs().for_each(|pair| lengths.add(pair.map(|mate| mate.len())));
            let most_mates = (2 * lengths.pairs()).max(2);
            own.lock().add(Self { lengths, most_mates, first_batches: [(library, number)].into() });
            Ok(())
        })?;
        team.all_reduce(own.into_inner(), |mut all, more| {
            all.add(more);
            all
        })
    }

    fn add(&mut self, other: Self) {
        self.lengths += other.lengths;
        self.most_mates = self.most_mates.max(other.most_mates);
        for (library, number) in other.first_batches {
            self.first_batches.entry(library).and_modify(|it| *it = number.min(*it)).or_insert(number);
        }
    }
}

/// Gives each mate a number that says its batch and its place there. The two of a pair differ in the lowest bit.
struct MateIds {
    per_batch: u64,
    /// The first number of each library that has any batch, and that library. They are ascending.
    firsts: Vec<(u64, usize)>,
}

impl MateIds {
    fn new(survey: &Survey) -> Self {
        let mut ids = Self { per_batch: survey.most_mates, firsts: Vec::new() };
        ids.firsts = survey.first_batches.iter().map(|(&library, &batch)| (ids.first_of(batch), library)).collect();
        ids.firsts.sort_unstable();
        ids
    }

    /// A number shares its word with a place in the mate.
    fn first_of(&self, batch: usize) -> u64 {
        narrow_to_bits((batch as u128 + 1) * u128::from(self.per_batch), u64::BITS - PLACE_BITS) - self.per_batch
    }

    fn library_of(&self, mate: u64) -> usize {
        self.firsts[self.firsts.partition_point(|it| it.0 <= mate) - 1].1
    }
}

/// Looks up the seeds of all mates. Gives the id and a hit of a mate for each that is found, in the bucket of its pair.
/// Also gives the copies of the seeds of the contigs.
fn hits(
    team: &Team,
    contigs: &Genome,
    libraries: &Libraries,
    ids: &MateIds,
    seedings: &ReadSeedings,
) -> Result<(Inbox, Copies)> {
    let mates = libraries.totals.iter().map(|it| it[0]).sum::<u64>();
    let seeds = seedings.all().iter().map(|it| contigs.bases() / it.one_in as u64).sum();
    let ([index, asked], []) = together(team, [seeds::layout(team, seeds); 2], |[index, asked]| {
        seedings.all().iter().try_for_each(|&seeding| seeds::send(contigs, seeding, index))?;
        (libraries.scan)(&|_, number, batch| {
            asked.with_outbox(|outbox| ask(batch, ids.first_of(number), seedings, outbox))
        })
        .map(|()| [])
    })?;
    let layout = BucketLayout::for_words(team, 2 * HITS_PER_MATE * mates);
    let ([hits], copies) = together(team, [layout], |[hits]| {
        let copies = hits.map(index.indices(), |bucket, outbox| {
            let sites = Sites::take(&index, bucket)?;
            asked.buckets().drain(bucket, |words| {
                for [key, question] in <[u64; 2]>::read_all(words) {
                    let Some(site) = sites.only(key) else { continue };
                    let (mate, in_mate) = (question >> PLACE_BITS, Site(question & ((1 << PLACE_BITS) - 1)));
                    outbox.send_by_hash(mix(mate / 2), &[mate, Hit::new(in_mate, site).0])?;
                }
                Ok(())
            })?;
            Ok(sites.copies())
        })?;
        Ok([0, 1].map(|kind| copies.iter().map(|it| it[kind]).sum()))
    })?;
    Ok((hits, Copies(copies)))
}

fn ask(batch: &Batch, first_id: u64, seedings: &ReadSeedings, outbox: &mut Outbox) -> Result<()> {
    let (mut id, mut questions) = (first_id, Vec::new());
    for pair in batch.pairs() {
        let Some(seeding) = seedings.of_pair(pair.each_ref().map(|mate| mate.len())) else { continue };
        for mate in pair {
            let mut note = |seed| questions.push([Site::of(seed, 0).0 | id << PLACE_BITS, seed.key]);
            mate.stretches().for_each(|stretch| seeds_of_mate(seeding, stretch, |at| mate.word(at), &mut note));
            id += 1;
        }
        questions.drain(..).try_for_each(|[question, key]| outbox.send_by_hash(key, &[key, question]))?;
    }
    Ok(())
}

/// Gives the counts of each library, and the library and the hits of each ligation in the bucket of its pixel.
fn ligations(team: &Team, hits: Inbox, libraries: &Libraries, ids: &MateIds) -> Result<(Vec<PairCounts>, Inbox)> {
    const NO_HIT: Hit = Hit(u64::MAX);
    let add = |all: &mut Vec<PairCounts>, more: Vec<PairCounts>| {
        all.iter_mut().zip(more).for_each(|(all, more)| *all += more)
    };
    let layout = BucketLayout::for_words(team, hits.team_words() / (2 * HITS_PER_MATE));
    let none = vec![PairCounts::default(); libraries.totals.len()];
    let own = Mutex::new(none.clone());
    let (_, ligations) = all_to_all(team, layout, hits.indices(), |bucket, outbox| {
        let (hits, mut firsts) = (hits.take(bucket)?, HashMap::<u64, [Hit; 2]>::default());
        firsts.reserve(hits.words() / 8);
        for [mate, hit] in hits.records::<[u64; 2]>() {
            let first = &mut firsts.entry(mate & !1).or_insert([NO_HIT; 2])[mate as usize % 2];
            *first = Hit(hit).min(*first);
        }
        let mut counts = none.clone();
        for (mate, firsts) in firsts.into_iter().filter(|it| !it.1.contains(&NO_HIT)) {
            let library = ids.library_of(mate);
            if let Some(ligation @ Ligation([one, other])) = counts[library].add_placed(firsts) {
                outbox.send_by_hash(ligation.pixel(), &[library as u64, one.0, other.0])?;
            }
        }
        add(&mut own.lock(), counts);
        Ok(())
    })?;
    let placed = team.all_reduce(own.into_inner(), |mut all, more| {
        add(&mut all, more);
        all
    })?;
    let counts =
        placed.into_iter().zip(&libraries.totals).map(|(it, [mates, _])| PairCounts { pairs: mates / 2, ..it });
    Ok((counts.collect(), ligations))
}
