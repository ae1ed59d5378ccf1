//! Moves the team's finished drafts into place, in each output folder by one publisher.

use std::io::{self, ErrorKind};

use thresh_exchange::{Interrupted, Result};
use thresh_files::out::MANIFEST;
use thresh_files::{Drafts, Entry};

use super::folders::Folders;
use super::manifest::{Manifest, text_of};
use crate::config::Config;
use crate::control::progress::Reporter;
use crate::job::context::{JobUpdates, Member, OutState};
use crate::out;
use crate::protocol::job_state::{Outcome, STOPPED};
use crate::provenance::Provenance;
use crate::spec::Location;

/// What is published beside the large results, and what the log says then.
pub(super) struct SmallFiles<'a> {
    /// The names and texts of the files that every member has made.
    pub tables: Vec<(&'static str, String)>,
    /// Those of the reports, which only rank 0 has.
    pub reports: Vec<(&'static str, String)>,
    /// That of the steps, which only rank 0 has and writes.
    pub steps: Option<(&'static str, String)>,
    pub summary: Vec<String>,
    pub warnings: Vec<String>,
    pub provenance: &'a Provenance,
}

impl SmallFiles<'_> {
    /// What the receipt says was asked for: the command, the reads of all nodes, and the job's id.
    fn request(&self, config: &Config, job: u64) -> serde_json::Value {
        let mut request = config.request.clone();
        request["reads"] = serde_json::json!(self.provenance);
        request["job"] = format!("{job:016x}").into();
        request
    }
}

/// The output folder, as one member of the team writes in it.
#[derive(Clone, Copy)]
pub(in crate::job) struct OutFolder<'a> {
    pub member: &'a Member,
    pub config: &'a Config,
    pub updates: &'a JobUpdates,
    pub reporter: &'a Reporter,
    /// How it stood when this node began to work, if the job serves lookups.
    pub first_state: Option<OutState>,
    /// Whether other hosts are known to have folders that would do without this one.
    pub has_stand_ins: bool,
}

impl OutFolder<'_> {
    /// This member's drafts.
    pub(super) fn drafts(&self) -> Drafts {
        let team = self.member.team.clone();
        out::drafts(self.config, self.updates.key(), self.member.view.epoch)
            .with_pulse(move || team.gauges().count_task())
    }

    /// Replaces the assembly that OUT holds. The whole team must call this, once the large results are synced.
    ///
    /// Rank 0 goes first. Only when the new assembly is finished there is the old one touched in any other folder.
    pub(super) fn put_in_place(
        &self,
        (drafts, folders): (&Drafts, &Folders),
        manifest: &Manifest,
        small: &SmallFiles,
    ) -> Result<()> {
        let (team, config) = (&*self.member.team, self.config);
        let (rank, parts) = (team.rank(), config.spec.parts);
        let forfeited = config.forfeited;
        let publishes = rank == 0 || parts && folders.is_publisher(rank) || folders.further.contains(&rank);
        // An older assembly must not stay in another folder, to be taken for this one.
        let changes_folder = publishes || folders.is_publisher(rank) && forfeited.is_some();
        let results = config.spec.large_files();
        let must_mark = publishes && config.spec.serve && !self.is_marked_already()?;
        if folders.is_publisher(rank) {
            self.reporter.become_publisher();
        }
        let step = |takes_part: bool, action: &dyn Fn() -> io::Result<()>| {
            if takes_part {
                if out::is_stopped(config).map_err(|error| self.cannot_write(error))? {
                    return Err(self.reporter.fail(Outcome::Refused(STOPPED.to_owned())));
                }
                action().map_err(|error| self.cannot_write(error))?;
            }
            self.member.barrier()
        };
        let mut reports = Vec::from_iter(small.reports.iter().map(|(name, text)| (name.to_string(), text.clone())));
        if parts && folders.are_several() || !folders.further.is_empty() {
            reports = share_reports(team, &reports)?;
        }
        let files =
            if publishes { draft_small_files(config, drafts, manifest, small, &reports) } else { Ok(Vec::new()) };
        let files = files.map_err(|error| self.cannot_write(error))?;
        let parts_of = |is_holder: &dyn Fn(usize) -> bool| {
            let parts = manifest.values().flat_map(|document| &document.parts);
            let copies = parts.flat_map(|part| part.copies.iter().map(|copy| (copy, part.crc32)));
            Vec::from_iter(copies.filter(|it| is_holder(it.0.holder)).map(|(copy, crc32)| (copy.file.as_str(), crc32)))
        };
        let publish = || {
            if must_mark {
                drafts.begin_serving()?;
            }
            let parts_here = parts_of(&|holder| folders.publisher_of(holder) == Some(rank));
            let parts_here = Vec::from_iter(parts_here.into_iter().map(|(name, _)| name));
            drafts.publish(&files, &parts_here, small.request(config, self.updates.key().job), forfeited)?;
            out::take_back(config, out::assembly_id(config, self.updates.key()));
            Ok(())
        };

        // The swap looks at this again, but by then parts or the results of rank 0 have their names.
        if parts || folders.are_several() {
            step(changes_folder && (parts || rank != 0), &|| drafts.ensure_publishable(&files, &results, forfeited))?;
        }
        if parts {
            step(true, &|| {
                let own = parts_of(&|holder| holder == rank).into_iter().map(|(name, crc32)| drafts.entry(name, crc32));
                drafts.install_parts(&own.collect::<io::Result<Vec<_>>>()?)
            })?;
        }
        step(rank == 0, &|| {
            publish()?;
            small.summary.iter().for_each(|line| tracing::info!("{line}"));
            small.warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
            let names: Vec<_> = files.iter().rev().map(Entry::name).collect();
            tracing::info!("wrote {} in {} on {}", names.join(", "), config.out.display(), config.location.host);
            Ok(())
        })?;
        for (&holder, which) in folders.further.iter().zip(["second", "third"]).filter(|_| rank == 0) {
            let host = &self.member.locations[holder].host;
            tracing::info!("{host} keeps a {which} copy of the results, since streamed reads cannot be read again");
        }
        if folders.are_several() {
            let replace = || if publishes { publish() } else { drafts.remove_old_assembly(&results, forfeited) };
            step(changes_folder && rank != 0, &replace)?;
        }
        // A host that is not in the team may hold an earlier manifest, whose parts must then stay.
        if parts && publishes && self.member.view.absent.is_empty() {
            drafts.remove_earlier_parts().map_err(|error| self.cannot_write(error))?;
        }
        Ok(())
    }

    /// Whether the result of this serving job is here, and is marked as served. Only the job's success takes that mark away. So if the
    /// result has come or the mark has gone since this node began, and there is none now, this team ends too.
    fn is_marked_already(&self) -> Result<bool> {
        let (config, job, state) = (self.config, self.updates.key(), OutState::of(&self.config.out));
        match out::success_unless(config, job, None).filter(|_| self.first_state != Some(state)) {
            Some(success) => Err(self.reporter.fail(Outcome::Published(success))),
            None => Ok(state.is_served && out::is_published_here(config, job)),
        }
    }

    /// A broken disk or mount, or a want of descriptors, may be this host's alone, so the others get the chance to go on without it. So they do if
    /// the folder is full, and they have others.
    ///
    /// Anything else, such as a full folder that all share, ends the job, which can then be resumed. The leader ignores the complaint of
    /// a member that a later epoch has fenced off.
    pub(super) fn cannot_write(&self, error: io::Error) -> Interrupted {
        let complaint =
            format!("cannot write in {} on {}: {error}", self.config.out.display(), self.config.location.host);
        // A team that has gone on without this one removes its drafts.
        if error.kind() == ErrorKind::NotFound
            && let Some(success) = out::find_success(self.config, self.updates.key())
        {
            return self.reporter.fail(Outcome::Published(success));
        }
        let is_broken = thresh_files::is_disk_failure(&error) || thresh_files::is_shortage_of_host(&error);
        let is_full = matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
        if is_broken && Location::span_hosts(&self.member.locations) || is_full && self.has_stand_ins {
            return Interrupted::Local(complaint);
        }
        self.reporter.fail(Outcome::Failed(format!("{complaint}; once that is put right, run the same command again")))
    }
}

/// Gives every node the reports of rank 0. They travel compressed, since a few links carry them many times over.
fn share_reports(team: &thresh_exchange::Team, own: &[(String, String)]) -> Result<Vec<(String, String)>> {
    let encoded = postcard::to_stdvec(own).expect("text can be encoded");
    let compressed = team.all_reduce(zstd::encode_all(&encoded[..], 0)?, |first, _| first)?;
    Ok(postcard::from_bytes(&zstd::decode_all(&compressed[..])?).expect("a member encoded it"))
}

/// Drafts the spectrum, the reports and the manifest. Gives all files that this member publishes, in their order.
fn draft_small_files(
    config: &Config,
    drafts: &Drafts,
    manifest: &Manifest,
    small: &SmallFiles,
    reports: &[(String, String)],
) -> io::Result<Vec<Entry>> {
    let tables = small.tables.iter().chain(&small.steps).map(|(name, text)| (*name, text));
    let written = tables
        .chain(reports.iter().map(|(name, text)| (name.as_str(), text)))
        .map(|(name, text)| drafts.write(name, text.as_bytes()));
    let (mut files, last) = (written.collect::<io::Result<Vec<_>>>()?, config.spec.last_file());
    if config.spec.parts {
        files.push(drafts.write(MANIFEST, &text_of(manifest))?);
    } else {
        for (name, document) in manifest.iter().filter(|(name, _)| **name != last).chain(manifest.get_key_value(last)) {
            files.push(drafts.entry(name, document.crc32)?);
        }
    }
    Ok(files)
}
