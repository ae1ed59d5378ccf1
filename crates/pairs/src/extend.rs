//! Extends the ends of the anchors on the nodes that own them, and finds the paths of the extensions.

use std::collections::BTreeMap;

use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Record, Word, all_to_all};
use thresh_graph::{UnitigBucket, UnitigEnd};
use thresh_pool::SpillCell;
use thresh_rules::Coverage;
use thresh_rules::pairs::MOST_ANCHORS_BEHIND;

use crate::anchors::{AnchorBucket, Anchors, Extension, Setting};
use crate::consensus::Extender;
use crate::index::{AnchorIndex, Answers, indexed_kmers};
use crate::memo::ExtensionMemo;
use crate::place::Recruits;
use crate::read::Read;

/// Asks for the reads of the end `behind`, on behalf of the `open` end that lies `distance` bases further on.
#[derive(Clone, Copy)]
struct Request {
    behind: u64,
    open: u64,
    distance: i32,
}

impl<'a> Anchors<'a> {
    /// Extends each end of each anchor by the reads that it has recruited.
    pub fn extend<const W: usize>(
        team: &Team,
        setting: Setting<'a>,
        index: &AnchorIndex<W>,
        recruits: &Recruits,
        memo: &ExtensionMemo,
    ) -> Result<Self> {
        let (graph, recalled) = (setting.graph, memo.recall(team, setting)?);
        let extended = team.map(graph.buckets(), |bucket| {
            let unitigs = graph.bucket(bucket)?;
            let mut anchors = AnchorBucket::new(setting, bucket, &unitigs);
            let (known, mut new) = (recalled.take(bucket)?, Vec::new());
            recruits.for_each_part(team, bucket, |reads| {
                new.extend(extend_ends(setting, &unitigs, &anchors, reads, None, &known))
            })?;
            memo.remember(team, &new)?;
            let extended = adopt(&mut anchors, known.into_iter().chain(new));
            Ok((SpillCell::new(anchors, team.pool())?, extended))
        })?;
        let (buckets, extended): (_, Vec<_>) = extended.into_iter().unzip();
        let mut anchors = Self { setting, buckets };
        anchors.find_paths(team, index, &extended)?;
        Ok(anchors)
    }

    /// Extends each end that is not joined once more, with the reads of the anchors behind it as well as its own.
    pub fn extend_open_ends<const W: usize>(
        &mut self,
        team: &Team,
        index: &AnchorIndex<W>,
        recruits: Recruits,
        memo: &ExtensionMemo,
    ) -> Result<()> {
        let setting = self.setting;
        let tasks = self.buckets.iter().enumerate().zip(self.request_reads(team)?).collect();
        let (_, inbox) = all_to_all(team, setting.layout_per_unitig(team, 16), tasks, |task, outbox| {
            let ((bucket, anchors), mut requests) = task;
            let anchors = anchors.read()?;
            requests.sort_unstable_by_key(|request: &Request| request.behind);
            let mut moved = vec![Vec::new(); requests.len()];
            recruits.inbox.buckets().drain(bucket, |records| {
                for read in Read::read_all(records) {
                    let end = read.header.end(anchors.first_end());
                    let first = requests.partition_point(|request| request.behind < end);
                    for (request, out) in
                        requests.iter().zip(&mut moved).skip(first).take_while(|(it, _)| it.behind == end)
                    {
                        read.write_moved(request.open, request.distance, setting.library, out);
                    }
                }
                Ok(())
            })?;
            requests.iter().zip(&moved).try_for_each(|(request, reads)| {
                let Coverage { kmers, total_count } = anchors.unitig(request.behind / 2).coverage;
                outbox.send(setting.bucket_of(request.open), &([request.open, kmers, total_count], &reads[..]))
            })
        })?;

        let recalled = memo.recall(team, setting)?;
        let extended = team.map(self.buckets.iter_mut().enumerate().collect(), |(bucket, anchors)| {
            let (unitigs, known, bucket) = (setting.graph.bucket(bucket)?, recalled.take(bucket)?, inbox.take(bucket)?);
            let (mut reads, mut coverages) = (Vec::new(), BTreeMap::<u64, Coverage>::new());
            for ([open, kmers, total_count], records) in bucket.records::<([u64; 3], &[Word])>() {
                *coverages.entry(open).or_default() += Coverage { kmers, total_count };
                reads.extend(Read::read_all(records));
            }
            let new = extend_ends(setting, &unitigs, &*anchors.read()?, reads, Some(&coverages), &known);
            memo.remember(team, &new)?;
            Ok(anchors.update(|anchors| adopt(anchors, known.into_iter().chain(new)))?)
        })?;
        self.find_paths(team, index, &extended)
    }

    /// Passes a request back from each open end along its chain, one anchor in each step. Gives the requests that each
    /// bucket has to answer, among which are those of the open ends themselves.
    fn request_reads(&self, team: &Team) -> Result<Vec<Vec<Request>>> {
        let setting = self.setting;
        let passed_back = |anchors: &AnchorBucket, Request { behind, open, distance }| {
            let join = anchors.end(behind ^ 1).join.as_ref()?;
            let len = anchors.unitig(behind / 2).coverage.kmers as i64 + setting.rules.k as i64 - 1;
            let distance = i64::from(distance) + len + i64::from(join.gap);
            let request = Request { behind: join.neighbour, open, distance: distance as i32 };
            (distance < setting.library.longest.into()).then_some(request)
        };
        let started = team.map(self.buckets.iter().collect(), |anchors| {
            let anchors = anchors.read()?;
            let open_ends = anchors.ends().filter(|(_, end)| end.join.is_none());
            let own = open_ends.map(|(open, _)| Request { behind: open, open, distance: 0 });
            Ok(own.filter_map(|own| Some((own, passed_back(&anchors, own)?))).unzip())
        })?;
        let (mut requests, mut to_send): (Vec<Vec<_>>, Vec<Vec<_>>) = started.into_iter().unzip();

        for _ in 0..MOST_ANCHORS_BEHIND {
            let Some(layout) = setting.layout(team, 3 * to_send.iter().map(Vec::len).sum::<usize>())? else { break };
            let (_, inbox) = all_to_all(team, layout, to_send, |requests, outbox| {
                requests.into_iter().try_for_each(|Request { behind, open, distance }| {
                    outbox.send(setting.bucket_of(behind), &[behind, open, distance as u64])
                })
            })?;
            to_send = team.map(requests.iter_mut().enumerate().collect(), |(bucket, requests)| {
                let (anchors, bucket, old) = (self.buckets[bucket].read()?, inbox.take(bucket)?, requests.len());
                let arrived = bucket.records::<[u64; 3]>();
                requests.extend(arrived.map(|[behind, open, distance]| Request {
                    behind,
                    open,
                    distance: distance as i32,
                }));
                Ok(requests[old..].iter().filter_map(|&request| passed_back(&anchors, request)).collect())
            })?;
        }
        Ok(requests)
    }

    /// Looks up the extensions of some ends of each bucket, and notes their paths.
    fn find_paths<const W: usize>(&mut self, team: &Team, index: &AnchorIndex<W>, ends: &[Vec<u64>]) -> Result<()> {
        let Setting { graph, rules, .. } = self.setting;
        let (k, questions) = (rules.k, 20 * ends.iter().map(Vec::len).sum::<usize>());
        let found = index.look_up(
            team,
            (ends.len(), questions),
            |bucket, questions| {
                let (unitigs, anchors) = (graph.bucket(bucket)?, self.buckets[bucket].read()?);
                // For each end, the number of its probes and then the probes themselves.
                let mut notes: Vec<i16> = Vec::new();
                for &end in &ends[bucket] {
                    let anchor = unitigs.get(end / 2).towards(UnitigEnd::from_number(end));
                    let extension = anchors.end(end).extension.bases.sequence();
                    let mut whole = anchor.part(anchor.len() - (k - 1)..anchor.len());
                    whole.append(extension, 0..extension.len());
                    let probes = rules.probes(indexed_kmers(whole.sequence(), k).map(|at| at as i32 + 1 - k as i32));
                    notes.push(probes.len() as i16);
                    for at in probes {
                        questions.ask(Some(whole.sequence().kmer((at + k as i32 - 1) as usize, k)))?;
                        notes.push(at as i16);
                    }
                }
                Ok(SpillCell::new(notes, team.pool())?)
            },
            |notes, Answers(words)| Ok((notes, SpillCell::new(words, team.pool())?)),
        )?;
        team.map(self.buckets.iter_mut().zip(ends).zip(found).collect(), |((anchors, ends), (notes, words))| {
            let (mut notes, words) = (notes.into_inner()?.into_iter(), words.into_inner()?);
            let mut found = Answers::positions(&words);
            Ok(anchors.update(|anchors| {
                for &end in ends {
                    let count = notes.next().expect("each end has its number of probes") as usize;
                    let probes: Vec<_> = notes.by_ref().take(count).map(i32::from).zip(&mut found).collect();
                    anchors.end_mut(end).path = rules.path(&probes);
                }
            })?)
        })?;
        Ok(())
    }
}

/// Extends the ends of one bucket that have reads, except those whose extension is `known`. If the reads of an
/// end were recruited by several anchors, `coverages` has the coverage of those together.
fn extend_ends(
    setting: Setting,
    unitigs: &UnitigBucket,
    anchors: &AnchorBucket,
    mut reads: Vec<Read>,
    coverages: Option<&BTreeMap<u64, Coverage>>,
    known: &[(u64, Extension)],
) -> Vec<(u64, Extension)> {
    let first_end = anchors.first_end();
    let end_of = |read: &Read| read.header.end(first_end);
    if !known.is_empty() {
        let mut is_known = vec![false; 2 * anchors.unitigs().count()];
        known.iter().for_each(|(end, _)| is_known[(end - first_end) as usize] = true);
        reads.retain(|read| !is_known[(end_of(read) - first_end) as usize]);
    }
    reads.sort_unstable_by(Read::compare);
    reads.dedup_by_key(|read| (end_of(read), read.header.signature()));

    let (mut extender, mut extended) = (Extender::new(), Vec::new());
    for reads in reads.chunk_by(|a, b| end_of(a) == end_of(b)) {
        let end = end_of(&reads[0]);
        let caller =
            setting.rules.caller(coverages.map_or(anchors.unitig(end / 2).coverage, |together| together[&end]));
        let anchor = unitigs.get(end / 2).towards(UnitigEnd::from_number(end));
        extended.push((end, extender.extend(anchor, reads, setting.library, caller)));
    }
    extended
}

/// Gives each end its new extension, unless the one that it has is better. Returns the ends that have changed.
fn adopt(anchors: &mut AnchorBucket, extensions: impl Iterator<Item = (u64, Extension)>) -> Vec<u64> {
    let mut extended = Vec::new();
    for (end, new) in extensions {
        let earlier = &mut anchors.end_mut(end).extension;
        if new.stop.replaces(new.bases.sequence().len(), earlier.bases.sequence().len()) {
            *earlier = new;
            extended.push(end);
        }
    }
    extended
}
