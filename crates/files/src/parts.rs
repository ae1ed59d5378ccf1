//! Finds and checks the parts that a manifest lists, as far as they belong in one folder.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::process::geteuid;
use serde::Deserialize;

use crate::drafts::Drafts;
use crate::folder::Folder;
use crate::links::open_to_read;
use crate::receipt::{REMEDY, crc32_of, holds};
use crate::results::MANIFEST;

#[derive(Deserialize)]
struct Document {
    crc32: u32,
    parts: Vec<Part>,
}

#[derive(Deserialize)]
struct Part {
    bytes: u64,
    crc32: u32,
    copies: Vec<Replica>,
}

#[derive(Deserialize)]
struct Replica {
    #[serde(default)]
    host: String,
    file: String,
}

/// A manifest describes each result by its name.
type Manifest = BTreeMap<String, Document>;

fn manifest_beside(path: &Path) -> io::Result<Manifest> {
    parse(io::read_to_string(open_to_read(&path.with_file_name(MANIFEST))?)?.as_bytes())
}

/// Whoever wrote a manifest could otherwise name any file of this user's as a part.
fn parse(text: &[u8]) -> io::Result<Manifest> {
    let manifest: Manifest = serde_json::from_slice(text)?;
    if copies(&manifest).any(|(name, _)| name.contains('/')) {
        return Err(io::Error::new(io::ErrorKind::InvalidData, format!("{MANIFEST} lists a file in another folder")));
    }
    Ok(manifest)
}

/// Whether neither this user nor the owner of the manifest beside it has put this file there.
fn is_planted(path: &Path) -> bool {
    let owner = |path: &Path| path.symlink_metadata().ok().map(|it| it.uid());
    ![None, Some(geteuid().as_raw()), owner(&path.with_file_name(MANIFEST))].contains(&owner(path))
}

/// Fails if a result is in parts, and another user has put a file of their own at the path by which those are named.
pub fn ensure_not_displaced(whole: &Path) -> io::Result<()> {
    if !is_planted(whole) || !matches!(document_of(whole), Ok(Some(_))) {
        return Ok(());
    }
    let complaint = "it belongs to another user than the parts of that name beside it; have it moved away";
    Err(io::Error::new(io::ErrorKind::PermissionDenied, complaint))
}

fn document_of(whole: &Path) -> io::Result<Option<Document>> {
    let mut manifest = manifest_beside(whole)?;
    Ok(whole.file_name().and_then(|name| manifest.remove(name.to_str()?)))
}

/// Each copy's name, with the part that it holds.
fn copies(manifest: &Manifest) -> impl Iterator<Item = (&String, &Part)> {
    let parts = manifest.values().flat_map(|document| &document.parts);
    parts.flat_map(|part| part.copies.iter().map(move |copy| (&copy.file, part)))
}

/// Looks for a result that was left in parts, given the path that it would have as one file. Gives its checksum, and for
/// each part that is not empty, the path of a copy if its folder has one of the right length.
pub fn locate(whole: &Path) -> Option<(u32, Vec<Option<PathBuf>>)> {
    let document = document_of(whole).ok()??;
    let find = |part: &Part| {
        let mut paths = part.copies.iter().map(|copy| whole.with_file_name(&copy.file));
        paths.find(|path| path.metadata().is_ok_and(|it| it.len() == part.bytes) && !is_planted(path))
    };
    Some((document.crc32, document.parts.iter().filter(|part| part.bytes > 0).map(find).collect()))
}

/// The files on this host that a path stands for: itself, and if it names a result in parts, their manifest and every copy.
pub fn files_of(path: &Path) -> Vec<PathBuf> {
    let document = if path.exists() { None } else { document_of(path).ok().flatten() };
    let copies = document.iter().flat_map(|it| &it.parts).flat_map(|it| &it.copies).map(|it| it.file.as_str());
    let beside = copies.chain(document.as_ref().map(|_| MANIFEST)).map(|name| path.with_file_name(name));
    [path.to_owned()].into_iter().chain(beside.filter(|it| it.exists())).collect()
}

/// Says whether this folder has a sound copy of each part of a result, but for those that another host must have supplied when it was `read`.
pub fn are_sound(whole: &Path, read: SystemTime) -> io::Result<bool> {
    for part in document_of(whole)?.iter().flat_map(|it| &it.parts) {
        let (mut checksums, mut passed_over) = (Vec::new(), 0);
        for copy in &part.copies {
            let file = match open_to_read(&whole.with_file_name(&copy.file)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                file => file?,
            };
            let found = file.metadata()?;
            let changed = UNIX_EPOCH + Duration::new(found.ctime() as u64, found.ctime_nsec() as u32);
            passed_over += usize::from(found.len() != part.bytes && changed <= read);
            checksums.push(crc32_of(file, || ())?);
        }
        let is_elsewhere = passed_over == checksums.len() && passed_over < part.copies.len();
        if !is_elsewhere && !checksums.contains(&part.crc32) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Reads a copy of a part through, and says whether it is as the manifest beside it lists it.
pub fn is_sound(path: &Path) -> io::Result<bool> {
    let (manifest, crc32) = (manifest_beside(path)?, crc32_of(open_to_read(path)?, || ())?);
    Ok(copies(&manifest).any(|(name, part)| part.crc32 == crc32 && path.ends_with(name)))
}

impl Drafts {
    /// Numbers the manifest in this folder as 0, and its parts from 1. If `is_listing` accepts its text, this gives its number, and
    /// those of the wanted parts that have a sound copy here which was made for `host`. What cannot be read counts as missing.
    pub fn sound_parts(
        &self,
        is_listing: impl Fn(&[u8]) -> bool,
        host: &str,
        is_wanted: impl Fn(usize) -> bool,
    ) -> Vec<usize> {
        let find = || {
            let folder = self.folder().ok()?;
            let text = folder.read(MANIFEST, REMEDY).ok().filter(|text| is_listing(text))?;
            let manifest = parse(&text).ok()?;
            let has_sound_copy = |part: &Part| {
                let mut copies = part.copies.iter().filter(|copy| copy.host == host);
                copies.any(|copy| holds(folder, &copy.file, part.bytes, part.crc32).unwrap_or(false))
            };
            let parts = (1..).zip(manifest.values().flat_map(|document| &document.parts));
            let sound = parts.filter(|&(number, part)| is_wanted(number) && has_sound_copy(part));
            Some([0].into_iter().chain(sound.map(|(number, _)| number)).collect())
        };
        find().unwrap_or_default()
    }
}

/// Names the parts that are missing or changed, among those that `is_chosen` accepts by their name and their listed length.
pub(crate) fn damaged(
    folder: &Folder,
    manifest: &[u8],
    is_chosen: impl Fn(&str, u64) -> bool,
) -> io::Result<BTreeSet<String>> {
    let mut damaged = BTreeSet::new();
    for (name, part) in copies(&parse(manifest)?) {
        if is_chosen(name, part.bytes) && !holds(folder, name, part.bytes, part.crc32)? {
            damaged.insert(name.clone());
        }
    }
    Ok(damaged)
}

/// The names of the copies that a text lists, if that is a manifest.
pub(crate) fn listed(manifest: &[u8]) -> Option<BTreeSet<String>> {
    Some(copies(&parse(manifest).ok()?).map(|(name, _)| name.clone()).collect())
}
