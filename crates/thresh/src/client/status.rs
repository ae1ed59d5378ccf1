//! `thresh status`, which prints a running job's phase, nodes and faults.

use std::io::{Write, stdout};

use anyhow::Result;
use thresh_cluster::{Role, Status};

use super::{Contact, progress};

#[derive(clap::Args)]
#[command(mut_arg("timeout", |timeout| timeout.default_value("5")))]
pub struct Args {
    // It gives every field, for a program to read; there is no gain to measure. It is off because people read the table
    // more easily. Turn it on in scripts. No journal entry is about it; journal/progress.md explains the figure of
    // progress.
    /// Print it as JSON
    #[arg(long)]
    json: bool,

    #[command(flatten)]
    contact: Contact,
}

pub fn run(args: &Args) -> Result<()> {
    args.contact.with_client_of_any_job(async |client| {
        let status = client.status().await?;
        let text = if args.json { serde_json::to_string_pretty(&status)? } else { describe(&status) };
        Ok(stdout().write_all(format!("{text}\n").as_bytes())?)
    })
}

fn describe(status: &Status) -> String {
    let with_role = |role| status.nodes.iter().filter(move |node| node.role == role).map(|node| node.node);
    let mut lines = vec![
        format!("phase    {}", progress::headline(status)),
        format!("input    {}", if status.saved { "saved" } else { "not all saved yet" }),
        format!(
            "nodes    {} of {} at work in epoch {}",
            with_role(Role::Member).count(),
            status.nodes.len(),
            status.epoch
        ),
        format!(
            "voters   {:?}, led by node {}{}",
            status.voters,
            status.leader,
            if status.is_raft_group_whole { "" } else { "; not all of them can vote" }
        ),
    ];
    for (label, role) in [("standby", Role::Standby), ("absent", Role::Absent)] {
        let nodes: Vec<_> = with_role(role).collect();
        lines.extend((!nodes.is_empty()).then(|| format!("{label:8} {nodes:?}")));
    }
    lines.extend(
        status
            .faults
            .iter()
            .map(|fault| format!("fault    at {:.1} s, in {}: {}", fault.at_seconds, fault.phase, fault.what)),
    );
    Vec::from_iter(lines.iter().map(|line| crate::process::log::made_safe(line))).join("\n")
}
