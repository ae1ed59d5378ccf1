//! Lets a running client follow its job to other addresses, as when Slurm has requeued that.

use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use thresh_cluster::Network;
use thresh_transport::{Endpoint, Stream};

use crate::args::{NOWHERE, peer_list};
use crate::state::listing::Listing;

const POLL: Duration = Duration::from_secs(1);

/// Dials each node where its job's state folder has last listed it.
pub struct LatestAddresses {
    endpoint: Endpoint,
    /// By the address that the client began with.
    latest: Mutex<BTreeMap<String, String>>,
}

impl LatestAddresses {
    /// `first` is the listing that the client began with, and `read` gives the present one.
    pub fn follow(
        endpoint: Endpoint,
        first: Listing,
        read: impl Fn() -> Option<Listing> + Send + 'static,
    ) -> Arc<Self> {
        let latest = moves(&first, &first).unwrap_or_default();
        let network = Arc::new(Self { endpoint, latest: Mutex::new(latest) });
        let (weak, mut last) = (Arc::downgrade(&network), first.clone());
        // A filesystem that hangs must hold up neither a request nor the end of the process.
        std::thread::spawn(move || {
            while let Some(network) = weak.upgrade() {
                std::thread::sleep(POLL);
                let Some(listing) = read().filter(|listing| *listing != last) else { continue };
                if let Some(latest) = moves(&first, &listing).filter(|it| *it != *network.latest.lock()) {
                    tracing::info!("the job has been started again at other addresses, and this client follows it");
                    *network.latest.lock() = latest;
                }
                last = listing;
            }
        });
        network
    }
}

/// The addresses by which a client knows the nodes of this listing. Tasks that were absent all had one, so each gets an alias.
pub fn first_addresses(listing: &Listing) -> anyhow::Result<Vec<String>> {
    let alias = |(node, address)| if address == NOWHERE { format!("{NOWHERE} (for node {node})") } else { address };
    Ok(peer_list(&listing.addresses)?.into_iter().enumerate().map(alias).collect())
}

/// Pairs the addresses that differ between two listings of one job.
fn moves(first: &Listing, latest: &Listing) -> Option<BTreeMap<String, String>> {
    let (old, new) = (first_addresses(first).ok()?, peer_list(&latest.addresses).ok()?);
    let is_same_job = first.is_of_same_job(latest) && old.len() == new.len();
    is_same_job.then(|| old.into_iter().zip(new).filter(|(old, new)| old != new).collect())
}

impl Network for LatestAddresses {
    fn dial<'a>(&'a self, address: &'a str) -> Pin<Box<dyn Future<Output = io::Result<Stream>> + Send + 'a>> {
        let latest = self.latest.lock().get(address).cloned();
        Box::pin(async move { self.endpoint.dial(latest.as_deref().unwrap_or(address)).await })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_is_followed_whichever_task_has_listed_it_but_not_to_another_out() {
        let listing = |port, rank, out| Listing::parse(&format!("a:{port}\n# in 1 2\n# out {rank} {out}\n# job name"));
        assert_eq!(moves(&listing(1, 0, 7), &listing(2, 3, 7)), Some([("a:1".into(), "a:2".into())].into()));
        assert_eq!(moves(&listing(1, 0, 7), &listing(2, 0, 8)), None);
    }

    #[test]
    fn tasks_that_were_absent_are_each_followed_to_their_own_address() {
        let listing = |addresses: &str| Listing::parse(&format!("{addresses}\n# out 0 7"));
        let first = listing(&format!("a:1 {NOWHERE} {NOWHERE}"));
        for (latest, expected) in [(listing("a:1 b:1 c:1"), ["b:1", "c:1"]), (first.clone(), [NOWHERE; 2])] {
            let moves = moves(&first, &latest).unwrap();
            assert_eq!(Vec::from_iter(first_addresses(&first).unwrap()[1..].iter().map(|it| &moves[it])), expected);
        }
    }
}
