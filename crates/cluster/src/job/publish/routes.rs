//! Makes the drafts of the large results, and says who writes which bytes of them.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use thresh_exchange::Result;
use thresh_files::Drafts;
use thresh_graph::Text;

use super::folder::OutFolder;
use super::manifest::Copy;
use crate::source::Source;

/// A client of a network filesystem may write back whole pages of its cache, and so undo what another host has written
/// beside its own bytes. So each aligned block of this size, which is that of the largest pages, is written by one host.
pub(super) const BLOCK_BYTES: u64 = 64 << 10;

/// How one member's range of one result gets into its drafts.
pub(super) struct Route {
    /// The offsets that the range has there.
    pub range: Range<u64>,
    /// The draft, if this member writes into it by itself, and the offsets at which it does.
    pub direct: Option<(Arc<File>, Range<u64>)>,
    /// The writer and the inode of the draft that rank 0 has made, unless the results are left in parts.
    pub first_draft: Option<(u64, u64)>,
    /// The ranks that are sent all the rest.
    pub holders: Vec<usize>,
    /// The drafts that this member has made, by the rank whose text they take.
    pub made: BTreeMap<usize, Arc<File>>,
    /// For each rank, where the copies of its part are. These lists are empty without `--parts`.
    pub copies: Vec<Vec<Copy>>,
}

/// Sends all ranges of each result into one draft, which rank 0 makes. Its name is that of no other file, so a member
/// that can open it shares a filesystem with rank 0. If `further` ranks make drafts too, all text is sent to each.
pub(super) fn to_whole(
    out: &OutFolder,
    drafts: &Drafts,
    further: &[usize],
    texts: &[(&'static str, Text)],
) -> Result<Vec<Route>> {
    let (team, config) = (&*out.member.team, out.config);
    let holders = Vec::from_iter([0].iter().chain(further).copied());
    let make = |(name, _): &(&str, _)| holders.contains(&team.rank()).then(|| create(out, drafts, name)).transpose();
    let made = texts.iter().map(make).collect::<Result<Vec<_>>>()?;
    let own: Vec<u64> = texts.iter().map(|(_, text)| text.sizes.iter().sum()).collect();
    let inodes: Vec<u64> = texts.iter().filter_map(|(name, _)| drafts.inode_of(name)).collect();
    let (sizes, writers): (Vec<_>, Vec<_>) = team.all_gather((own, (config.incarnation, inodes)))?.into_iter().unzip();
    let (first_writer, inodes) = &writers[0];

    let route = |(number, made): (usize, Option<Arc<File>>)| {
        let start: u64 = sizes[..team.rank()].iter().map(|of_rank| of_rank[number]).sum();
        let (name, end) = (texts[number].0, start + sizes[team.rank()][number]);
        let alignment = if out.member.shares_host_with(0) { 1 } else { BLOCK_BYTES };
        let direct = start.next_multiple_of(alignment)..end / alignment * alignment;
        let is_direct = further.is_empty() && !direct.is_empty();
        let draft = is_direct.then(|| drafts.open_by(*first_writer, name, inodes[number]).ok()).flatten();
        Route {
            range: start..end,
            direct: draft.map(|draft| (Arc::new(draft), direct)),
            first_draft: Some((*first_writer, inodes[number])),
            holders: holders.clone(),
            made: (0..team.size()).filter_map(|rank| Some((rank, made.clone()?))).collect(),
            copies: vec![Vec::new(); team.size()],
        }
    };
    Ok(made.into_iter().enumerate().map(route).collect())
}

/// The ranks that hold this member's part of the result with some number: itself, and its partners. The results go to different
/// partners, since each link's text is written by one thread.
pub(super) fn holders_of_part(OutFolder { member, updates, .. }: &OutFolder, number: usize) -> Vec<usize> {
    let placement = member.placement_for_parts(updates.sources().iter().any(Source::is_stream));
    let mut holders =
        Vec::from_iter([member.rank()].into_iter().chain(placement.partners().iter().copied().cycle().nth(number)));
    if member.copies > 2 {
        holders.extend(placement.targets(&holders, member.copies, number));
    }
    holders
}

/// Sends each member's range into a part on its own host, and into copies on its other `holders`, which are by rank and then by result.
pub(super) fn to_parts(
    out: &OutFolder,
    drafts: &Drafts,
    holders: &[Vec<Vec<usize>>],
    texts: &[(&'static str, Text)],
) -> Result<Vec<Route>> {
    let team = &*out.member.team;
    let route = |(number, (name, text)): (usize, &(&str, Text))| {
        let holders_of = |rank: usize| holders[rank][number].clone();
        let (mut made, mut copies) = (BTreeMap::new(), vec![Vec::new(); team.size()]);
        for (rank, copies) in copies.iter_mut().enumerate() {
            for (copy, holder) in holders_of(rank).into_iter().enumerate() {
                let file = drafts.part_name(rank, &[["", "copy-", "copy2-"][copy], name].concat());
                if holder == team.rank() {
                    made.insert(rank, create(out, drafts, &file)?);
                }
                copies.push(Copy { holder, host: out.member.locations[holder].host.clone(), file });
            }
        }
        Ok(Route {
            range: 0..text.sizes.iter().sum(),
            direct: None,
            first_draft: None,
            holders: holders_of(team.rank()),
            made,
            copies,
        })
    };
    texts.iter().enumerate().map(route).collect()
}

fn create(out: &OutFolder, drafts: &Drafts, name: &str) -> Result<Arc<File>> {
    drafts.create(name).map(Arc::new).map_err(|error| out.cannot_write(error))
}
