//! Generates `docs/options.md` from the texts of `--help`, and checks that it is current.

use std::collections::HashMap;
use std::fs;

use clap::{Arg, Command, CommandFactory};

use crate::Cli;

const PAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/options.md");
const INTRODUCTION: &str = "<!-- Generated from --help by scripts/update-options. -->
# Options

`thresh COMMAND --help` also has examples, and the options of `simulate`. Every command takes this one:

";

fn name(arg: &Arg) -> String {
    match (arg.get_long(), arg.get_short()) {
        (Some(long), _) => format!("`--{long}`"),
        (None, Some(short)) => format!("`-{short}`"),
        (None, None) => format!("`{arg}`"),
    }
}

fn item(arg: &Arg) -> String {
    let short = arg.get_long().and(arg.get_short()).map(|short| format!("-{short}, ")).unwrap_or_default();
    let mut item = format!("- `{short}{arg}`");
    item.extend(arg.get_help().map(|help| format!(": {help}")));
    if arg.get_action().takes_values() {
        item.extend(arg.get_env().map(|variable| format!(" [or set `{}`]", variable.display())));
        item.extend(arg.get_default_values().iter().map(|value| format!(" [default: {}]", value.display())));
    }
    item + "\n"
}

/// `described_in` has the first command that had each item. Later commands only refer to that.
fn section<'a>(command: &'a Command, described_in: &mut HashMap<String, &'a str>) -> String {
    let own = command.get_name();
    let mut text = format!("\n## thresh {own}\n\n{}.\n\n", command.get_about().expect("each command is described"));
    let mut shared: Vec<(&str, String)> = Vec::new();
    for arg in command.get_arguments().filter(|it| !it.is_hide_set() && !it.is_global_set() && it.get_id() != "help") {
        match *described_in.entry(item(arg)).or_insert(own) {
            first if first == own => text += &item(arg),
            first => shared.push((first, name(arg))),
        }
    }
    shared.sort_by_key(|(first, _)| *first);
    for group in shared.chunk_by(|a, b| a.0 == b.0) {
        let names: Vec<_> = group.iter().map(|(_, name)| name.as_str()).collect();
        text += &format!("- As for [`{0}`](#thresh-{0}): {1}\n", group[0].0, names.join(", "));
    }
    text
}

fn page() -> String {
    let mut cli = Cli::command();
    cli.build();
    let mut page = INTRODUCTION.to_owned();
    page.extend(cli.get_arguments().filter(|arg| arg.is_global_set()).map(item));
    let mut described_in = HashMap::new();
    let commands =
        cli.get_subcommands().filter(|it| !it.is_hide_set() && !["help", "simulate"].contains(&it.get_name()));
    page.extend(commands.map(|command| section(command, &mut described_in)));
    page
}

#[test]
fn the_page_of_options_is_current() {
    if std::env::var_os("THRESH_UPDATE_OPTIONS").is_some() {
        fs::write(PAGE, page()).unwrap();
    }
    assert!(fs::read_to_string(PAGE).unwrap() == page(), "--help has changed; run scripts/update-options");
}
