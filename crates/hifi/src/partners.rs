//! Brings each read together with its partners.
//!
//! Reads of one place have nearly the same partners. So those with the same least seed of one copy are a *group*, and a bucket of
//! groups fetches each partner once. From the second round on, a group is the reads with one *label*: the least id among their
//! neighbours, and then among those of their neighbours. No result depends on the groups.
//! The partners still come to many times the reads, so they are
//! fetched in *waves*, each of which fits the pool.

use foldhash::HashMap;
use thresh_dna::mix;
use thresh_exchange::{Result, Team};
use thresh_rules::hifi::seeds::{Counted, Hit, Place, all_seeds};
use thresh_rules::hifi::{self, Depth, Match, Read, ReadId, Round, Token, Vertex};
use thresh_shuffle::{Bucket, BucketId, BucketLayout, Inbox, Outbox, Record, RecordList, Word, all_to_all, together};

use crate::Watcher;
use crate::index::{Index, Places};
use crate::lists::Lists;
use crate::reads::{Dealer, Reads, by_id};
use crate::records::{Keyed, Of, Stored, Tag, halves, join};

/// The reads in a bucket of groups.
const BUCKET_READS: u64 = 128;
/// The reads of a deep molecule make groups of about so many.
const MOST_GROUP_READS: u32 = 64;
/// The partners of one wave take at most this part of the pool, unless that would take more than [`MOST_WAVES`].
const WAVES_IN_POOL: u64 = 4;
const MOST_WAVES: u64 = 24;
/// The words that a read's seeds and their places take, for choosing the kind of exchange.
const WORDS_FOR_READ: u64 = 200;

/// A read's id and new weight, and its chosen seeds.
type Member = Keyed<Of<(ReadId, u32)>, Counted>;

/// One node's buckets of groups.
struct Groups {
    layout: BucketLayout,
    depth: Depth,
    /// The [`Member`]s in each.
    members: Vec<RecordList>,
    /// The places of their seeds, by key.
    places: Vec<RecordList>,
}

/// The hash that picks the bucket of a read's group.
fn group_of(stored: Stored, counted: &[Counted], Depth(depth): Depth) -> u64 {
    let read = stored.id();
    if let Some(label) = stored.tag().label {
        return mix(label.into());
    }
    let badness =
        |count: u32| if count < depth / 2 { u32::MAX - count } else { (2 * count / (3 * depth + 1) + 1).ilog2() };
    let Some(least) = counted.iter().min_by_key(|it| (badness(it.count), it.seed.key)) else { return mix(read.into()) };
    mix(least.seed.key ^ u64::from(read % (least.count / MOST_GROUP_READS).max(1)))
}

impl Groups {
    /// Visits the members of a bucket, each with its hits.
    fn for_each(&self, bucket: usize, mut visit: impl FnMut(Member, Vec<Hit>) -> Result<()>) -> Result<()> {
        let records = self.places[bucket].read()?;
        let places = HashMap::from_iter(Keyed::<u64, Place>::read_all(&records).map(|it| (it.0, it.1)));
        Member::read_all(&self.members[bucket].read()?).try_for_each(|member| {
            let hits = self.depth.hits(member.0.0.0, &member.1, |key| &places[&key]);
            visit(member, hits)
        })
    }

    /// Asks the homes for all reads that a bucket needs. Gives their number.
    fn ask(&self, team: &Team, bucket: usize, homes: &Dealer, outbox: &mut Outbox) -> Result<u64> {
        let (mut wanted, own) = (foldhash::HashSet::default(), self.layout.bucket_id(team.rank(), bucket));
        let mut want = |id: ReadId| if wanted.insert(id) { outbox.send(homes.of(id), &join(id, own)) } else { Ok(()) };
        self.for_each(bucket, |Keyed(Of((id, _)), _), hits| {
            hits.chunk_by(|a, b| a.read() == b.read()).map(|hits| hits[0].read()).chain([id]).try_for_each(&mut want)
        })?;
        Ok(wanted.len() as u64)
    }
}

/// The reads that a bucket of groups has fetched, on both strands.
struct Fetched<'a> {
    tokens: Vec<Token>,
    /// Each with the position of its first token, their number, and its label. The tokens of its other strand follow its own.
    reads: HashMap<ReadId, (Stored<'a>, [u32; 2], Option<ReadId>)>,
}

impl<'a> Fetched<'a> {
    fn new(bucket: &'a Bucket) -> Self {
        let (mut tokens, mut reads) = (Vec::with_capacity(4 * bucket.words()), HashMap::default());
        for read in bucket.records::<Stored>() {
            reads.insert(read.id(), (read, [tokens.len(), read.tokens().len()].map(|it| it as u32), read.tag().label));
            tokens.extend(read.tokens());
            tokens.extend(read.tokens().rev().map(Token::flipped));
        }
        Self { tokens, reads }
    }

    fn tokens_of(&self, vertex: Vertex) -> &[Token] {
        let [start, len] = self.reads[&vertex.read()].1.map(|it| it as usize);
        &self.tokens[start + usize::from(vertex.is_reversed()) * len..][..len]
    }
}

/// Chooses the seeds of the reads of one home, which `visit` is given with the hash of their group. Gives the number of thinned reads.
fn choose(
    (reads, counts): (&[Word], Bucket),
    (round, depth): (Round, Depth),
    mut visit: impl FnMut(u64, Member) -> Result<()>,
) -> Result<u64> {
    let (mut counts, mut thinned) = (Vec::from_iter(counts.records::<u64>()), 0);
    counts.sort_unstable();
    for stored in Stored::read_all(reads) {
        let read = stored.read();
        let own = counts[counts.partition_point(|&word| halves(word).0 < read.id)..].iter().map(|&word| halves(word));
        let seeds = Vec::from_iter(all_seeds(&read.tokens, round.seed_len));
        let counted = Vec::from_iter(own.take_while(|it| it.0 == read.id).map(|(_, rest)| Counted {
            seed: seeds[rest as usize >> 17].expect("it was counted"),
            count: rest & 0xffff,
        }));
        match round.weight(&read, &counted, depth) {
            Some(weight) => visit(
                group_of(stored, &counted, depth),
                Keyed(Of((read.id, weight)), depth.choose(&read.tokens, &counted, round)),
            )?,
            None => thinned += 1,
        }
    }
    Ok(thinned)
}

impl Index {
    /// Corrects all reads.
    pub fn correct(self, team: &Team, watcher: &dyn Watcher) -> Result<Reads> {
        let (round, depth) = (self.round, Depth::of(&self.spectrum));
        self.map(team, watcher, |read, tag, matches, out| {
            let corrected = Some(read.corrected(matches, round, depth)).filter(Read::is_usable);
            corrected.inspect(|it| Stored::write_new(it, tag, &[], out));
        })
    }

    /// Gives `work` each read that thinning leaves, with its matches, on some node. It appends what is left of the read.
    pub(crate) fn map(
        self,
        team: &Team,
        watcher: &dyn Watcher,
        work: impl Fn(&Read, Tag, &[Match], &mut Vec<Word>) + Sync,
    ) -> Result<Reads> {
        let Self { spectrum, round, summary, homes, reads, counts, places } = self;
        let (depth, words) = (Depth::of(&spectrum), WORDS_FOR_READ * summary.reads);
        let layout = BucketLayout::with_buckets(team, (summary.reads / BUCKET_READS) as usize / team.size())
            .with_volume(team, words);
        let ([members, questions], [thinned]) = together(team, [layout, places.layout], |[to_groups, to_owners]| {
            let thinned = to_groups.map(counts.indices(), |home, to_groups| {
                choose((&reads[home].read()?, counts.take(home)?), (round, depth), |hash, member| {
                    let group = to_groups.bucket_of(hash);
                    let ask = |to_owners: &mut Outbox| {
                        member
                            .1
                            .iter()
                            .try_for_each(|it| Places::ask(to_owners, it.seed.key, depth.listed(it.count), group))
                    };
                    to_owners.with_outbox(ask).and_then(|()| to_groups.send(group, &member))
                })
            })?;
            Ok([thinned.into_iter().sum()])
        })?;
        let places = places.answer(team, questions, layout)?.into_lists(team)?;
        let groups = Groups { layout, depth, members: members.into_lists(team)?, places };
        let buckets = Vec::from_iter(0..groups.members.len());
        let ([asked], [wanted, room]) = together(team, [homes.layout(team, words)], |[to_homes]| {
            let wanted = to_homes.map(buckets.clone(), |bucket, outbox| groups.ask(team, bucket, &homes, outbox))?;
            Ok([wanted.into_iter().sum(), team.pool().limit() / size_of::<Word>() as u64 / team.size() as u64])
        })?;
        let (asked, fetched_words) = (asked.into_lists(team)?, wanted * summary.words.div_ceil(summary.reads.max(1)));
        let most_waves = MOST_WAVES.min(buckets.len() as u64);
        let waves =
            (WAVES_IN_POOL * fetched_words / team.size() as u64).div_ceil(room.max(1)).clamp(1, most_waves) as usize;
        watcher.expect(buckets.len());
        let (mut lists, mut done) = (Vec::new(), 0);
        for wave in 0..waves {
            let is_now = |group: BucketId| group as usize % layout.buckets_per_node % waves == wave;
            let inbox = fetch(team, (&reads, &asked), layout.with_volume(team, fetched_words), is_now)?;
            let now = Vec::from_iter(buckets.iter().copied().skip(wave).step_by(waves));
            let results = team.for_each(now.len(), <(Lists, u64)>::default, |(lists, done), task| {
                let bucket = inbox.take(now[task])?;
                let _both_strands = team.pool().reserve(2 * size_of::<Word>() * bucket.words())?;
                let fetched = Fetched::new(&bucket);
                groups.for_each(now[task], |Keyed(Of((id, weight)), chosen), hits| {
                    let stored = fetched.reads[&id].0;
                    let read = Read { weight, ..stored.read() };
                    let matches = hifi::matches(&read.tokens, (&chosen, round), &hits, |it| fetched.tokens_of(it));
                    *done += 1;
                    let neighbours = matches.iter().filter_map(|it| it.neighbour(depth));
                    let labels = neighbours.flat_map(|it| [it, fetched.reads[&it].2.unwrap_or(id)]);
                    lists.push(team, |out| work(&read, Tag { label: labels.min(), ..stored.tag() }, &matches, out))
                })?;
                watcher.advance();
                Ok(())
            })?;
            done += results.iter().map(|it| it.1).sum::<u64>();
            lists.extend(Lists::finish(team, results.into_iter().map(|it| it.0))?);
        }
        let done = team.all_reduce(done, |a, b| a + b)?;
        watcher.verify("the reads that met their partners, with the thinned ones,", done + thinned, summary.reads)?;
        drop(reads);
        Reads::new(team, lists, summary)
    }
}

/// Sends the reads that some buckets of groups have asked for.
fn fetch(
    team: &Team,
    (reads, asked): (&[RecordList], &[RecordList]),
    to_groups: BucketLayout,
    is_now: impl Fn(BucketId) -> bool + Sync,
) -> Result<Inbox> {
    let (_, inbox) = all_to_all(team, to_groups, reads.iter().zip(asked).collect(), |(reads, asked), outbox| {
        let (reads, asked) = (reads.read()?, asked.read()?);
        let (find, mut asked) = (by_id(&reads), u64::read_all(&asked).map(halves));
        asked.try_for_each(|(id, group)| if is_now(group) { outbox.send(group, &find(id)) } else { Ok(()) })
    })?;
    Ok(inbox)
}
