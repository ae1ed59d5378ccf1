//! Finds the alleles of the drafts' sections, and has the node that holds the drafts purge the drafts by them.

use foldhash::HashMap;
use thresh_dna::mix;
use thresh_exchange::{Result, Team};
use thresh_rules::Options;
use thresh_rules::hifi::ReadId;
use thresh_rules::hifi::alleles::{Allele, MOST_COPIES, Marker, Share, Sighting, Site, sightings};
use thresh_rules::hifi::purge::{Stated, purged};
use thresh_shuffle::{BucketLayout, Inbox, Outbox, Record, Word, all_to_all, together};

use crate::Watcher;
use crate::graph::{Layout, gathered};
use crate::read_set::ReadSet;
use crate::reads::by_id;
use crate::records::{Of, join};

/// The compressed bases of the drafts for each word of their markers.
const SPAN_PER_WORD: u64 = 16;

/// The record of a [`Sighting`].
struct Seen(Sighting);

impl Record<'_> for Seen {
    fn write(&self, out: &mut Vec<Word>) {
        let (site, other) = self.0;
        Of(Marker { site, is_reversed: other.is_some() }).write(out);
        other.inspect(|&other| Of(other).write(out));
    }

    fn take(words: &mut &[Word]) -> Self {
        let Of(Marker { site, is_reversed: has_other }) = Record::take(words);
        Self((site, has_other.then(|| Of::take(words).0)))
    }
}

impl Layout {
    /// Makes alternates of the other haplotype, unless the options keep it, and of the repeats that longer drafts hold.
    pub fn purged(mut self, team: &Team, options: &Options, read_bases: u64, watcher: &dyn Watcher) -> Result<Self> {
        let laid_out = self.distinct_members();
        let (homes, reads) = (&self.reads.homes, &self.reads.reads);
        let ([shares], [span, drafts]) =
            together(team, [homes.layout(team, self.reads.summary.reads)], |[channel]| {
                let spans = channel.map((0..).zip(&self.drafts).collect(), |(number, draft), outbox| {
                    draft
                        .shares(number)
                        .try_for_each(|share| outbox.send(homes.of(share.vertex.read()), &Of(share)))?;
                    Ok(draft.span().max(0) as u64)
                })?;
                Ok([spans.into_iter().sum(), self.drafts.len() as u64])
            })?;
        let layout = BucketLayout::for_words(team, span / SPAN_PER_WORD);
        let (_, markers) = all_to_all(team, layout, shares.non_empty(), |home, outbox| {
            let reads = reads[home].read()?;
            let find = by_id(&reads);
            shares.take(home)?.records::<Of<Share>>().try_for_each(|Of(share)| {
                let markers = share.markers(&Vec::from_iter(find(share.vertex.read()).tokens()));
                markers.into_iter().try_for_each(|(key, marker)| outbox.send_by_hash(key, &(key, Of(marker))))
            })
        })?;
        let novel = ReadSet::new(drafts);
        let (_, seen) = all_to_all(team, layout, markers.non_empty(), |bucket, outbox| {
            tell_sections(&markers, bucket, &novel, outbox)
        })?;
        let novel = novel.of_team(team)?;
        let to_one = BucketLayout::with_buckets(team, 1);
        let roomiest = to_one.bucket_id(team.roomiest(), 0);
        let (_, alleles) = all_to_all(team, to_one, seen.non_empty(), |bucket, outbox| {
            let mut all = Vec::from_iter(seen.take(bucket)?.records().map(|Seen(sighting)| sighting));
            all.sort_unstable_by_key(|it| it.0.section());
            let mut alleles = all.chunk_by(|a, b| a.0.section() == b.0.section()).filter_map(Allele::of_section);
            alleles.try_for_each(|allele| outbox.send(roomiest, &Of(allele)))
        })?;
        (self.drafts, self.ploidy) =
            purged(self.drafts, gathered(&alleles, 0)?, |it| novel.contains(it), Stated::new(options, read_bases));
        watcher.verify("the reads in the contigs and the alternates", self.distinct_members(), laid_out)?;
        Ok(self)
    }

    fn distinct_members(&self) -> u64 {
        let members = ReadSet::new(if self.drafts.is_empty() { 0 } else { self.reads.summary.ids });
        let is_new = |&id: &ReadId| !members.contains(id);
        let all = self.drafts.iter().flat_map(|it| &it.members).map(|it| it.entry.to.read());
        all.filter(is_new).inspect(|&id| members.insert(id)).count() as u64
    }
}

/// Sends what the markers of one bucket say to the owners of their sections. Only a few places of each are held.
/// The longest draft that has each is `novel`.
fn tell_sections(markers: &Inbox, bucket: usize, novel: &ReadSet, outbox: &mut Outbox) -> Result<()> {
    let (mut counts, mut places) = (HashMap::<u64, (usize, u32)>::default(), Vec::new());
    markers.buckets().drain(bucket, |records| {
        for (key, Of(marker)) in <(u64, Of<Marker>)>::read_all(records) {
            let (count, longest) = counts.entry(key).or_insert((0, u32::MAX));
            *longest = marker.site.draft.min(*longest);
            places.extend((*count <= MOST_COPIES).then_some((key, marker)));
            *count += 1;
        }
        Ok(())
    })?;
    counts.into_values().for_each(|(_, longest)| novel.insert(longest));
    places.sort_unstable_by_key(|it| it.0);
    let (keys, places): (Vec<u64>, Vec<Marker>) = places.into_iter().unzip();
    let mut rest = &places[..];
    let of_keys = keys.chunk_by(|a, b| a == b).filter_map(|same| rest.split_off(..same.len()));
    of_keys.flat_map(sightings).try_for_each(|sighting| {
        let (draft, section) = Site::section(sighting.0);
        outbox.send_by_hash(mix(join(draft + 1, section as u32)), &Seen(sighting))
    })
}
