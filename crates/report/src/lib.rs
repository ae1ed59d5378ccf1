//! The record of a run, for programs and for people.

mod run;

use std::path::Path;
use std::{fs, io};

use thresh_dna::Spectrum;

pub use run::*;

/// Writes the record of a run into an existing folder. The spectrum is that of the first round.
pub fn write(out_dir: &Path, run: &Run, _spectrum: &Spectrum) -> io::Result<()> {
    fs::write(out_dir.join("run.json"), serde_json::to_vec_pretty(run)?)
}
