//! Records which batches of a source the team holds, and which members could read those that are missing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};
use thresh_reads::Stamp;

use crate::source::{Source, SourceChecksum, list_numbers};
use crate::store::Replica;

/// What one member knows of a source. Once the members' inventories have been merged, it is what the whole team knows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct BatchInventory {
    /// The ordinals of the batches that are held.
    held: FixedBitSet,
    /// The number of the source's batches, if it is known yet. For most files it is known only once the last batch is
    /// held.
    batches: Option<u64>,
    /// The checksum that a stream was closed with, but only if every member has heard of the closing. Only then is it
    /// certain that each member looked at its store after the last batch was saved.
    pub closed: Option<SourceChecksum>,
    /// Whether some member has the list of digests with which the stream was closed, and whether some member lacks it.
    has_digests: bool,
    lacks_digests: bool,
    /// The ranks that can read the file, by the stamp that they see. Hosts with copies of their own see different ones.
    readers: BTreeMap<Stamp, FixedBitSet>,
    /// Why some member that sees the file cannot read it.
    pub read_error: Option<String>,
    /// Whether some member that has named the file now sees one of another size, or with other ends, in its place.
    pub has_changed: bool,
    /// Whether the command of some member has named the file and not found it.
    pub was_missed: bool,
    /// The node that has shown the file with a new stamp, and that stamp. See [`crate::protocol::job_state::Touched`].
    pub touched: Option<(usize, Stamp)>,
    /// The digests of saved batches with which some member knows the file with that stamp to agree.
    pub agrees_with: BTreeSet<u64>,
    /// Whether it is a pipe that is still being compared with its saved reads.
    pub is_awaited: bool,
    /// Whether some member knows it to be BAM or CRAM.
    pub has_alignments: bool,
    /// The stamps that the file had when the batches that are held were read, [as origins](Stamp::as_origin).
    origins: BTreeSet<Stamp>,
    /// For a compressed file, the epoch since which some member has seen it being read without any damage.
    pub sound_since: Option<u64>,
    /// The earliest epoch of those of its batches whose holders have not seen that.
    pub earliest_unseen: Option<u64>,
    /// The latest epoch of any of its batches.
    latest_epoch: u64,
    /// The [`Store::proven_checksums`](crate::store::Store::proven_checksums) of any member.
    pub proven: BTreeSet<SourceChecksum>,
    /// The least and the greatest [`Store::dropped_before`](crate::store::Store::dropped_before) of any member.
    pub dropped_before: [u64; 2],
}

impl BatchInventory {
    /// Makes the inventory of one rank. `stamp` is that of the file, if that rank can read the file.
    pub fn of(source: &Source, replicas: &[Replica], has_digests: bool, rank: usize, stamp: Option<Stamp>) -> Self {
        let last_held = || replicas.iter().find(|held| held.is_last).map(|held| held.version.id.ordinal + 1);
        Self {
            held: replicas.iter().map(|held| held.version.id.ordinal as usize).collect(),
            batches: source.facts().and_then(|facts| facts.batches.or_else(last_held)),
            closed: source.closed,
            has_digests,
            lacks_digests: !has_digests,
            readers: stamp.map(|stamp| (stamp, [rank].into_iter().collect())).into_iter().collect(),
            read_error: None,
            has_changed: false,
            was_missed: false,
            touched: None,
            agrees_with: BTreeSet::new(),
            is_awaited: false,
            has_alignments: source.declared.has_alignments(),
            origins: replicas.iter().map(|held| held.version.origin).collect(),
            sound_since: None,
            earliest_unseen: None,
            latest_epoch: replicas.iter().map(|held| held.version.epoch).max().unwrap_or(0),
            proven: BTreeSet::new(),
            dropped_before: [0; 2],
        }
    }

    /// Merges two inventories. `other` must come from higher ranks than `self`.
    pub fn merge(mut self, mut other: Self) -> Self {
        self.held.union_with(&other.held);
        other.readers.iter().for_each(|(&stamp, ranks)| self.readers.entry(stamp).or_default().union_with(ranks));
        self.origins.append(&mut other.origins);
        self.agrees_with.append(&mut other.agrees_with);
        self.proven.append(&mut other.proven);
        Self {
            latest_epoch: self.latest_epoch.max(other.latest_epoch),
            batches: self.batches.or(other.batches),
            closed: self.closed.and(other.closed),
            has_digests: self.has_digests || other.has_digests,
            lacks_digests: self.lacks_digests || other.lacks_digests,
            read_error: self.read_error.or(other.read_error),
            has_changed: self.has_changed || other.has_changed,
            was_missed: self.was_missed || other.was_missed,
            touched: self.touched.or(other.touched),
            is_awaited: self.is_awaited || other.is_awaited,
            has_alignments: self.has_alignments || other.has_alignments,
            sound_since: self.sound_since.into_iter().chain(other.sound_since).min(),
            earliest_unseen: self.earliest_unseen.into_iter().chain(other.earliest_unseen).min(),
            dropped_before: [
                self.dropped_before[0].min(other.dropped_before[0]),
                self.dropped_before[1].max(other.dropped_before[1]),
            ],
            ..self
        }
    }

    /// Whether the stream is closed, and some members need its list of digests from the others.
    pub fn must_share_digests(&self) -> bool {
        self.closed.is_some() && self.has_digests && self.lacks_digests
    }

    pub fn holds(&self, ordinal: u64) -> bool {
        self.held.contains(ordinal as usize)
    }

    pub fn is_blank(&self) -> bool {
        self.held.is_clear()
    }

    pub fn is_complete(&self) -> bool {
        self.known_batches().is_some() && self.missing().next().is_none()
    }

    fn known_batches(&self) -> Option<u64> {
        self.batches.or(self.closed.map(|checksum| checksum.batches))
    }

    /// Returns every stamp under which some member sees the file.
    pub fn stamps(&self) -> impl Iterator<Item = Stamp> {
        self.readers.keys().copied()
    }

    /// Returns those, after the stamp of the copy from which all batches were read, if there is one.
    pub fn origin_and_stamps(&self) -> Vec<Stamp> {
        let origin =
            self.origins.first().map(|it| it.as_origin(self.has_alignments)).filter(|&stamp| self.is_origin(stamp));
        origin.into_iter().chain(self.stamps().filter(|&stamp| Some(stamp) != origin)).collect()
    }

    /// Whether this rank can read any copy.
    pub fn is_seen_by(&self, rank: usize) -> bool {
        self.readers.values().any(|ranks| ranks.contains(rank))
    }

    /// Chooses the one copy from which missing batches are read, since copies are not yet known to be equal.
    pub fn stamp_to_read(&self) -> Option<Stamp> {
        self.stamps().max_by_key(|stamp| (self.is_origin(*stamp), self.readers[stamp].count_ones(..)))
    }

    /// Returns the ranks that can read that copy, in ascending order.
    pub fn readers(&self) -> impl Iterator<Item = usize> {
        self.stamp_to_read().into_iter().flat_map(|stamp| self.readers[&stamp].ones())
    }

    /// Returns the copies that must be compared with the batches that are held, each with the ranks that can read it.
    pub fn doubted(&self) -> impl Iterator<Item = (Stamp, Vec<usize>)> {
        let (is_complete, to_read) = (self.is_complete(), self.stamp_to_read());
        let is_doubted = move |&stamp: &Stamp| match is_complete {
            true => !self.is_origin(stamp),
            false => Some(stamp) == to_read && (!self.is_origin(stamp) || self.has_abandoned_batches()),
        };
        self.stamps().filter(is_doubted).map(|stamp| (stamp, self.readers[&stamp].ones().collect()))
    }

    /// Whether a compressed file is complete, and yet the batches that are `held` may not all have passed its checksum: they are
    /// not those that once did, or are of several readings of which nobody has seen the end.
    pub fn is_unproven(&self, held: SourceChecksum) -> bool {
        let is_mixed = self.has_abandoned_batches() && self.earliest_unseen < Some(self.latest_epoch);
        self.is_disproven(held) || self.is_complete() && self.proven.is_empty() && is_mixed
    }

    /// Whether it is the former.
    pub fn is_disproven(&self, held: SourceChecksum) -> bool {
        self.is_complete() && !self.proven.is_empty() && !self.proven.contains(&held)
    }

    /// Returns the [doubted](Self::doubted) copies, and the very one that was read if its batches are unproven.
    pub fn to_compare(&self, held: SourceChecksum) -> impl Iterator<Item = (Stamp, Vec<usize>)> {
        let origin = self.stamp_to_read().filter(|&stamp| self.is_origin(stamp) && self.is_unproven(held));
        self.doubted().chain(origin.map(|stamp| (stamp, self.readers().collect())))
    }

    /// Whether the file's own reads are `found`, and those that are `held` have been misread.
    pub fn was_misread(&self, stamp: Stamp, held: SourceChecksum, found: SourceChecksum) -> bool {
        let is_of_earlier_release = self.has_alignments && self.origins.contains(&stamp);
        is_of_earlier_release || self.is_unproven(held) && (self.is_origin(stamp) || self.proven.contains(&found))
    }

    /// Returns the node that has shown the file with a new stamp, if that is not known to give the batches with this digest,
    /// and no member can compare it.
    pub fn lost_witness(&self, digest: u64) -> Option<usize> {
        let (node, stamp) = self.touched?;
        (self.readers.is_empty() && !self.is_origin(stamp) && !self.agrees_with.contains(&digest)).then_some(node)
    }

    /// Whether some batches are of an earlier reading of a compressed file, which may have failed its checksum, or never
    /// have reached it.
    fn has_abandoned_batches(&self) -> bool {
        self.earliest_unseen.is_some_and(|saved| self.sound_since.is_none_or(|since| saved < since))
    }

    /// Has the file compared with the batches that are held, whatever its stamp.
    pub fn forget_origins(&mut self) {
        self.origins.insert(Stamp::UNKNOWN);
    }

    /// Whether that has been done, or some batches were saved by a release that read text by other rules.
    pub fn has_unknown_origin(&self) -> bool {
        self.origins.contains(&Stamp::UNKNOWN)
    }

    /// Whether all batches that are held were read from files with this stamp.
    fn is_origin(&self, stamp: Stamp) -> bool {
        self.origins.iter().all(|&origin| origin == stamp.as_origin(self.has_alignments))
    }

    pub fn held_count(&self) -> u64 {
        self.held.count_ones(..) as u64
    }

    /// Returns the ordinals from the first missing batch to the last. The end is `u64::MAX` if it is not known yet, or if only the
    /// checksum at the end of the file can show that they are sound.
    pub fn range_to_read(&self, is_compressed: bool) -> Range<u64> {
        let first = (0..).find(|&ordinal| !self.holds(ordinal)).expect("only so many are held");
        let last = self.missing().last().filter(|_| !is_compressed || !self.proven.is_empty());
        first..last.map_or(u64::MAX, |last| last + 1)
    }

    /// Returns the ordinals of the missing batches. It returns none as long as the number of batches is not known.
    pub fn missing(&self) -> impl Iterator<Item = u64> {
        (0..self.known_batches().unwrap_or(0)).filter(|&ordinal| !self.holds(ordinal))
    }

    /// Whether the team lacks batches that it cannot make. A stream that is still open does not count as lacking any.
    pub fn is_short(&self, source: &Source) -> bool {
        !(self.is_complete() || !self.readers.is_empty() || source.is_stream() && self.closed.is_none())
    }

    /// Says what the user can do about those, other than bring back their holders.
    fn remedy(&self, source: &Source, has_job_a_stream: bool) -> &'static str {
        if source.is_stream() {
            "submit the stream again, or supply a pipe's reads again"
        } else if self.has_changed && has_job_a_stream {
            "restore the file, which has changed since the job began; if it has only been completed, resume the job"
        } else if self.has_changed {
            "restore the file, which has changed since the job began; or else start afresh with --force"
        } else {
            "let a node read the file, as it was when the job began"
        }
    }
}

/// Says which batches the team lacks and cannot make, and what to do. It is one sentence, however many sources they are of.
pub(super) fn shortfall(sources: &[Source], inventories: &[BatchInventory]) -> Option<String> {
    let short = Vec::from_iter(inventories.iter().zip(sources).filter(|(it, source)| it.is_short(source)));
    let ((first, source), others) = short.split_first()?;
    let batches = first.known_batches().map(|_| format!(" {}", list_numbers(first.missing()))).unwrap_or_default();
    let more = match others {
        [] => String::new(),
        [(_, second)] => format!(", and some of {second},"),
        _ => format!(", and some of {} more inputs,", others.len()),
    };
    let has_stream = sources.iter().any(Source::is_stream);
    let remedies = BTreeSet::from_iter(short.iter().map(|(it, source)| it.remedy(source, has_stream)));
    let error = short.iter().find_map(|(it, _)| Some(format!(" ({})", it.read_error.as_ref()?))).unwrap_or_default();
    Some(format!(
        "batches{batches} of {source}{more} are on no live node; bring back the nodes that held them, or {}{error}",
        Vec::from_iter(remedies).join(", and ")
    ))
}
