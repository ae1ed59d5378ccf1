//! Log messages, which go to standard error.

use std::io::{self, IsTerminal, Write};

use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// Wipes the progress bar, which another process may have drawn. It is drawn again beneath the message.
const CLEAR_LINE: &[u8] = b"\r\x1b[2K";

pub fn start(level: Level) {
    let prefix = if io::stderr().is_terminal() { CLEAR_LINE } else { b"" };
    let lines = tracing_subscriber::fmt::layer().with_writer(move || Prefixed(prefix)).with_target(false);
    tracing_subscriber::registry().with(lines).with(Targets::new().with_target("thresh", level)).init();
}

/// Spells out the control characters of a message, so that a file's name cannot give orders to the terminal.
pub fn without_controls(message: &str) -> String {
    let spell = |it: char| if it.is_control() && it != '\n' { it.escape_default().to_string() } else { it.into() };
    message.chars().map(spell).collect()
}

/// Writes each message with its prefix in one system call, so that the messages of different nodes do not mix.
struct Prefixed(&'static [u8]);

impl Write for Prefixed {
    fn write(&mut self, message: &[u8]) -> io::Result<usize> {
        // A log on a full disk must not end the job. The subscriber would report an error by `eprintln!`, which panics.
        let _ = io::stderr().write_all(&[self.0, message].concat());
        Ok(message.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
