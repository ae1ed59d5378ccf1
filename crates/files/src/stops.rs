//! The notes in OUT that say that a job has been stopped.
//!
//! A note is a few lines of text, each of which names something that the stop has ended, such as a process. A command that
//! is given later is in no note, so nothing has to be deleted for it to run. The next success in the folder clears them away.

use std::io::{self, ErrorKind};
use std::path::Path;

use crate::folder::Folder;
use crate::private::{is_gone, open};
use crate::receipt::REMEDY;
use crate::state::write_note;
use crate::{destructive, name};

const PREFIX: &str = ".stopped-";
const LONGEST_NAMED_LINE: usize = 200;

/// Writes and syncs a note. Nodes that write the same lines share one file. On a full disk, each line becomes the name of a
/// file instead, as far as it can be one.
pub fn note(out: &Path, lines: &[String]) -> io::Result<()> {
    let (out, text) = (Folder::named(out)?, lines.join("\n") + "\n");
    let name = name::checked(PREFIX, [crc32fast::hash(text.as_bytes()).into()], "job");
    match if out.has(&name)? { out.sync() } else { write_note(&out, &name, text.as_bytes()) } {
        Err(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
            lines.iter().filter_map(|line| name_for(line)).try_for_each(|name| out.touch(&name, REMEDY).map(drop))?;
            out.sync()
        }
        noted => noted,
    }
}

fn name_for(line: &str) -> Option<String> {
    (line.len() < LONGEST_NAMED_LINE && !line.contains('/')).then(|| name::checked(PREFIX, [0], line))
}

/// Whether any note has this line.
pub fn have_ended(out: &Path, line: &str) -> io::Result<bool> {
    let Some(out) = open(out)? else { return Ok(false) };
    for name in names(&out)? {
        match out.read(&name, REMEDY) {
            _ if name_for(line).is_some_and(|it| it == name) => return Ok(true),
            Ok(text) if String::from_utf8_lossy(&text).lines().any(|it| it == line) => return Ok(true),
            Err(error) if !is_gone(&error) => return Err(error),
            _ => {}
        }
    }
    Ok(false)
}

pub(crate) fn clear(out: &Folder) -> io::Result<()> {
    names(out)?.iter().try_for_each(|name| destructive::remove_file(out, name))
}

fn names(out: &Folder) -> io::Result<Vec<String>> {
    out.own_names(|it| name::parse::<1>(PREFIX, it).is_some())
}
