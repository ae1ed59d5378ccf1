//! The folders in which the tasks of `srun` meet.

use std::fs;

use thresh_files::MarkedFolder;

pub const FOLDER_PREFIX: &str = "rendezvous-";

/// Whether tasks have met in this folder, and have not seen their job end.
pub fn has_met_in(shared: &std::path::Path) -> bool {
    folders_in(shared).next().is_some()
}

pub fn folders_in(shared: &std::path::Path) -> impl Iterator<Item = MarkedFolder> {
    let entries = fs::read_dir(shared).into_iter().flatten().flatten();
    entries
        .filter(|it| it.file_name().to_string_lossy().starts_with(FOLDER_PREFIX))
        .map(|it| MarkedFolder::at(it.path()))
}
