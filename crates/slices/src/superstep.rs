//! One node's part in the supersteps that the crate's documentation describes.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use thresh_exchange::{Interrupted, Message, Result, Team};
use thresh_reads::slices::{Carry, Chunk, Codec, SliceFailure, SliceReader, SliceSummary};
use thresh_reads::{Cause, Input, InputError, OpenInputs};
use tokio::time::Instant;

use crate::batches::{NumberedChunk, Refusal, choose_owners, overlapping};
use crate::lane::{CompleteBatch, FileState, LaneState};
use crate::lending::{self, Lending, Lent, lender};
use crate::pace::Paces;
use crate::plan::{Slice, plan};
use crate::resume::{AccessPoint, AccessPoints};
use crate::saver::{Chunks, Saver};
use crate::task::{Node, Outcome, Task, savers};
use crate::units::Units;

/// A file, as the index of its lane and its index within the lane.
type FileId = (usize, usize);

/// The carry of all text before a slice, which is `None` for an uncompressed one.
type Before = Result<Option<Carry>, SliceFailure>;

/// For some compressed files, the carry up to one of their slices. It is `None` if any of those has failed.
type Carries = BTreeMap<FileId, Option<Carry>>;

/// What this node alone has of a file.
#[derive(Default)]
struct LocalFile {
    /// For a compressed file, the carry of all slices so far. It is up to date only on the rank that reads the next slice.
    carry: Option<Carry>,
    /// The chunks that this node has parsed and that a batch may still need, in order.
    chunks: Vec<NumberedChunk>,
}

/// A slice that this node has parsed.
struct Parsed {
    before: Option<Carry>,
    outcome: Result<(SliceSummary, Vec<Chunk>), SliceFailure>,
}

pub(crate) struct Reading<'a> {
    team: &'a Team,
    node: &'a dyn Node,
    access_points: &'a mut AccessPoints,
    lanes: Vec<LaneState<'a>>,
    local: Vec<[LocalFile; 2]>,
    inputs: OpenInputs,
    /// For each compressed file, the rank that read its latest slice and so has its carry.
    carry_holders: BTreeMap<FileId, usize>,
    /// The threads of each rank.
    threads: Vec<usize>,
    paces: Paces,
    lending: Option<Lending>,
    units: Units,
    /// The ranks that save batches, each with the number of reads that it has been given so far.
    saved: BTreeMap<usize, u64>,
}

impl<'a> Reading<'a> {
    /// Lets all nodes learn the sizes of the files, each other's threads, and where to begin.
    pub fn start(
        team: &'a Team,
        tasks: &'a [Task],
        memory: u64,
        access_points: &'a mut AccessPoints,
        node: &'a dyn Node,
    ) -> Result<Self> {
        let mut local: Vec<[LocalFile; 2]> = tasks.iter().map(|_| Default::default()).collect();
        let (mut described, inputs) = (Vec::new(), OpenInputs::for_threads(team.threads()));
        for (lane, task) in
            tasks.iter().enumerate().filter(|(lane, task)| task.readers[lane % task.readers.len()] == team.rank())
        {
            for (file, path) in task.files.files().enumerate() {
                let input = inputs.get(path).map_err(|error| node.interrupt(lane, error, 0..0))?;
                described.push((
                    (lane, file),
                    (input.size(), (input.codec(), input.frame_bytes()), input.is_divisible(), input.has_alignments()),
                ));
            }
            node.ensure_unmodified(lane)?;
        }
        let gathered = team.all_gather((team.threads(), memory / team.threads() as u64, described))?;
        let threads: Vec<_> = gathered.iter().map(|&(threads, ..)| threads).collect();
        let memory_per_thread = gathered.iter().map(|&(_, memory, _)| memory).min().expect("a team has a node");
        let described: BTreeMap<FileId, _> = gathered.into_iter().flat_map(|(.., described)| described).collect();

        let mut lanes = Vec::new();
        for (lane, (task, points)) in tasks.iter().zip(access_points.agree(team, tasks)?).enumerate() {
            let (mut files, mut can_be_sliced) = (Vec::new(), true);
            for (file, AccessPoint { position, carry }) in
                points.into_iter().enumerate().take(task.files.files().count())
            {
                let (size, (codec, frame_bytes), is_divisible, _) = described[&(lane, file)];
                can_be_sliced &= is_divisible;
                local[lane][file].carry = (codec != Codec::Plain).then(|| carry.unwrap_or_else(Carry::at_start));
                files.push(FileState { size, codec, frame_bytes, position, planned: position.file_offset });
            }
            lanes.push(LaneState::new(task, files));
            lanes[lane].outcome = (!can_be_sliced).then_some(Outcome::NeedsOneReader { is_unexpected: false });
            if let ((.., true), None) = (described[&(lane, 0)], task.files.second()) {
                crate::alignments::read(team, lane, task, node)?;
                lanes[lane].outcome = Some(Outcome::Saved);
            }
        }

        let text_bytes: u64 = lanes.iter().flat_map(|lane| &lane.files).map(FileState::text_left).sum();
        let batch_bytes = tasks.iter().map(|task| task.batch_bytes).min().unwrap_or(1);
        // A slice has whole frames, and searches for its first. So it should have many, however few supersteps that leaves.
        let has_frames = lanes.iter().flat_map(|lane| &lane.files).any(|file| file.frame_bytes.is_some());
        let text_per_thread = if has_frames { u64::MAX } else { text_bytes / threads.iter().sum::<usize>() as u64 };
        let units = Units::new(text_per_thread, memory_per_thread, batch_bytes);
        let savers = savers(team, node);
        let lending = Lending::begin(&mut lanes, &threads, &savers);
        let saved = savers.into_iter().map(|rank| (rank, 0)).collect();
        Ok(Self {
            team,
            node,
            access_points,
            lanes,
            local,
            inputs,
            carry_holders: BTreeMap::new(),
            paces: Paces::new(threads.len()),
            lending,
            threads,
            units,
            saved,
        })
    }

    pub fn run(mut self, mut saver: Saver) -> Result<Vec<Outcome>> {
        let (mut slices, mut readers) = (self.plan(), Vec::new());
        self.team.map(self.to_prefetch(&slices), |slice| self.prefetch(slice))?;
        while self.lanes.iter().any(LaneState::is_active) {
            slices.retain(|slice| self.lanes[slice.lane].is_active());
            // Planning a superstep ahead lets its bytes be fetched from a slow disk or a file server meanwhile.
            let next = self.plan();
            let (batches, chunks) = self.superstep([&slices, &next], &mut readers, &saver)?;
            saver.enqueue(batches, &chunks);
            slices = next;
        }
        saver.save_all()?;
        let refusals = self.team.all_gather(saver.take_refusals())?;
        self.apply_refusals(refusals.concat());
        Ok(self.lanes.into_iter().map(|lane| lane.outcome.expect("no lane is active")).collect())
    }

    fn plan(&mut self) -> Vec<Slice> {
        plan(&mut self.lanes, &self.threads, &self.paces, self.units.take_bytes())
    }

    /// Reads the slices, and saves earlier batches in between. Returns the batches that are now complete, and the chunks of its own.
    fn superstep(
        &mut self,
        [slices, next]: [&[Slice]; 2],
        readers: &mut Vec<SliceReader>,
        saver: &Saver,
    ) -> Result<(Vec<CompleteBatch>, Chunks)> {
        let (team, own, lending_began) = (self.team, self.own(slices), Instant::now());
        let loans = self.lend(slices, saver)?;
        let (began, waited) = (Instant::now(), team.time_at_barriers());
        readers.resize_with(readers.len().max(own.len()), SliceReader::default);
        if own.is_empty() {
            saver.save_all()?;
        }
        let befores = self.inflate([slices, next], readers, loans, saver)?;
        // The last batch of gzip relies on all comparisons of the supersteps before it.
        if saver.has_comparisons() {
            saver.save_all()?;
        }
        // The step begins once no thread is parsing, so none waits for this lock.
        let this = RwLock::new(self);
        let parse = |((slice, reader), before)| this.read().parse(slice, reader, before);
        saver.map_save_and_step(own.into_iter().zip(readers).zip(befores).collect(), parse, |parsed| {
            let (mut this, busy) = (this.write(), began.elapsed().saturating_sub(team.time_at_barriers() - waited));
            let batches = this.add_up(slices, parsed, saver, [began - lending_began, busy])?;
            this.exchange(&batches, next).map(|chunks| (batches, chunks))
        })
    }

    fn own<'s>(&self, slices: &'s [Slice]) -> Vec<&'s Slice> {
        slices.iter().filter(|slice| slice.rank == self.team.rank()).collect()
    }

    fn is_compressed(&self, slice: &Slice) -> bool {
        self.lanes[slice.lane].files[slice.file].is_compressed()
    }

    fn path(&self, slice: &Slice) -> &str {
        self.lanes[slice.lane].task.files.files().nth(slice.file).expect("the lane has this file")
    }

    fn input(&self, slice: &Slice) -> Result<Arc<Input>> {
        self.inputs.get(self.path(slice)).map_err(|error| self.node.interrupt(slice.lane, error, 0..0))
    }

    /// Uncompressed files are left out, because they are read past the page cache where that is faster.
    fn to_prefetch<'s>(&self, slices: &'s [Slice]) -> Vec<&'s Slice> {
        let is_read_here = |slice: &&Slice| lender(&self.lanes, slice).unwrap_or(slice.rank) == self.team.rank();
        slices.iter().filter(is_read_here).filter(|slice| self.is_compressed(slice)).collect()
    }

    fn prefetch(&self, slice: &Slice) -> Result<()> {
        self.input(slice).map(|input| input.prefetch(slice.range.clone()))
    }

    fn unreadable(&self, slice: &Slice, error: io::Error) -> Interrupted {
        let error = InputError { file: self.path(slice).to_owned(), cause: Cause::Unreadable(error) };
        self.node.interrupt(slice.lane, error, slice.range.clone())
    }

    /// Gives what has been lent to this node for each of its slices. It saves its batches while it waits.
    fn lend(&self, slices: &[Slice], saver: &Saver) -> Result<Vec<Option<Lent>>> {
        let (team, mut loans) = (self.team, BTreeMap::new());
        if slices.iter().any(|slice| lender(&self.lanes, slice).is_some()) {
            let own =
                Vec::from_iter((0..slices.len()).filter(|&it| lender(&self.lanes, &slices[it]) == Some(team.rank())));
            loans = lending::receive(team.exchange(|post| {
                let lend = |reader: &mut SliceReader, at: usize| {
                    let slice = &slices[own[at]];
                    let lent = reader.lend(&*self.input(slice)?, slice.range.clone());
                    let lent = lent.map_err(|error| self.unreadable(slice, error))?;
                    self.node.ensure_unmodified(slice.lane)?;
                    self.node.note_progress();
                    lending::send(post, (own[at], slice), lent)
                };
                team.for_each(own.len(), SliceReader::default, lend)?;
                post.end()?;
                saver.save_all()
            })?)?;
        }
        Ok((0..slices.len()).filter(|&it| slices[it].rank == team.rank()).map(|it| loans.remove(&it)).collect())
    }

    /// Inflates this node's compressed slices, and asks for the bytes of the `next`. Returns what lies before each of its slices.
    fn inflate(
        &mut self,
        [slices, next]: [&[Slice]; 2],
        readers: &mut [SliceReader],
        loans: Vec<Option<Lent>>,
        saver: &Saver,
    ) -> Result<Vec<Before>> {
        let own = self.own(slices).into_iter().zip(readers).zip(loans);
        let (own, ahead) = (Vec::from_iter(own.filter(|((it, _), _)| self.is_compressed(it))), self.to_prefetch(next));
        // The system allocates pages for them at once, which is too much work for one thread.
        self.team.map(ahead, |slice| self.prefetch(slice))?;
        let inflate = |((slice, reader), loan): ((&Slice, &mut SliceReader), Option<Lent>)| {
            let before = self.local[slice.lane][slice.file].carry.as_ref().filter(|_| slice.is_first);
            if let Some((loan, body)) = loan {
                return Ok(reader.inflate_lent(loan, body, before));
            }
            let carry = reader.inflate(&*self.input(slice)?, slice.range.clone(), before);
            carry.map_err(|error| self.unreadable(slice, error))
        };
        let (befores, afters) = saver.map_and_step(own, inflate, |carries| self.scan(slices, carries))?;
        for ((lane, file), after) in afters {
            self.local[lane][file].carry = after;
        }
        Ok(befores)
    }

    fn parse(&self, slice: &Slice, reader: &mut SliceReader, before: Before) -> Result<Parsed> {
        let packing = self.lanes[slice.lane].packing(slice.file);
        let outcome = match &before {
            Ok(Some(before)) => reader.parse_inflated(slice.range.end, before, packing),
            Ok(None) => reader.parse(&*self.input(slice)?, slice.range.clone(), None, packing),
            Err(failure) => Ok(Err(*failure)),
        };
        self.node.note_progress();
        if lender(&self.lanes, slice).is_none() {
            self.node.ensure_unmodified(slice.lane)?;
        }
        Ok(Parsed { before: before.ok().flatten(), outcome: outcome.map_err(|error| self.unreadable(slice, error))? })
    }

    /// Takes the carries of this node's compressed slices. Returns what lies before each of its slices, and for each
    /// compressed file the carry up to the end of this node's last slice.
    fn scan(&self, slices: &[Slice], carries: Vec<Result<Carry, SliceFailure>>) -> Result<(Vec<Before>, Carries)> {
        // In the scan, `None` stands for slices of which one has failed.
        let then = |a: &Option<Carry>, b: &Option<Carry>| Some(a.as_ref()?.then(b.as_ref()?));
        let changes_rank =
            |pair: &&[Slice]| !pair[1].is_first && pair[0].rank != pair[1].rank && self.is_compressed(&pair[1]);
        let shared: BTreeSet<FileId> = slices.windows(2).filter(changes_rank).map(|pair| pair[1].file_id()).collect();
        let (own, mut totals) = (self.own(slices), BTreeMap::new());
        let inflated = own.iter().filter(|slice| self.is_compressed(slice)).zip(&carries);
        for (slice, carry) in inflated.filter(|(slice, _)| shared.contains(&slice.file_id())) {
            let carry = carry.clone().ok();
            totals.entry(slice.file_id()).and_modify(|total| *total = then(total, &carry)).or_insert(carry);
        }
        let mut so_far = if shared.is_empty() { BTreeMap::new() } else { self.team.exclusive_scan(totals, then)? };

        let mut carries = carries.into_iter();
        let before = |slice: &Slice| {
            if !self.is_compressed(slice) {
                return Ok(None);
            }
            let carry = carries.next().expect("every compressed slice has been inflated");
            let (before, after) = match slice.is_first {
                // This slice was given the carry before it, and its own includes that.
                true => (self.local[slice.lane][slice.file].carry.clone(), carry.clone().ok()),
                false => (so_far[&slice.file_id()].clone(), then(&so_far[&slice.file_id()], &carry.clone().ok())),
            };
            so_far.insert(slice.file_id(), after);
            carry.and(before.map(Some).ok_or(SliceFailure::Unusual))
        };
        Ok((own.into_iter().map(before).collect(), so_far))
    }

    /// Tells all nodes of all slices, and returns the missing batches that are now complete, with their owners.
    fn add_up(
        &mut self,
        slices: &[Slice],
        parsed: Vec<Parsed>,
        saver: &Saver,
        [lend, busy]: [Duration; 2],
    ) -> Result<Vec<CompleteBatch>> {
        let summary =
            |parsed: &Parsed| parsed.outcome.as_ref().map(|(summary, _)| summary.clone()).map_err(|&failure| failure);
        let own = (
            parsed.iter().map(summary).collect::<Vec<_>>(),
            (saver.first_unfinished(), saver.take_refusals()),
            ((!parsed.is_empty()).then_some(busy), self.lending.as_ref().map(|_| lend)),
        );
        let (summaries, savings, times): (Vec<_>, Vec<_>, Vec<_>) = self.team.all_gather(own)?.into_iter().collect();
        let (unfinished, refusals): (Vec<_>, Vec<_>) = savings.into_iter().unzip();
        let (busy, lends): (Vec<_>, Vec<_>) = times.into_iter().unzip();
        // The time that smaller slices take says nothing of a node.
        if !self.units.are_tiny() {
            self.paces.adjust(&busy);
            // A node that was early has also waited for the others.
            let lend = lends.into_iter().flatten().min().unwrap_or_default();
            if self.lending.take_if(|it| !it.pays_after(lend, &busy, &self.threads)).is_some() {
                self.lanes.iter_mut().for_each(|lane| lane.readers.clone_from(&lane.task.readers));
            }
        }
        self.apply_refusals(refusals.concat());

        let mut summaries: Vec<_> = summaries.into_iter().map(Vec::into_iter).collect();
        let mut parsed = parsed.into_iter();
        for slice in slices {
            let summary = summaries[slice.rank].next().expect("each rank reports all of its slices");
            let own = if slice.rank == self.team.rank() { parsed.next() } else { None };
            let lane = &mut self.lanes[slice.lane];
            if !lane.is_active() {
                continue;
            }
            let position = lane.files[slice.file].position;
            lane.add_slice(slice.file, slice.rank, summary);
            if lane.files[slice.file].is_compressed() {
                self.carry_holders.insert(slice.file_id(), slice.rank);
            }
            if let Some(Parsed { before, outcome: Ok((_, chunks)) }) = own {
                self.access_points.add(lane.task.id, slice.file, AccessPoint { position, carry: before });
                let mut first_record = position.records;
                for chunk in chunks {
                    let numbered = NumberedChunk { first_record, chunk };
                    first_record = numbered.records().end;
                    self.local[slice.lane][slice.file].chunks.push(numbered);
                }
            }
        }

        let (mut batches, mut made) = (Vec::new(), Vec::from_iter(self.lanes.iter().map(|lane| lane.next_ordinal)));
        unfinished.concat().into_iter().for_each(|(lane, ordinal)| made[lane] = ordinal.min(made[lane]));
        for (index, lane) in self.lanes.iter_mut().enumerate().filter(|(_, lane)| lane.is_active()) {
            self.access_points.note_made(lane.task.id, made[index]);
            batches.extend(lane.take_complete(index, |ordinal| !self.node.is_missing(index, ordinal)));
        }
        batches
            .extract_if(.., |it| !self.node.is_missing(it.lane, it.ordinal) && !self.lanes[it.lane].has_compression())
            .for_each(|_| self.node.note_progress());
        let reads_in = |batch: &CompleteBatch| {
            (batch.records.end - batch.records.start) * self.lanes[batch.lane].files.len() as u64
        };
        choose_owners(&mut batches, &mut self.saved, &self.threads, reads_in);
        Ok(batches)
    }

    fn apply_refusals(&mut self, mut refusals: Vec<(usize, Refusal)>) {
        refusals.sort_unstable();
        refusals.dedup_by_key(|&mut (lane, _)| lane);
        for (lane, refusal) in refusals {
            match refusal {
                Refusal::Names(record) => self.lanes[lane].refuse_names(record),
                Refusal::Unfit => self.lanes[lane].outcome = Some(Outcome::NeedsOneReader { is_unexpected: false }),
            }
        }
    }

    /// Sends chunks to the owners of the batches, and each carry to the rank that reads its file's `next` slice.
    /// Returns the chunks for this node's batches, in order for each file.
    fn exchange(&mut self, batches: &[CompleteBatch], next: &[Slice]) -> Result<Chunks> {
        let (rank, mut chunks, mut outgoing) = (self.team.rank(), BTreeMap::<FileId, Vec<_>>::new(), BTreeMap::new());
        for (batch, file) in batches.iter().flat_map(|batch| [(batch, 0), (batch, 1)]) {
            for chunk in overlapping(&self.local[batch.lane][file].chunks, &batch.records) {
                // Each rank begins with the rank after itself, so that all do not send to the same one at once.
                let turn = (batch.owner + self.team.size() - rank) % self.team.size();
                outgoing.insert((turn, (batch.lane, file), chunk.first_record), (batch.owner, chunk));
            }
        }
        let messages = self.team.exchange(|post| {
            for ((_, file, _), (owner, chunk)) in outgoing {
                match owner == rank {
                    true => chunks.entry(file).or_default().push(chunk.clone()),
                    false => post.send(owner, Tag { file_id: file, is_carry: false }.encode(), &chunk.encode())?,
                }
            }
            for slice in next.iter().filter(|slice| slice.is_first && slice.rank != rank) {
                if self.carry_holders.get(&slice.file_id()) == Some(&rank) {
                    let carry = postcard::to_stdvec(&self.local[slice.lane][slice.file].carry);
                    let tag = Tag { file_id: slice.file_id(), is_carry: true };
                    post.send(slice.rank, tag.encode(), &carry.expect("a carry can be encoded"))?;
                }
            }
            Ok(())
        })?;

        for Message { from, tag, bytes } in messages {
            let malformed = || Interrupted::Link { peer: from, cause: "a malformed piece of a file".into() };
            let Tag { file_id: (lane, file), is_carry } = Tag::decode(tag);
            if is_carry {
                self.local[lane][file].carry = postcard::from_bytes(&bytes).map_err(|_| malformed())?;
            } else {
                chunks
                    .entry((lane, file))
                    .or_default()
                    .push(NumberedChunk::decode(bytes.into()).ok_or_else(malformed)?);
            }
        }
        chunks.values_mut().for_each(|chunks| chunks.sort_unstable_by_key(|chunk| chunk.first_record));
        for (lane, files) in self.lanes.iter().zip(&mut self.local) {
            let needed_from = lane.first_needed_record();
            match lane.is_active() {
                true => files.iter_mut().for_each(|file| file.chunks.retain(|chunk| chunk.records().end > needed_from)),
                false => *files = Default::default(),
            }
        }
        Ok(chunks)
    }
}

/// What a message holds: a chunk of this file, or its carry.
struct Tag {
    file_id: FileId,
    is_carry: bool,
}

impl Tag {
    fn encode(self) -> u64 {
        let (lane, file) = self.file_id;
        (lane as u64) << 2 | (file as u64) << 1 | u64::from(self.is_carry)
    }

    fn decode(tag: u64) -> Self {
        Self { file_id: ((tag >> 2) as usize, (tag >> 1 & 1) as usize), is_carry: tag & 1 == 1 }
    }
}

impl Slice {
    fn file_id(&self) -> FileId {
        (self.lane, self.file)
    }
}
