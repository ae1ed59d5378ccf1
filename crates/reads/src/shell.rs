//! Tells from the script of a shell whether a failed pipeline may have ended it early. Its exit code is the same either way.
//!
//! It has ended early if a pipeline with `head` is followed by `&&`, or under `set -e` by any command. Nothing tells which part of its
//! script a shell has run. So that must be within a `<(...)`, or else end a loop whose output is piped.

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
    let script = Vec::from_iter(lines).join("\n").replace("\\\n", " ");
    let (outer, substitutions) = parts_of(&script);
    let has_set_e = script.split([';', '\n', '(', '{', '&']).any(is_set_e);
    let has_more_after_head = |part: &String, is_more: fn(&str) -> bool| {
        let part = part.replace("&&", ";&&");
        let commands = Vec::from_iter(part.split([';', '\n']).map(str::trim).filter(|it| !it.is_empty()));
        commands
            .windows(2)
            .any(|two| fails_by_head(two[0]) && (has_set_e || two[1].starts_with("&&")) && is_more(two[1]))
    };
    has_more_after_head(&outer, |next| first_word(next) == "done" && next.replace("||", "").contains('|'))
        || substitutions
            .iter()
            .any(|it| has_more_after_head(it, |next| !["}", "fi", "else", "elif"].contains(&first_word(next))))
}

fn first_word(command: &str) -> &str {
    command.split(|it: char| it.is_whitespace() || it == '|').find(|it| !it.is_empty()).unwrap_or_default()
}

/// Whether it is a pipeline with `head` whose failure counts, and whose output goes where the shell's does.
fn fails_by_head(command: &str) -> bool {
    command.split('|').skip(1).any(|it| first_word(it) == "head")
        && !command.contains("||")
        && !command.replace("2>", "").contains('>')
}

fn is_set_e(command: &str) -> bool {
    let mut words = command.split_whitespace();
    let is_option =
        |word: &str| word == "errexit" || word.starts_with('-') && !word.starts_with("--") && word.contains('e');
    words.next() == Some("set") && words.any(is_option)
}

/// The text of a script outside of any substitution, and that of each `<(...)`. Comments and what is quoted or in `$(...)` are left out.
fn parts_of(script: &str) -> (String, Vec<String>) {
    // Each parenthesis that is open has the letter before it, and the text before that.
    let (mut open, mut text, mut substitutions) = (Vec::new(), String::new(), Vec::new());
    let mut quote = None;
    for letter in script.chars() {
        match (quote, letter) {
            (Some(mark), _) => quote = quote.filter(|_| letter != mark),
            (_, '#' | '\n') if letter == '\n' || text.ends_with([' ', '\t']) => {
                let goes_on = ["|", "&&"].iter().any(|it| text.trim_end().ends_with(it));
                text.push(if goes_on { ' ' } else { '\n' });
                quote = (letter == '#').then_some('\n');
            }
            (_, '\'' | '"') => quote = Some(letter),
            (_, '(') => open.push((text.chars().last(), std::mem::take(&mut text))),
            (_, ')') => match open.pop() {
                Some((Some('<'), before)) => substitutions.push(std::mem::replace(&mut text, before)),
                Some((Some('$'), before)) => text = before,
                Some((_, before)) => text.insert_str(0, &before),
                None => {}
            },
            _ => text.push(letter),
        }
    }
    (open.into_iter().map(|(_, before)| before).chain([text]).collect(), substitutions)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_shell_with_more_to_do_after_head_ends_early() {
        for start in ["set -euo pipefail;", "set -o pipefail -o errexit\n", "set -x; set -e\n"] {
            for rest in [
                "for f in a b; do z $f | head; done | t",
                "t <(z a | head; z b)",
                "t <(z | head) <(a 2> log | head | gzip\nb)",
                "t <( (a | head); (b | head) )",
                "k=1 # it's odd\nt <(z a | head # one\nz b)",
            ] {
                assert!(may_end_early(&format!("{start}{rest}")), "{start}{rest}");
                assert!(!may_end_early(&format!("set -uo pipefail\n# set -e\n{rest}")), "{rest}");
            }
            for rest in [
                "t -1 <(z a | head) -2 <(z b | head;) --list <(a | sort; b); echo",
                "for s in a b; do t <(z $(ls $s) | head | sed 'a;b'); done",
                "t <(\n  z a \\\n  | cut |\n  head\n)\n# <(a | head; c)",
                "t <(for f in a b; do z $f; done | head) <( (a; b) | head) <(cd d && f=$(ls | head -1); z $f | head)",
                "t <(z a | head | # the first\n cat) <(z b | head\t# a; b\n)",
                "first() { z $1 | head; }; t <(first a) <({ z | head; })",
                "v | head -1\nw | head -1\nfor f in a b; do ls | head; done\nt <(z | head # one; two\n)",
                "(z | head) > p & t p; ls | head; echo",
                "t <(for f in a b; do (z $f | head || true); done; z | head)",
            ] {
                assert!(!may_end_early(&format!("{start}{rest}")), "{start}{rest}");
            }
        }
        assert!(may_end_early("t <(z a | head &&\n z b)"));
    }

    #[test]
    fn no_other_text_changes_the_verdict() {
        let pieces = ["<(", ")", "(", "'", "\"", ";", "\n", "\\", "|", "#", " ", "é", "$(", "&&", "done"];
        for seed in 0..5000 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let script = String::from_iter((0..rng.usize(..30)).map(|_| pieces[rng.usize(..pieces.len())]));
            assert!(!may_end_early(&format!("set -e\n{script}")), "{script}");
            assert!(may_end_early(&format!("set -e\nt <(a | head; c)\n{script}")), "{script}");
        }
    }
}
