//! Reads the synced drafts back and compares them with their checksums, since only that shows what they have received. Those
//! reads may come from the page cache, and then do not test the disk.
//!
//! The member that has made a draft answers for it. But if many hosts have written into one draft on a file server, that member
//! would take longer to fetch it than all of them have taken to write it. So each of those hosts opens it anew and reads what the
//! next has written. If any two saw different files, some host on that round would notice. The maker reads only what no other
//! has confirmed, and has the last word on that.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::ops::Range;

use rustix::fs::{SeekFrom, seek};
use serde::{Deserialize, Serialize};
use thresh_exchange::Result;
use thresh_files::Drafts;
use thresh_graph::Text;

use super::checksum::{self, combined};
use super::folder::OutFolder;
use super::routes::Route;
use crate::spec::Location;

/// What a member tells the others of its range of one result, once all that it has written is synced.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Written {
    pub bytes: u64,
    pub crc32: u32,
    /// Whether it has written into the draft of rank 0 by itself.
    pub is_direct: bool,
}

/// Checks the drafts of all results. `written` is by rank, and then by result. The whole team must call this.
pub(super) fn read_back(
    out: &OutFolder,
    drafts: &Drafts,
    texts: &[(&'static str, Text)],
    routes: &[Route],
    written: &[Vec<Written>],
) -> Result<()> {
    let team = &*out.member.team;
    let of_result = |number: usize| Vec::from_iter(written.iter().map(|of_rank| &of_rank[number]));
    let (mut confirmed, mut is_shared) = (BTreeSet::new(), false);
    for (number, (route, (name, _))) in routes.iter().zip(texts).enumerate() {
        let ranges = of_result(number);
        let checkers = checkers(&out.member.locations, |rank| ranges[rank].is_direct);
        is_shared |= !checkers.is_empty();
        for (writer, _) in checkers.into_iter().filter(|&(_, checker)| checker == team.rank()) {
            let draft = route.first_draft.and_then(|(maker, inode)| drafts.open_by(maker, name, inode).ok());
            let Some(draft) = draft else { continue };
            let sum = checksum::of_range(team, &draft, offsets(&ranges, writer..writer + 1))?;
            confirmed.extend(sum.is_ok_and(|sum| sum == ranges[writer].crc32).then_some((number, writer)));
        }
    }
    if is_shared {
        confirmed = team.all_reduce(confirmed, |a, b| &a | &b)?;
    }

    for (number, (route, (name, _))) in routes.iter().zip(texts).enumerate() {
        let ranges = of_result(number);
        if out.config.spec.parts {
            route.made.iter().try_for_each(|(&rank, part)| verify(out, name, part, &ranges[rank..=rank], |_| false))?;
        } else if let Some(draft) = route.made.get(&0) {
            verify(out, name, draft, &ranges, |rank| confirmed.contains(&(number, rank)))?;
        }
    }
    Ok(())
}

/// Rank 0 and each rank that `is_direct`, with one on the next host that checks it. There are none if all are on one host.
fn checkers(locations: &[Location], is_direct: impl Fn(usize) -> bool) -> Vec<(usize, usize)> {
    let mut by_host = BTreeMap::<_, Vec<usize>>::new();
    for (rank, location) in locations.iter().enumerate().filter(|&(rank, _)| rank == 0 || is_direct(rank)) {
        by_host.entry(&location.host).or_default().push(rank);
    }
    let next_hosts = by_host.values().cycle().skip(1).take(if by_host.len() > 1 { by_host.len() } else { 0 });
    let pairs = by_host.values().zip(next_hosts).flat_map(|(own, next)| own.iter().zip(next.iter().cycle()));
    pairs.map(|(&writer, &checker)| (writer, checker)).collect()
}

/// Where the ranges of some consecutive ranks lie in a draft.
fn offsets(ranges: &[&Written], ranks: Range<usize>) -> Range<u64> {
    let [start, end] = [ranks.start, ranks.end].map(|rank| ranges[..rank].iter().map(|it| it.bytes).sum());
    start..end
}

/// Fails unless a draft consists of these ranges. Those that are confirmed, by their index, are not read.
fn verify(
    out: &OutFolder,
    name: &str,
    draft: &File,
    ranges: &[&Written],
    is_confirmed: impl Fn(usize) -> bool,
) -> Result<()> {
    ensure_filled(draft, offsets(ranges, 0..ranges.len()).end).map_err(|error| out.cannot_write(error))?;
    let unconfirmed = Vec::from_iter((0..ranges.len()).filter(|&it| !is_confirmed(it)));
    for run in unconfirmed.chunk_by(|a, b| a + 1 == *b).map(|run| run[0]..run[0] + run.len()) {
        let sum = checksum::of_range(&out.member.team, draft, offsets(ranges, run.clone()))?;
        if sum.map_err(|error| out.cannot_write(error))? != combined(ranges[run].iter().map(|it| (it.crc32, it.bytes)))
        {
            let advice = match out.config.spec.parts {
                true => "",
                false => " (if its filesystem lets only one host write a file, use --parts)",
            };
            return Err(
                out.cannot_write(io::Error::other(format!("a draft of {name} does not hold what was written{advice}")))
            );
        }
    }
    Ok(())
}

/// Fails if a draft has another length than its text, or has a hole where a range is missing.
fn ensure_filled(draft: &File, expected: u64) -> io::Result<()> {
    // An empty file has no hole to seek, and some filesystems cannot seek one.
    let filled = seek(draft, SeekFrom::Hole(0)).or_else(|_| draft.metadata().map(|it| it.len()))?;
    let damage = || io::Error::other(format!("a draft breaks off after {filled} of {expected} bytes"));
    (filled == expected).then_some(()).ok_or_else(damage)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_host_that_has_written_is_checked_by_the_next_and_the_publisher_is_among_them() {
        let on = |hosts: &str| Vec::from_iter(hosts.chars().map(|host| Location { host: host.into(), rack: None }));
        assert_eq!(checkers(&on("aabcd"), |rank| rank != 3), [(0, 2), (1, 2), (2, 4), (4, 0)]);
        assert_eq!(checkers(&on("abc"), |rank| rank == 2), [(0, 2), (2, 0)]);
        assert_eq!(checkers(&on("aab"), |rank| rank < 2), []);
    }
}
