//! Confirms that published contigs still exist.
//!
//! When a job succeeds, its nodes delete their saved reads. Having published once is not enough for that: the host
//! that holds the contigs may have been lost since, or somebody may have removed them while the job served lookups.
//! So each member remembers the files that were published, and the team looks at them again before it reports success.
//! If any is missing, the team publishes again.

use fixedbitset::FixedBitSet;
use thresh_exchange::{Result, Team};
use thresh_files::out::MANIFEST;

use super::folder::OutFolder;
use super::folders::Folders;
use super::manifest::Manifest;
use crate::config::Config;
use crate::job::context::{FileVersion, Publication, PublishedFile};
use crate::out;
use crate::protocol::job_state::Success;

/// The team has just found the whole result.
pub(in crate::job) struct Confirmed {
    pub success: Success,
    /// Whether this member sees the contigs, or their manifest, in its own output folder.
    pub is_here: bool,
}

/// Looks at the files that have just been given their final names.
pub(super) fn list_published(out: &OutFolder, folders: &Folders, manifest: &Manifest, reads: u64) -> Publication {
    let (member, config, job) = (out.member, out.config, out.updates.key());
    let look_at = |number: usize, name: &str| {
        let path = config.out.join(name);
        FileVersion::of(&path).map(|version| PublishedFile { number, path, version })
    };
    let (file_count, files) = if config.spec.parts {
        // Every folder of the team has just got the manifest, and each part counts for the members that hold it.
        let parts: Vec<_> = manifest.values().flat_map(|document| &document.parts).collect();
        let own_parts = parts.iter().zip(1..).filter_map(|(part, number)| {
            look_at(number, &part.copies.iter().find(|copy| copy.holder == member.rank())?.file)
        });
        (1 + parts.len(), look_at(0, MANIFEST).into_iter().chain(own_parts).collect())
    } else {
        // Rank 0 has written the files. Those of a second copy are numbered after them.
        let publishers = Vec::from_iter([0].into_iter().chain(folders.second));
        let copy = publishers.iter().position(|&rank| folders.publisher_of(member.rank()) == Some(rank));
        let numbers =
            copy.filter(|_| out::is_published_here(config, job)).into_iter().flat_map(|it| it * manifest.len()..);
        let last = config.spec.last_file();
        let names = [last].into_iter().chain(manifest.keys().copied().filter(|&name| name != last));
        let files = names.zip(numbers).filter_map(|(name, number)| look_at(number, name));
        (publishers.len() * manifest.len(), files.collect())
    };
    Publication { epoch: member.view.epoch, reads, file_count, files }
}

/// Looks whether every file of the latest publication can be seen by some member now. The whole team must call this,
/// each member with the publication that it remembers.
pub(super) fn confirm(team: &Team, config: &Config, own: Option<Publication>) -> Result<Option<Confirmed>> {
    let latest = team.all_reduce(own.as_ref().map(|own| (own.epoch, own.reads, own.file_count)), Ord::max)?;
    let Some((epoch, reads, file_count)) = latest else { return Ok(None) };

    let mut seen = own.filter(|own| own.epoch == epoch).map_or_else(Vec::new, |own| own.files);
    seen.retain(|file| FileVersion::of(&file.path) == Some(file.version));
    let own_place = seen.iter().find(|file| file.number == 0).map(|file| out::describe_place(config, &file.path));
    let is_here = own_place.is_some();

    let own_sightings = (FixedBitSet::from_iter(seen.iter().map(|file| file.number)), own_place);
    let (seen, place) = team.all_reduce(own_sightings, |a, b| (&a.0 | &b.0, a.1.or(b.1)))?;
    let place = place.filter(|_| seen.count_ones(..) == file_count);
    let confirmed = place.map(|place| Confirmed { success: Success { place, reads: Some(reads) }, is_here });
    if confirmed.is_none() && team.rank() == 0 {
        tracing::warn!("no live node sees the contigs that were published, so they are made and published again");
    }
    Ok(confirmed)
}
