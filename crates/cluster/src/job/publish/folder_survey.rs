//! Finds out which members share an output folder, so that each folder has one publisher.
//!
//! Neither the names of hosts nor paths say that: hosts may share a file server, and one path may lead to many disks. So
//! each member makes its private folder, and looks for those of the ranks before it.

use thresh_exchange::Result;
use thresh_files::Drafts;

use super::folder::OutFolder;
use super::folders::{Folders, further_of};
use crate::config::Location;
use crate::source::Source;

impl Folders {
    /// The whole team must call this. Afterwards only the publishers have a private folder. Those are made before any
    /// member goes on, so a later epoch is sure to find them and fence their writers off.
    pub fn survey(out: &OutFolder, drafts: &Drafts) -> Result<Self> {
        let (team, spec) = (&*out.member.team, &out.config.spec);
        let is_needed = team.rank() == 0 || spec.parts;
        if !spec.parts && !spec.own_inputs {
            if is_needed {
                drafts.make_private_folder().map_err(|error| out.cannot_write(error))?;
            }
            return Ok(Self { publishers: vec![Some(0); team.size()], further: Vec::new(), has_stand_ins: false });
        }
        let made = drafts.make_private_folder();
        let writers = team.all_gather(made.is_ok().then_some(out.config.incarnation))?;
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
        let (publishers, have_streams): (Vec<_>, Vec<_>) =
            team.all_gather((publisher, has_streams))?.into_iter().unzip();
        let copies = if have_streams[0] && !spec.parts { out.member.copies } else { 1 };
        let further = further_of(&publishers, &out.member.locations, copies);
        let has_stand_ins = are_enough(out, |rank| publishers[rank].is_some() && publishers[rank] != publisher);
        let folders = Self { publishers, further, has_stand_ins };
        if folders.further.contains(&team.rank()) {
            out.reporter.become_publisher();
        }
        if !folders.is_publisher(team.rank()) {
            // An empty folder that stays is in nobody's way.
            let _ = drafts.withdraw();
        }
        Ok(folders)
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
