//! Holds a run to the five promises, by what is on its disks, what its clients are told and what is in its output.
//!
//! A broken promise is a panic.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use thresh_cluster::Phase;
use thresh_cluster::{CONTIGS, MANIFEST};
use thresh_files::out::{AGP, CONTACTS, COPIES, DOUBTS, ERRORS, SCAFFOLDS, SIZES, SPECTRUM, finished};
use thresh_rules::format::spectrum_tsv;
use xxhash_rust::xxh3::xxh3_64;

use crate::disk::{Disk, Image};
use crate::entropy::pick;
use crate::workload::Workload;

/// The size of a record's header in a file of batches.
const HEADER_BYTES: usize = 72;
/// How a header begins, and the flags of one whose record is no batch.
const MAGIC: &[u8] = b"thresh\x00\x01";
const OF_WHOLE_STREAM: u64 = 2 | 8;
/// A team that nothing disturbs finds a damaged copy of a stream's batch within this time.
const PATROL_LIMIT: Duration = Duration::from_secs(30);

pub struct Judge {
    pub workload: Arc<Workload>,
    /// The id under which each input last had a batch acknowledged.
    sources: Mutex<BTreeMap<usize, u64>>,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    now: Duration,
    disks: Vec<Disk>,
    /// What an earlier job has left on them.
    inherited: BTreeMap<usize, Image>,
    harms: Vec<Harm>,
    /// The nodes that have begun their program in each epoch.
    teams: BTreeMap<u64, BTreeSet<usize>>,
    /// When the first of them did, and the phases that they have entered.
    courses: BTreeMap<u64, (Duration, Vec<Phase>)>,
    /// By input and ordinal.
    acknowledged: BTreeSet<(usize, usize)>,
    closing: BTreeSet<usize>,
    /// Whether both copies of an acknowledged batch have been lost at some time.
    has_lost_batch: bool,
    /// The hosts that a fault has struck.
    struck: BTreeSet<usize>,
    tally: BTreeMap<String, u64>,
}

/// A fault that destroyed something on a node's disk.
struct Harm {
    when: Duration,
    node: usize,
    before: Image,
    /// Flipped bits show only when they are read, and a deleted file only when it is looked for.
    is_hidden: bool,
}

/// When a client began to save a batch, and when it began to have it acknowledged. A holder that is lost in between cannot
/// answer for it any more, but one whose bits flip does not notice.
#[derive(Clone, Copy)]
pub struct Asked {
    pub to_save: Duration,
    pub to_bind: Duration,
}

impl Judge {
    pub fn new(workload: Arc<Workload>) -> Self {
        let disks = (0..workload.nodes()).map(|_| Disk::default()).collect();
        Self { workload, sources: Mutex::default(), record: Mutex::new(Record { disks, ..Record::default() }) }
    }

    pub fn now(&self) -> Duration {
        self.record.lock().now
    }

    pub fn set_time(&self, now: Duration) {
        self.record.lock().now = now;
    }

    pub fn count(&self, what: impl Into<String>, times: usize) {
        *self.record.lock().tally.entry(what.into()).or_default() += times as u64;
    }

    pub fn tally(&self) -> BTreeMap<String, u64> {
        self.record.lock().tally.clone()
    }

    pub fn disk(&self, node: usize) -> Disk {
        self.record.lock().disks[node].clone()
    }

    /// Gives a node that has not begun the disk that it has had in an earlier job.
    pub fn inherit(&self, node: usize, image: Image) {
        self.count("disks that are left over", usize::from(!image.is_empty()));
        let mut record = self.record.lock();
        record.disks[node] = Disk::holding(image.clone());
        record.inherited.insert(node, image);
    }

    pub fn has_inherited(&self, node: usize) -> bool {
        self.record.lock().inherited.get(&node).is_some_and(|image| !image.is_empty())
    }

    pub fn has_lost_batch(&self) -> bool {
        self.record.lock().has_lost_batch
    }

    /// Whether an acknowledged batch is on no disk now. A client may have sent it again since it was lost.
    pub fn lacks_batch(&self) -> bool {
        let record = self.record.lock();
        record.has_lost_batch && self.is_any_unheld(&record)
    }

    fn is_any_unheld(&self, record: &Record) -> bool {
        let images = record.images();
        record.acknowledged.iter().any(|&(input, ordinal)| self.holders(&images, input, ordinal).is_empty())
    }

    /// Promise 1: only a fault may destroy the last copy of an acknowledged batch.
    pub fn check_nothing_is_destroyed(&self) {
        let record = self.record.lock();
        assert!(record.has_lost_batch || !self.is_any_unheld(&record), "promise 1: a node has destroyed a last copy");
    }

    /// Whether a node has any acknowledged batch on its disk.
    pub fn holds_acknowledged(&self, node: usize) -> bool {
        let record = self.record.lock();
        let image = record.disks[node].durable();
        record.acknowledged.iter().any(|&(input, ordinal)| self.holds(&image, input, ordinal))
    }

    /// How many different batches have been acknowledged.
    pub fn saved_batches(&self) -> usize {
        self.record.lock().acknowledged.len()
    }

    pub fn note_struck(&self, ports: Vec<usize>) {
        self.record.lock().struck.extend(ports.into_iter().filter_map(|port| self.workload.hosts.get(port)));
    }

    /// Whether a fault has struck the node's host.
    pub fn is_struck(&self, node: usize) -> bool {
        self.record.lock().struck.contains(&self.workload.hosts[node])
    }

    /// How many nodes have had something destroyed on their disks.
    pub fn harmed_nodes(&self) -> usize {
        BTreeSet::from_iter(self.record.lock().harms.iter().map(|harm| harm.node)).len()
    }

    /// Lets a fault destroy what a node has synced, and sees whether that was too much.
    pub fn harm(&self, node: usize, is_hidden: bool, harm: impl FnOnce(Disk) -> Disk) {
        let (disk, when) = (self.disk(node), self.now());
        let mut record = self.record.lock();
        // Bits can flip between the sync of a batch and that of its file's name.
        let before = if is_hidden { disk.written() } else { disk.durable() };
        record.harms.push(Harm { when, node, before, is_hidden });
        record.disks[node] = harm(disk);
        record.has_lost_batch |= self.is_any_unheld(&record);
    }

    /// Promise 1. The acknowledgement was on its way for a while, so a disk counts if it was harmed in that time.
    pub fn acknowledged(&self, input: usize, source: u64, ordinal: usize, asked: Asked) {
        self.sources.lock().insert(input, source);
        self.count("acknowledgements checked", 1);
        let mut record = self.record.lock();
        record.acknowledged.insert((input, ordinal));
        let mut holders = self.holders(&record.images(), input, ordinal);
        record.has_lost_batch |= holders.is_empty();
        let lately_harmed =
            record.harms.iter().filter(|harm| harm.when >= if harm.is_hidden { asked.to_save } else { asked.to_bind });
        // A header can be synced, and damaged, before the rest of its batch is.
        let held = |harm: &&Harm| {
            self.holds(&harm.before, input, ordinal)
                || harm.is_hidden && self.holds(&record.disks[harm.node].durable(), input, ordinal)
        };
        holders.extend(lately_harmed.filter(held).map(|harm| harm.node));
        let hosts: BTreeSet<_> = holders.iter().map(|&node| self.workload.hosts[node]).collect();
        let has_two_hosts = self.workload.hosts.iter().any(|&host| host > 0);
        assert!(
            holders.len() >= self.workload.nodes().min(2) && (hosts.len() >= 2 || !has_two_hosts),
            "promise 1: batch {ordinal} of input {input} is acknowledged, but synced only on nodes {holders:?}"
        );
    }

    /// Promise 1: a team that has published has restored the second copies that were lost before it formed, and
    /// those that have rotted, if it has had no fault for long enough to find them. A team of one cannot.
    ///
    /// It is the latest team to publish that had a node which has `succeeded`, since the other side of a partition may have later ones.
    pub fn check_second_copies(&self, succeeded: &BTreeSet<usize>, calm_for: Duration) {
        let record = self.record.lock();
        let publishers = record.courses.iter().filter(|(_, (_, phases))| phases.contains(&Phase::PUBLISH));
        let last = publishers.max_by_key(|&(epoch, _)| (!record.teams[epoch].is_disjoint(succeeded), epoch));
        let (epoch, &(team_formed, _)) = last.expect("promise 5: success without a team that has published");
        let has_patrolled = calm_for.min(record.now - team_formed) >= PATROL_LIMIT;
        let is_too_late = |harm: &Harm| harm.when > team_formed && !(harm.is_hidden && has_patrolled);
        if record.harms.iter().any(is_too_late) || record.teams[epoch].len() == 1 {
            return;
        }
        let images = record.images();
        for &(input, ordinal) in &record.acknowledged {
            let mut holders = self.holders(&images, input, ordinal);
            let unnoticed =
                record.harms.iter().filter(|harm| harm.is_hidden && self.holds(&harm.before, input, ordinal));
            holders.extend(unnoticed.filter(|_| !has_patrolled).map(|harm| harm.node));
            // No patrol can restore a batch whose copies have all rotted since it was assembled, at about one time.
            if holders.is_empty() && record.has_lost_batch {
                let has_hit =
                    |it: &&Harm| it.is_hidden && it.when > team_formed && self.holds(&it.before, input, ordinal);
                let last = record.harms.iter().filter(has_hit).map(|it| it.when).max().unwrap_or_default();
                let lately = record.harms.iter().filter(has_hit).filter(|it| it.when + PATROL_LIMIT > last);
                holders.extend(lately.map(|it| it.node));
            }
            assert!(holders.len() >= 2, "promise 1: batch {ordinal} of input {input} is left on nodes {holders:?}");
        }
    }

    /// Promise 1: a node gives up the reads of a stream only if the results are on its own host, or on as many others as it keeps copies.
    pub fn may_delete_reads(&self, node: usize) {
        let workload = &self.workload;
        let with_results = Vec::from_iter(workload.outs().into_iter().filter(|out| finished(out).unwrap().is_some()));
        let own = workload.out_of(&format!("host{}", workload.hosts[node]));
        if workload.spec.own_inputs && workload.streams().count() > 0 {
            let are_safe = with_results.contains(&own) || with_results.len() >= workload.spec.most_copies;
            assert!(are_safe, "promise 1: node {node} deletes its reads, and only {with_results:?} have results");
        }
    }

    /// The nodes that have synced each batch of a file or a stream, by its source and its ordinal. It goes by the headers.
    pub fn copies(&self) -> BTreeMap<(u64, u64), BTreeSet<usize>> {
        let mut copies = BTreeMap::<_, BTreeSet<_>>::new();
        for (node, image) in self.record.lock().images().iter().enumerate() {
            for file in image.values() {
                for at in memchr::memmem::find_iter(file, MAGIC).filter(|at| at + HEADER_BYTES <= file.len()) {
                    let field = |number: usize| u64::from_le_bytes(*file[at + 8 * number..].first_chunk().unwrap());
                    let [source, ordinal, flags, length] = [1, 2, 4, 6].map(field);
                    if flags & OF_WHOLE_STREAM == 0 && length <= (file.len() - at - HEADER_BYTES) as u64 {
                        copies.entry((source, ordinal)).or_default().insert(node);
                    }
                }
            }
        }
        copies
    }

    /// Names each acknowledged batch, and the nodes that have synced it.
    pub fn holders_of_acknowledged(&self) -> Vec<(String, BTreeSet<usize>)> {
        let record = self.record.lock();
        let images = record.images();
        let entry =
            |&(input, ordinal)| (format!("batch {ordinal} of input {input}"), self.holders(&images, input, ordinal));
        record.acknowledged.iter().map(entry).collect()
    }

    /// Of any batch among the [`Self::copies`].
    pub fn fewest_copies(&self) -> usize {
        self.copies().values().map(BTreeSet::len).min().unwrap_or(0)
    }

    fn holders(&self, images: &[Image], input: usize, ordinal: usize) -> BTreeSet<usize> {
        (0..images.len()).filter(|&node| self.holds(&images[node], input, ordinal)).collect()
    }

    /// Whether a file has the batch, behind a sound header that gives its source and its ordinal.
    fn holds(&self, image: &Image, input: usize, ordinal: usize) -> bool {
        let batch = self.workload.inputs[input].batches[ordinal].bytes();
        let name = [self.sources.lock()[&input], ordinal as u64].map(u64::to_le_bytes);
        let is_its_header = |header: &[u8]| {
            let (fields, checksum) = header.split_at(HEADER_BYTES - 8);
            fields[8..24] == *name.as_flattened() && *checksum == xxh3_64(fields).to_le_bytes()
        };
        image.values().any(|file| {
            memchr::memmem::find_iter(file, batch)
                .any(|at| at >= HEADER_BYTES && is_its_header(&file[at - HEADER_BYTES..at]))
        })
    }

    /// Whether a client need not send this batch again, since no more has been lost than the job must survive.
    pub fn is_safe(&self, input: usize, ordinal: usize) -> bool {
        self.harmed_nodes() < 2 && !self.has_lost_batch() && self.record.lock().acknowledged.contains(&(input, ordinal))
    }

    /// Draws names that have been acknowledged, by input and ordinal.
    pub fn some_acknowledged(&self, most: usize) -> Vec<(usize, usize)> {
        let all = Vec::from_iter(self.record.lock().acknowledged.iter().copied());
        (0..most.min(all.len())).map(|_| pick(&all)).collect()
    }

    /// A node has entered a phase in this epoch.
    pub fn see_member(&self, epoch: u64, node: usize, phase: Phase) {
        let record = &mut *self.record.lock();
        record.teams.entry(epoch).or_default().insert(node);
        let (_, phases) = record.courses.entry(epoch).or_insert((record.now, Vec::new()));
        phases.extend((!phases.contains(&phase)).then_some(phase));
    }

    /// Whether a node has synced a manifest of this job, and no fault has touched its disk.
    pub fn has_manifest(&self, node: usize) -> bool {
        let record = self.record.lock();
        let is_manifest = |(name, bytes): (&String, &Vec<u8>)| {
            let is_inherited = record.inherited.get(&node).is_some_and(|image| image.get(name) == Some(bytes));
            name.starts_with("manifest-") && !bytes.is_empty() && !is_inherited
        };
        record.disks[node].durable().iter().any(is_manifest) && record.harms.iter().all(|harm| harm.node != node)
    }

    /// A node that starts reads the header and the body of each record, and may have to search for the next.
    pub fn reads_of_one_check(&self, node: usize) -> usize {
        let image = self.disk(node).written();
        image.values().map(|file| 3 * (1 + memchr::memmem::find_iter(file, MAGIC).count())).sum()
    }

    /// The nodes that have begun their program in each epoch.
    pub fn teams(&self) -> BTreeMap<u64, BTreeSet<usize>> {
        self.record.lock().teams.clone()
    }

    /// Whether the job may have lost every trace of a batch that it has acknowledged, so that nothing could tell other reads
    /// from the true ones. That takes harm to all disks, or to two and to half of some team.
    pub fn may_have_forgotten(&self) -> bool {
        let record = self.record.lock();
        let harmed = BTreeSet::from_iter(record.harms.iter().map(|harm| harm.node));
        let is_half_harmed = |team: &BTreeSet<usize>| 2 * team.intersection(&harmed).count() >= team.len();
        harmed.len() == record.disks.len() || harmed.len() >= 2 && record.teams.values().any(is_half_harmed)
    }

    /// A client is about to close its stream.
    pub fn closing(&self, input: usize) {
        self.record.lock().closing.insert(input);
    }

    pub fn are_streams_being_closed(&self) -> bool {
        self.record.lock().closing.len() == self.workload.streams().count()
    }

    fn check_streams_are_closed(&self) {
        assert!(self.are_streams_being_closed(), "promise 5: a stream is left out");
    }

    /// Promises 2 and 3.
    pub fn looked_up(&self, asked: &[(Vec<u8>, u64)], answers: &[u64]) {
        self.count("lookups checked", asked.len());
        self.check_streams_are_closed();
        assert_eq!(answers, asked.iter().map(|&(_, count)| count).collect::<Vec<_>>(), "promise 3: wrong counts");
    }

    /// Promises 2, 4 and 5: whatever looks finished is right. Gives whether anything does.
    pub fn check_output(&self) -> bool {
        let (Workload { expected, evaluation, .. }, mut is_finished) = (&*self.workload, false);
        let (last_file, texts, right_spectrum) = match evaluation {
            Some(it) => (ERRORS, it.texts().map(|(name, text)| (name, Some(text))).to_vec(), it.spectrum.clone()),
            None if !self.workload.spec.task.assembles() => {
                let of_scaffolds =
                    expected.texts().into_iter().filter(|it| [SCAFFOLDS, AGP, DOUBTS, CONTACTS].contains(&it.0));
                (SIZES, of_scaffolds.collect(), Vec::new())
            }
            None => (CONTIGS, expected.texts(), spectrum_tsv(&expected.spectrum).into_bytes()),
        };
        for out in self.workload.outs() {
            let manifest: Option<serde_json::Value> = if out.join(last_file).exists() {
                None
            } else if let Ok(manifest) = fs::read(out.join(MANIFEST)) {
                Some(serde_json::from_slice(&manifest).unwrap())
            } else {
                continue;
            };
            self.check_streams_are_closed();
            for &(name, text) in &texts {
                // The small files are never left in parts.
                let manifest = manifest.as_ref().filter(|_| ![COPIES, SPECTRUM].contains(&name));
                let found = manifest.map_or_else(|| fs::read(out.join(name)).ok(), |it| self.concatenate(&it[name]));
                assert!(found.as_deref() == text, "promise 4: a wrong {name} in {}", out.display());
            }
            if let Ok(spectrum) = fs::read(out.join(SPECTRUM)) {
                assert!(spectrum == right_spectrum, "promise 2: a wrong spectrum");
            }
            is_finished = true;
        }
        is_finished
    }

    /// Joins the parts of a file, all copies of which must be there.
    fn concatenate(&self, document: &serde_json::Value) -> Option<Vec<u8>> {
        let mut whole = Vec::new();
        for part in document["parts"].as_array()? {
            let read = |copy: &serde_json::Value| {
                let path = self.workload.out_of(copy["host"].as_str().unwrap()).join(copy["file"].as_str().unwrap());
                fs::read(&path)
                    .unwrap_or_else(|_| panic!("promise 5: a manifest names {}, which is gone", path.display()))
            };
            let copies: Vec<_> = part["copies"].as_array()?.iter().map(read).collect();
            assert!(copies.iter().all(|copy| *copy == copies[0]), "promise 4: the copies of a part differ");
            whole.extend(&copies[0]);
        }
        Some(whole)
    }
}

pub fn is_past_ingest(phase: Phase) -> bool {
    phase != Phase::START && phase != Phase::INGEST
}

impl Record {
    fn images(&self) -> Vec<Image> {
        self.disks.iter().map(Disk::durable).collect()
    }
}
