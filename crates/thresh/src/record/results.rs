//! Compares the reads that a job has saved with those that a finished result was made of.

use thresh_cluster::{Source, SourceChecksum, SourceKind};

use super::Found;
use crate::output::receipt::{ReadFiles, Reads, Receipt};

impl Receipt {
    /// Gives `true` if the result was made of all that the job has saved, and `false` if it was made of other reads under
    /// any of their names.
    pub fn is_of(&self, job: &Found) -> Option<bool> {
        let Some(reads) = &self.reads else { return Some(false) };
        let mut sources = job.sources();
        sources.retain(|it| it.closed.is_some() || matches!(it.declared.kind, SourceKind::File(_)));
        // The first release did not list the closings. Its ids show them, but only to the job that has made the result.
        let is_its_own = || job.manifests.iter().any(|it| it.has_closings_of(self.id));
        let compare = |source: &Source| match source.closed {
            Some(closing) if reads.closings.contains(&closing) => Some(true),
            Some(_) => reads.streams.contains(&source.declared.name).then(is_its_own),
            None => reads.compare_file(source, job.record.checksums.get(&source.id), &sources),
        };
        let answers = Vec::from_iter(sources.iter().map(compare));
        if answers.contains(&Some(false)) {
            Some(false)
        } else {
            answers.into_iter().min()?.filter(|_| !self.is_only_beside)
        }
    }
}

impl Reads {
    /// A checksum depends on how a file is paired and cut, so equal stamps count too.
    fn compare_file(&self, source: &Source, checksum: Option<&SourceChecksum>, all: &[Source]) -> Option<bool> {
        let stamp =
            |source: &Source| if let SourceKind::File(it) = source.declared.kind { Some(it.stamp) } else { None };
        let stamp_at = |path: &String| stamp(all.iter().find(|it| it.declared.name == *path)?);
        let has_its_name =
            |lane: &ReadFiles| lane.paths.files().any(|it| source.declared.files().files().any(|own| own == it));
        let is_same = |lane: &ReadFiles| {
            // An evaluation saves two files of mates as two sources.
            let as_mate = || Some(stamp_at(lane.paths.first())?.with(stamp_at(lane.paths.second()?)?));
            Some(&lane.checksum) == checksum
                || stamp(source).is_some_and(|it| lane.stamps.contains(&it))
                || has_its_name(lane) && as_mate().is_some_and(|it| lane.stamps.contains(&it))
        };
        if self.files.iter().any(is_same) { Some(true) } else { self.files.iter().any(has_its_name).then_some(false) }
    }
}
