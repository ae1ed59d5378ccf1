//! Writes the record of a finished run: `run.json` for programs, `report.html` for people, and a table for MultiQC.
//!
//! The report is written while the user waits and must open offline. It is therefore made by plain text formatting,
//! with inline SVG and without scripts or fonts.

mod chart;
mod estimate;
mod multiqc;
mod page;
mod plots;
mod run;
mod text;

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use thresh_dna::Spectrum;

pub use estimate::Estimate;
pub use run::*;

/// Writes `run.json`, `report.html` and `thresh_mqc.json` into an existing folder. The spectrum is the first round's.
///
/// Each file is synced, since a finished job never writes it again. The caller syncs the folder.
pub fn write(out_dir: &Path, run: &Run, spectrum: &Spectrum) -> io::Result<()> {
    let estimate = run.rounds.first().and_then(|round| Estimate::of(spectrum, round.k));
    let name = sample_name(out_dir);
    let files = [
        ("run.json", serde_json::to_string_pretty(run)?),
        ("report.html", page::page(&name, run, spectrum, estimate)),
        ("thresh_mqc.json", format!("{:#}", multiqc::table(&name, run, estimate))),
    ];
    files.into_iter().try_for_each(|(file, text)| {
        let path = out_dir.join(file);
        let named =
            |error: io::Error| io::Error::new(error.kind(), format!("cannot write {}: {error}", path.display()));
        write_synced(&path, text + "\n").map_err(named)
    })
}

/// Writes a file and syncs its content to disk. The file's name is durable only once its folder has been synced too.
pub fn write_synced(path: &Path, content: impl AsRef<[u8]>) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(content.as_ref())?;
    file.sync_data()
}

/// Returns the name under which the run appears in reports, which is that of its output folder.
fn sample_name(out_dir: &Path) -> String {
    let path = out_dir.canonicalize().unwrap_or_else(|_| out_dir.to_owned());
    path.file_name().map_or("assembly".into(), |name| name.to_string_lossy().into_owned())
}
