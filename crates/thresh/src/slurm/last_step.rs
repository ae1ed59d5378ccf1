//! Asks whether the last step in an OUT still runs.
//!
//! The locks of the tasks do not show that: all hold them together, and they may not reach other hosts.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use thresh_cluster::Client;
use thresh_transport::{Endpoint, Secret};
use tokio::task::JoinSet;

use crate::args::{NOWHERE, peer_list};
use crate::listing::Listing;
use crate::machine;
use crate::state::{PEERS, StateDir};

/// Many tasks may ask at once, so each asks only so many nodes.
const MOST_ASKED: usize = 16;
/// A host that has died without a word delays the new step by this much.
const PATIENCE: Duration = Duration::from_secs(5);

/// Gives a refusal if any node answers that is listed in `shared`. If this step `is_a_retry`, it takes most of them, since
/// tasks live on where Slurm has given a host up.
pub fn refusal(shared: &StateDir, secret_file: &Path, is_a_retry: bool) -> Option<String> {
    let (alive, asked) = ask(shared, secret_file).ok()?;
    let address = alive.first().filter(|_| !is_a_retry || 2 * alive.len() > asked)?;
    let place = shared.path().display();
    Some(format!("{place} is in use by a running job, which answers at {address}; end that, or choose another OUT"))
}

/// Gives the addresses that answer, and the number that were asked.
fn ask(shared: &StateDir, secret_file: &Path) -> Result<(Vec<String>, usize)> {
    let listing = Listing::parse(&String::from_utf8(thresh_files::read_own(shared.path(), PEERS)?)?);
    let mut peers = if listing.is_copied_to(shared.path())? { Vec::new() } else { peer_list(&listing.addresses)? };
    peers.retain(|it| it != NOWHERE);
    let asked = Vec::from_iter(peers.iter().step_by(peers.len().div_ceil(MOST_ASKED).max(1)).cloned());
    let endpoint = Arc::new(Endpoint::new(&Secret::load(secret_file)?));
    let ping = |address: &String| {
        let (endpoint, name, address) = (endpoint.clone(), listing.name.clone(), [address.clone()]);
        tokio::time::timeout(PATIENCE, async move {
            // A client would try again where nothing listens.
            drop(thresh_cluster::Network::dial(&*endpoint, &address[0]).await.ok()?);
            Client::new(endpoint, name.as_deref(), &address, PATIENCE).reach().await.ok()?;
            address.into_iter().next()
        })
    };
    let answers = machine::runtime(1)?.block_on(async { JoinSet::from_iter(asked.iter().map(ping)).join_all().await });
    Ok((answers.into_iter().flatten().flatten().collect(), asked.len()))
}
