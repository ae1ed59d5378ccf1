//! Asks whether another step runs in an OUT, or is starting there.
//!
//! The locks of the tasks do not show that: all hold them together, and they may not reach other hosts.

use std::net::{TcpStream, ToSocketAddrs};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use thresh_cluster::Client;
use thresh_files::out;
use thresh_transport::{Endpoint, Secret};
use tokio::task::JoinSet;

use super::rendezvous::{Rendezvous, pause_since};
use crate::args::{NOWHERE, peer_list};
use crate::host::machine;
use crate::host::slurm_step::Step;
use crate::state::listing::Listing;
use crate::state::{PEERS, StateDir};

/// Many tasks may ask at once, so each asks only so many nodes.
const MOST_ASKED: usize = 16;
/// A host that has died without a word delays the new step by this much.
const PATIENCE: Duration = Duration::from_secs(5);

/// Tasks that have been cancelled may take this long to hand their reads over.
pub const TIME_TO_LEAVE: Duration = Duration::from_secs(15);

/// Gives a refusal if another step is in the way, and does not end soon. The caller's tasks must have registered, so that of two
/// steps which start together, one sees the other.
///
/// A step is in the way if any node answers that is listed in `shared`. If this step is a retry of that, it takes most of them,
/// since tasks live on where Slurm has given a host up. Any [rival](Rendezvous::rivals) also is if most of its tasks still listen, as
/// they do while they meet or are suspended.
pub fn refusal(shared: &StateDir, secret_file: &Path, rendezvous: &Rendezvous, step: &Step) -> Option<String> {
    let text = thresh_files::read_own(shared.path(), PEERS).unwrap_or_default();
    let (listing, began) = (Listing::parse(&String::from_utf8_lossy(&text)), Instant::now());
    if listing.is_copied_to(shared.path()).unwrap_or(false) {
        return None;
    }
    let (is_a_retry, result) = (rendezvous.follows_step_of(step.job), || out::held(shared.path().parent()?).ok());
    let (first_result, mut obstacle) = (result(), None);
    while began.elapsed() < TIME_TO_LEAVE && rendezvous.list().is_none() {
        let rivals = Vec::from_iter(
            rendezvous.rivals(step.job, &listing.addresses).into_iter().filter(|it| do_most_listen(&it.addresses)),
        );
        let answering = || {
            let (alive, asked) = ask(&listing, secret_file).ok()?;
            alive.first().filter(|_| !is_a_retry || 2 * alive.len() > asked).cloned()
        };
        match rivals.first().map(|it| it.addresses[0].clone()).or_else(answering) {
            // If the other step has ended by publishing, what this one has found in OUT is out of date.
            None if obstacle.is_none() || result() == first_result => return None,
            None => break,
            address => obstacle = address,
        }
        if rivals.iter().any(|it| it.goes_first) {
            break;
        }
        pause_since(began);
    }
    let (place, address) = (shared.path().display(), obstacle?);
    Some(format!("{place} is in use by a running job, which answers at {address}; end that, or choose another OUT"))
}

fn some_of(addresses: &[String]) -> Vec<String> {
    addresses.iter().step_by(addresses.len().div_ceil(MOST_ASKED).max(1)).cloned().collect()
}

/// It takes two, since another program may have got the port of one.
fn do_most_listen(addresses: &[String]) -> bool {
    let listens = |address: &String| {
        address
            .to_socket_addrs()
            .is_ok_and(|mut all| all.any(|it| TcpStream::connect_timeout(&it, PATIENCE / 2).is_ok()))
    };
    let asked = some_of(addresses);
    let listening = std::thread::scope(|scope| {
        let calls = Vec::from_iter(asked.iter().map(|it| scope.spawn(move || listens(it))));
        calls.into_iter().filter_map(|it| it.join().ok()).filter(|&it| it).count()
    });
    listening > 1 && 2 * listening > asked.len()
}

/// Gives the addresses that answer, and the number that were asked.
fn ask(listing: &Listing, secret_file: &Path) -> Result<(Vec<String>, usize)> {
    let mut peers = peer_list(&listing.addresses)?;
    peers.retain(|it| it != NOWHERE);
    let asked = some_of(&peers);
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
