//! Confirms that published contigs still exist.
//!
//! When a job succeeds, its nodes delete their saved reads. Having published once is not enough for that: the host
//! that holds the contigs may have been lost since, or somebody may have removed them while the job served lookups.
//! So each member remembers the files that were published, and the team looks at them again before it reports success.
//! If any is missing, the team publishes again. But a part whose holders have been restarted is first looked for by its checksum.
//!
//! Parts, and the results of a stream, must also be on as many hosts as the reads, and the latter in as many racks. If they would not, and the team that is about to end
//! the job is a later one with more of those, it tries to publish again too. If it has no more, or that fails, the job succeeds all the
//! same, and each host that lacks the whole results keeps its batches of the streams.

use std::cmp::Ordering;

use fixedbitset::FixedBitSet;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_exchange::Result;
use thresh_files::out::MANIFEST;

use super::folder::OutFolder;
use super::folders::Folders;
use super::manifest::{Copy, Manifest, text_of};
use crate::job::context::{FileVersion, Outline, Publication, PublishedFile};
use crate::out;
use crate::protocol::copies::Redundancy;
use crate::protocol::job_state::Success;
use crate::provenance::Provenance;
use crate::source::{Source, hash_of};

/// The team has just found the whole result.
pub(in crate::job) struct Confirmed {
    pub success: Success,
    /// Whether this member sees the contigs, or their manifest, in its own output folder.
    pub is_here: bool,
    /// Whether the result is not known to outlast any one host, as it should.
    pub is_at_risk: bool,
    /// Whether this team should try to make the copies that it lacks.
    pub may_get_copies: bool,
}

/// What some members see of a publication.
#[derive(Serialize, Deserialize)]
struct Sightings {
    /// The numbers of the files.
    seen: FixedBitSet,
    /// Where the first of them sees the contigs or their manifest, and its host.
    place: Option<(String, String)>,
    /// The copies of parts that are as they were published.
    parts: usize,
}

impl Sightings {
    fn merge(self, other: Self) -> Self {
        Self { seen: &self.seen | &other.seen, place: self.place.or(other.place), parts: self.parts + other.parts }
    }
}

/// Looks at the files that have just been given their final names.
pub(super) fn list_published(
    out: &OutFolder,
    folders: &Folders,
    manifest: &Manifest,
    (reads, provenance): (u64, &Provenance),
) -> Publication {
    let (member, config, job) = (out.member, out.config, out.updates.key());
    let look_at = |number: usize, name: &str| {
        let path = config.out.join(name);
        FileVersion::of(&path).map(|version| PublishedFile { number, path, version })
    };
    let parts: Vec<_> = manifest.values().flat_map(|document| &document.parts).collect();
    let (file_count, files) = if config.spec.parts {
        // Every folder of the team has just got the manifest, and each part counts for the members that hold it.
        let own_parts = parts.iter().zip(1..).filter_map(|(part, number)| {
            look_at(number, &part.copies.iter().find(|copy| copy.holder == member.rank())?.file)
        });
        (1 + parts.len(), look_at(0, MANIFEST).into_iter().chain(own_parts).collect())
    } else {
        // Rank 0 has written the files. Those of a second copy are numbered after them.
        let publishers = Vec::from_iter([0].iter().chain(&folders.further).copied());
        let copy = publishers.iter().position(|&rank| folders.publisher_of(member.rank()) == Some(rank));
        let numbers =
            copy.filter(|_| out::is_published_here(config, job)).into_iter().flat_map(|it| it * manifest.len()..);
        let last = config.spec.last_file();
        let names = [last].into_iter().chain(manifest.keys().copied().filter(|&name| name != last));
        let files = names.zip(numbers).filter_map(|(name, number)| look_at(number, name));
        (publishers.len() * manifest.len(), files.collect())
    };
    let part_copies = parts.iter().map(|part| part.copies.len()).sum();
    let spread_of =
        |copies: &[Copy]| Redundancy::of(copies.iter().map(|it| &member.locations[it.holder]), member.copies);
    let spread = match config.spec.parts {
        true => {
            let of_parts = parts.iter().map(|it| spread_of(&it.copies));
            of_parts.fold(Redundancy::of(&member.locations, member.copies), Redundancy::least)
        }
        false => folders.spread_of_results(&member.locations, member.copies),
    };
    let inputs = (provenance.digests(), provenance.assemblies.clone());
    let manifest = config.spec.parts.then(|| hash_of(&text_of(manifest).as_slice()));
    let outline = Outline { epoch: member.view.epoch, reads, inputs, file_count, part_copies, spread, manifest };
    Publication { outline, files }
}

/// Looks whether every file of the latest publication can be seen by some member now. The whole team must call this,
/// each member with the publication that it remembers.
pub(super) fn confirm(out: &OutFolder, own: &Mutex<Option<Publication>>) -> Result<Option<Confirmed>> {
    let (member, team, config) = (out.member, &out.member.team, out.config);
    let remembered = own.lock().clone();
    // In the first team, either all members have published or none has.
    if remembered.is_none() && !member.follows_another_team {
        return Ok(None);
    }
    let describe = || {
        let name = if config.spec.parts { MANIFEST } else { config.spec.last_file() };
        (out::describe_place(config, &config.out.join(name)), config.location.host.clone())
    };
    let (own_outline, mut files) = remembered.map_or((None, Vec::new()), |it| (Some(it.outline), it.files));
    files.retain(|file| FileVersion::of(&file.path) == Some(file.version));
    let own_parts = files.iter().filter(|file| config.spec.parts && file.number > 0).count();
    let mut own_seen = FixedBitSet::from_iter(files.iter().map(|file| file.number));
    let sightings_of =
        |seen: &FixedBitSet| Sightings { seen: seen.clone(), place: seen.contains(0).then(describe), parts: own_parts };

    // What a member sees of an earlier publication than the latest does not count.
    let of_latest = |a: (Option<Outline>, Sightings), b: (Option<Outline>, Sightings)| match a.0.cmp(&b.0) {
        Ordering::Equal => (a.0, a.1.merge(b.1)),
        Ordering::Greater => a,
        Ordering::Less => b,
    };
    let known = (config.keeping_of(out.updates.job()).unwrap_or_default(), out.reporter.has_failed_to_copy());
    let known = team.reduce_later(known, |a, b| (a.0.max(b.0), a.1 || b.1));
    let (latest, sightings) = team.all_reduce((own_outline.clone(), sightings_of(&own_seen)), of_latest)?;
    let (Some(outline), (keeping, has_failed_to_copy)) = (latest, known.get(team)?) else { return Ok(None) };
    if own_outline.as_ref() != Some(&outline) {
        own_seen.clear();
    }
    // The outline thus outlasts the restart of all nodes in turn.
    own.lock().get_or_insert_with(|| Publication { outline: outline.clone(), files: Vec::new() });
    let Outline { epoch, reads, inputs: (files, assemblies), file_count, part_copies, spread, manifest } = outline;

    // A team that has published has made what copies it could. If any is amiss since, that is the user's doing.
    let has_tried = epoch == member.view.epoch || has_failed_to_copy;
    let Sightings { mut seen, mut place, parts: copies_seen } = sightings;
    if let Some(manifest) = manifest.filter(|_| seen.count_ones(..) < file_count) {
        let is_listing = |text: &[u8]| hash_of(&text) == manifest;
        own_seen.extend(out.drafts().sound_parts(is_listing, &config.location.host, |number| !seen.contains(number)));
        Sightings { seen, place, .. } = team.all_reduce(sightings_of(&own_seen), Sightings::merge)?;
    }
    let is_here = own_seen.contains(0);
    let Some((place, host)) = place.filter(|_| seen.count_ones(..) == file_count) else {
        if team.rank() == 0 {
            tracing::warn!("no live node sees the contigs that were published, so they are made and published again");
        }
        return Ok(None);
    };

    let has_streams = out.updates.sources().iter().any(Source::is_stream);
    let (here, lacks_rack) =
        (Redundancy::of(&member.locations, member.copies), has_streams && spread.racks < member.wanted.racks);
    // Only under `--peers` may a whole result be in a folder that not all hosts share.
    let is_at_risk = (config.spec.parts || has_streams && config.spec.own_inputs)
        && member.view.spans_hosts()
        && (spread.hosts < member.wanted.hosts || lacks_rack || copies_seen != part_copies);
    let are_more_here = here.hosts > if copies_seen == part_copies { spread.hosts } else { 1 }
        || lacks_rack && here.racks > spread.racks;
    let may_get_copies = is_at_risk && !has_tried && are_more_here;
    let only_host = (is_at_risk && has_streams && config.spec.own_inputs).then_some(host);
    let success = Success { place, reads: Some(reads), files, assemblies, only_host, is_only_here: false, keeping };
    Ok(Some(Confirmed { success, is_here, is_at_risk, may_get_copies }))
}
