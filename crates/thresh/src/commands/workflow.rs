//! The hidden commands that the workflow in `examples/snakemake` calls.

use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::Result;
use thresh_reads::{InputError, Object, Stamp};

/// Does the work of `thresh stamp`.
pub fn print_stamp(path: &Path) -> Result<()> {
    match Stamp::of(path).and_then(|stamp| Ok((Object::open(path)?.size(), stamp))) {
        Ok((size, Stamp(stamp))) => Ok(writeln!(std::io::stdout(), "{size} {stamp}")?),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) => Err(InputError::unreadable(path, error).into()),
    }
}

/// Prints a sheet's lanes, or a string that says why it is refused.
pub fn print_sheet(sheet: &Path) -> Result<()> {
    let answer =
        thresh_panel::Lanes::read(sheet).map_or_else(|flaw| serde_json::json!(flaw), |it| serde_json::json!(it));
    Ok(writeln!(std::io::stdout(), "{answer}")?)
}
