//! Moves the team's finished drafts into place, in the order that [`thresh_files::out`] requires.

use std::io;

use thresh_exchange::{Interrupted, Result};
use thresh_files::out::MANIFEST;
use thresh_files::{Drafts, Entry};

use super::manifest::Manifest;
use crate::config::Config;
use crate::control::progress::Reporter;
use crate::job::context::{JobUpdates, Member};
use crate::out;
use crate::protocol::job_state::Outcome;

/// What is published beside the large results, and what the log says then.
pub(super) struct SmallFiles {
    /// The names and texts of the files that every publishing host writes.
    pub tables: Vec<(&'static str, String)>,
    /// Those of the reports, which only rank 0 has.
    pub reports: Vec<(&'static str, String)>,
    pub summary: Vec<String>,
    pub warnings: Vec<String>,
}

/// The output folder, as one member of the team writes in it.
#[derive(Clone, Copy)]
pub(in crate::job) struct OutFolder<'a> {
    pub member: &'a Member,
    pub config: &'a Config,
    pub updates: &'a JobUpdates,
    pub reporter: &'a Reporter,
}

impl OutFolder<'_> {
    /// This member's drafts. They are named for its process, because nodes of one host may or may not share a folder.
    pub(super) fn drafts(&self) -> Drafts {
        let (config, job) = (self.config, self.updates.job());
        Drafts::new(&config.out, out::assembly_id(config, job), self.member.view.epoch, config.incarnation)
    }

    /// Replaces whatever assembly OUT holds. The whole team must call this, once the contigs and the graph are synced.
    pub(super) fn put_in_place(&self, drafts: &Drafts, manifest: &Manifest, small: &SmallFiles) -> Result<()> {
        let (team, config) = (&*self.member.team, self.config);
        let (out, host, is_first) = (&config.out, &config.location.host, team.rank() == 0);
        let is_first_on_host = self.member.locations.iter().position(|other| other.host == *host) == Some(team.rank());
        // Under --parts every host gets a manifest. Under --peers every node may have an OUT of its own, where an older
        // assembly must not stay to be taken for this one.
        let publishes = is_first || config.spec.parts && is_first_on_host;
        let swaps = publishes || config.spec.own_inputs && config.force;
        let fail = |error: io::Error| self.cannot_write(error);
        let step = |takes_part: bool, action: &dyn Fn() -> io::Result<()>| {
            if takes_part {
                action().map_err(fail)?;
            }
            self.member.barrier()
        };
        let files = if publishes { draft_small_files(config, drafts, manifest, small) } else { Ok(Vec::new()) };
        let files = files.map_err(fail)?;
        let publish = || {
            if config.spec.serve {
                drafts.begin_serving()?;
            }
            drafts.publish(&files, config.request.clone(), config.force)
        };

        // After this barrier all that the members need exists, so a later epoch is sure to find it and fence them off.
        step(swaps, &|| drafts.prepare_swap(&files))?;
        if config.spec.own_inputs || config.spec.parts {
            step(swaps, &|| drafts.remove_old_assembly(config.force))?;
        }
        if config.spec.parts {
            let copies = manifest.values().flat_map(|document| &document.parts).flat_map(|part| &part.copies);
            let own: Vec<_> = copies.filter(|copy| copy.holder == team.rank()).map(|copy| copy.file.as_str()).collect();
            step(true, &|| drafts.install_parts(&own))?;
        }
        step(is_first, &|| {
            publish()?;
            small.summary.iter().for_each(|line| tracing::info!("{line}"));
            small.warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
            let names: Vec<_> = files.iter().rev().map(Entry::name).collect();
            tracing::info!("wrote {} in {} on {host}", names.join(", "), out.display());
            Ok(())
        })?;
        if config.spec.parts {
            // Other hosts go second. If they share the folder, they then add to the receipt that lists the reports.
            step(publishes && !is_first, &publish)?;
            // A host that is not in the team may hold an earlier manifest, whose parts must then stay.
            if publishes && self.member.view.absent.is_empty() {
                drafts.remove_earlier_parts().map_err(fail)?;
            }
        }
        Ok(())
    }

    /// Reports a local I/O error as a problem with OUT. It would otherwise be blamed on the state folder.
    pub(super) fn blame(&self, cause: Interrupted) -> Interrupted {
        if let Interrupted::Local(error) = cause { self.cannot_write(error) } else { cause }
    }

    /// Ends the job, which can then be resumed. Leaving this node out would not help, since every member would meet the
    /// same trouble with a shared folder. The leader ignores the complaint of a member that a later epoch has fenced off.
    pub(super) fn cannot_write(&self, error: impl std::fmt::Display) -> Interrupted {
        let (out, host) = (self.config.out.display(), &self.config.location.host);
        self.reporter.fail(Outcome::Failed(format!(
            "cannot write in {out} on {host}: {error}; once that is put right, run the same command again"
        )))
    }
}

/// Drafts the spectrum, the reports and the manifest. Gives all files that this member publishes, in their order.
fn draft_small_files(
    config: &Config,
    drafts: &Drafts,
    manifest: &Manifest,
    small: &SmallFiles,
) -> io::Result<Vec<Entry>> {
    let written = small.tables.iter().chain(&small.reports).map(|(name, text)| drafts.write(name, text.as_bytes()));
    let (mut files, last) = (written.collect::<io::Result<Vec<_>>>()?, config.spec.last_file());
    if config.spec.parts {
        files.push(drafts.write(MANIFEST, &serde_json::to_vec_pretty(manifest)?)?);
    } else {
        for (name, document) in manifest.iter().filter(|(name, _)| **name != last).chain(manifest.get_key_value(last)) {
            files.push(drafts.entry(name, document.crc32)?);
        }
    }
    Ok(files)
}
