//! Tells from the script of a shell whether a failed pipeline may have ended it early. Its exit code is the same either way.
//!
//! Under `set -e` the first failure ends a shell. It is known to have had no more to do only if it ran a `<(...)` of one pipeline.
//! Nothing tells which of its script's substitutions a shell runs, so all that have a pipeline must be such.

use std::fs;
use std::path::PathBuf;

/// Bash keeps the file of its script open under this number.
const SCRIPT_DESCRIPTOR: i32 = 255;

/// What a process was started with, if it is a shell.
pub(crate) struct Script {
    arguments: Vec<String>,
    file: Option<PathBuf>,
}

impl Script {
    /// `lineage` is the process, its parent, and so on. A subshell has the arguments of its parent, but has closed the file.
    pub fn of(lineage: impl Iterator<Item = i32>) -> Self {
        let command_of = |pid| thresh_files::read_text(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        let mut lineage = lineage.peekable();
        let command = lineage.peek().copied().map(command_of).unwrap_or_default();
        let mut shells = lineage.take_while(|&pid| command_of(pid) == command);
        let file = shells.find_map(|pid| fs::read_link(format!("/proc/{pid}/fd/{SCRIPT_DESCRIPTOR}")).ok());
        Self { arguments: command.split('\0').skip(1).map(str::to_owned).collect(), file }
    }

    #[expect(clippy::disallowed_methods, reason = "the script is no input, so its mode must not close the results")]
    pub fn may_have_ended_early(&self) -> bool {
        let options = self
            .arguments
            .iter()
            .take_while(|it| it.starts_with('-') || ["pipefail", "errexit", "nounset"].contains(&it.as_str()));
        let options = Vec::from_iter(options.map(String::as_str));
        // An interactive shell has its terminal there.
        let text = match self.file.as_ref().filter(|it| it.is_file()) {
            Some(file) => fs::read_to_string(file).unwrap_or_default(),
            None => self.arguments.get(options.len()).cloned().unwrap_or_default(),
        };
        may_end_early(&format!("set {}\n{text}", options.join(" ")))
    }
}

fn may_end_early(script: &str) -> bool {
    let lines = script.lines().map(str::trim).filter(|it| !it.starts_with('#'));
    let script = Vec::from_iter(lines).join("\n").replace("\\\n", " ").replace("|\n", "| ");
    let substitutions = script.match_indices("<(").map(|(at, mark)| substitution(&script[at + mark.len()..]));
    let piped = Vec::from_iter(substitutions.filter(|it| it.contains('|')));
    let has_several_commands = |it: &String| it.trim().trim_end_matches(';').contains([';', '\n']);
    script.split([';', '\n', '(', '{', '&']).any(is_set_e)
        && (piped.is_empty() || piped.iter().any(has_several_commands))
}

fn is_set_e(command: &str) -> bool {
    let mut words = command.split_whitespace();
    let is_option =
        |word: &str| word == "errexit" || word.starts_with('-') && !word.starts_with("--") && word.contains('e');
    words.next() == Some("set") && words.any(is_option)
}

/// The text before the parenthesis that closes it, without what is quoted.
fn substitution(text: &str) -> String {
    let (mut quote, mut depth, mut bare) = (None, 0, String::new());
    for letter in text.chars() {
        match (quote, letter) {
            (Some(open), _) => quote = quote.filter(|_| letter != open),
            (_, '\'' | '"') => quote = Some(letter),
            (_, ')') if depth == 0 => break,
            (_, '(') => depth += 1,
            (_, ')') => depth -= 1,
            _ => bare.push(letter),
        }
    }
    bare
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_set_e_with_more_to_do_ends_early() {
        for start in ["set -euo pipefail;", "set -o pipefail -o errexit\n", "set -x; set -e\n"] {
            for rest in [
                "for f in a b; do z $f | head; done | t",
                "t <(z a | head; z b | head)",
                "t <(z | head) <(a | head\nb)",
                "t <(function)",
            ] {
                assert!(may_end_early(&format!("{start}{rest}")), "{start}{rest}");
                assert!(!may_end_early(&format!("set -uo pipefail\n# set -e\n{rest}")), "{rest}");
            }
            for rest in [
                "t -1 <(z a | head) -2 <(z b | head;) --list <(a; b); echo",
                "for s in a b; do t <(z $(ls $s) | sed '9q;'); done",
                "t <(\n  z a \\\n  | cut |\n  head\n)\n# <(a | b; c)",
            ] {
                assert!(!may_end_early(&format!("{start}{rest}")), "{start}{rest}");
            }
        }
    }

    #[test]
    fn no_other_text_changes_the_verdict() {
        let pieces = ["<(", ")", "(", "'", "\"", ";", "\n", "\\", "|", "#", " ", "é", "set ", "-u "];
        for seed in 0..5000 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let script = String::from_iter((0..rng.usize(..30)).map(|_| pieces[rng.usize(..pieces.len())]));
            let parts = script.replace("set ", "");
            assert!(!may_end_early(&parts), "{parts}");
            assert!(may_end_early(&format!("set -e\n{}", script.replace("(", ""))), "{script}");
            assert!(may_end_early(&format!("set -e\nt <(a | b; c)\n{script}")), "{script}");
        }
    }
}
