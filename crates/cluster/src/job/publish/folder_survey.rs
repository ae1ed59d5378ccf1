//! Finds out which members share an output folder, so that each folder has one publisher.
//!
//! Neither the names of hosts nor paths say that: hosts may share a file server, and one path may lead to many disks. So
//! each member makes its private folder, and looks for those of the ranks before it.

use thresh_exchange::Result;
use thresh_files::Drafts;
use thresh_graph::Text;

use super::folder::OutFolder;
use super::folders::{Folders, further_of};
use super::routes::holders_of_part;
use crate::source::Source;
use crate::spec::Location;

impl Folders {
    /// The whole team must call this. Afterwards only the publishers have a private folder. Those are made before any
    /// member goes on, so a later epoch is sure to find them and fence their writers off.
    ///
    /// Meanwhile it makes the `texts` of the large results, on whose reductions its first step can ride.
    pub fn survey<'a, T: AsRef<[(&'static str, Text<'a>)]>>(
        out: &OutFolder,
        drafts: &Drafts,
        texts: impl FnOnce() -> Result<T>,
    ) -> Result<(Self, T)> {
        let (team, spec) = (&*out.member.team, &out.config.spec);
        let is_needed = team.rank() == 0 || spec.parts;
        if !spec.parts && !spec.own_inputs {
            let texts = texts()?;
            if is_needed {
                drafts.make_private_folder().map_err(|error| out.cannot_write(error))?;
            }
            let (publishers, further, part_holders) = (vec![Some(0); team.size()], Vec::new(), Vec::new());
            return Ok((Self { publishers, further, has_stand_ins: false, part_holders }, texts));
        }
        let made = drafts.make_private_folder();
        let writers = team.gather_later(made.is_ok().then_some(out.config.incarnation));
        let (texts, writers) = (texts()?, writers.get(team)?);
        // A member that cannot use its folder need not have one, and leaves everything to rank 0.
        let unless_spared = |out: &OutFolder, error| if is_needed { Err(out.cannot_write(error)) } else { Ok(None) };
        let find_publisher = || {
            for (rank, writer) in writers[..team.rank()].iter().enumerate() {
                if writer.map_or(Ok(false), |writer| drafts.shares_folder_with(writer))? {
                    return Ok(Some(rank));
                }
            }
            Ok(Some(team.rank()))
        };
        let publisher = match made {
            Ok(()) => find_publisher().or_else(|error| unless_spared(out, error))?,
            // Whoever has found room has another folder.
            Err(error) => {
                let has_stand_ins = are_enough(out, |rank| writers[rank].is_some());
                unless_spared(&OutFolder { has_stand_ins, ..*out }, error)?
            }
        };
        let has_streams = out.updates.sources().iter().any(Source::is_stream);
        let own_holders =
            Vec::from_iter((0..texts.as_ref().len()).filter(|_| spec.parts).map(|it| holders_of_part(out, it)));
        let (publishers, have_streams, part_holders): (Vec<_>, Vec<_>, Vec<_>) =
            team.all_gather((publisher, has_streams, own_holders))?.into_iter().collect();
        let copies = if have_streams[0] && !spec.parts { out.member.copies } else { 1 };
        let further = further_of(&publishers, &out.member.locations, copies);
        let has_stand_ins = are_enough(out, |rank| publishers[rank].is_some() && publishers[rank] != publisher);
        let folders = Self { publishers, further, has_stand_ins, part_holders };
        if folders.further.contains(&team.rank()) {
            out.reporter.become_publisher();
        }
        if !folders.is_publisher(team.rank()) {
            // An empty folder that stays is in nobody's way.
            let _ = drafts.withdraw();
        }
        Ok((folders, texts))
    }

    /// Adds what the survey has shown of this member's folder.
    pub fn describe<'a>(&self, out: OutFolder<'a>) -> OutFolder<'a> {
        OutFolder { has_stand_ins: self.has_stand_ins, ..out }
    }
}

/// Whether the members on other hosts that have another folder could keep the results. Parts, and the results of a
/// stream, need two hosts.
fn are_enough(out: &OutFolder, has_other_folder: impl Fn(usize) -> bool) -> bool {
    let (member, has_streams) = (out.member, out.updates.sources().iter().any(Source::is_stream));
    let others = (0..member.team.size()).filter(|&rank| !member.shares_host_with(rank) && has_other_folder(rank));
    let others = Vec::from_iter(others.map(|rank| member.locations[rank].clone()));
    if out.config.spec.parts || has_streams { Location::span_hosts(&others) } else { !others.is_empty() }
}
