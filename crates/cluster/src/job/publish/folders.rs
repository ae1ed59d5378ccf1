//! Finds out which members share an output folder, so that each folder has one publisher.
//!
//! Neither the names of hosts nor paths say that: hosts may share a file server, and one path may lead to many disks. So
//! each member makes its private folder, and looks for those of the ranks before it.

use thresh_exchange::Result;
use thresh_files::Drafts;

use super::folder::OutFolder;

/// For each rank, the lowest rank that shares its output folder. That is the folder's publisher.
pub(super) struct Folders(Vec<usize>);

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
            return Ok(Self(vec![0; team.size()]));
        }
        // A member that cannot use its folder need not have one, and leaves everything to rank 0.
        let unless_spared = |error| if is_needed { Err(out.cannot_write(error)) } else { Ok(None) };
        let made = drafts.make_private_folder().map(|()| Some(team.rank())).or_else(unless_spared)?;
        let writers = team.all_gather(made.map(|_| out.config.incarnation))?;
        let find_publisher = || {
            for (rank, writer) in writers[..team.rank()].iter().enumerate() {
                if writer.map_or(Ok(false), |writer| drafts.shares_folder_with(writer))? {
                    return Ok(Some(rank));
                }
            }
            Ok(Some(team.rank()))
        };
        let publisher = if made.is_some() { find_publisher().or_else(unless_spared)? } else { None };
        let folders = Self(team.all_gather(publisher.unwrap_or(0))?);
        if !folders.is_publisher(team.rank()) {
            // An empty folder that stays is in nobody's way.
            let _ = drafts.withdraw();
        }
        Ok(folders)
    }

    pub fn publisher_of(&self, rank: usize) -> usize {
        self.0[rank]
    }

    pub fn is_publisher(&self, rank: usize) -> bool {
        self.0[rank] == rank
    }

    pub fn are_several(&self) -> bool {
        self.0.iter().any(|&publisher| publisher != 0)
    }
}
