//! Resolves host names, and remembers what each stood for.
//!
//! If a site's first name server is down, every lookup takes seconds. That is longer than a connection may take, so sound hosts
//! would seem to be unreachable. A name is still looked up for each connection, since a spare may have taken it over.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;

/// A lookup is waited for so long, if an earlier one has given addresses.
const PATIENCE: Duration = Duration::from_millis(100);
/// Each lookup has a thread.
const MOST_LOOKUPS: usize = 64;

type Resolver = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

pub(crate) struct Names {
    resolver: Arc<Resolver>,
    known: Mutex<BTreeMap<String, watch::Sender<Known>>>,
    turns: Arc<Semaphore>,
}

#[derive(Default)]
pub(crate) struct Known {
    /// Those of the latest lookup that has succeeded.
    addresses: Vec<SocketAddr>,
    failure: String,
    is_being_looked_up: bool,
}

impl Names {
    pub fn of_system() -> Self {
        Self::new(Arc::new(|name| Ok(name.to_socket_addrs()?.collect())))
    }

    fn new(resolver: Arc<Resolver>) -> Self {
        Self { resolver, known: Mutex::default(), turns: Arc::new(Semaphore::new(MOST_LOOKUPS)) }
    }

    /// The addresses of `host:port`. The lookup goes on even if the caller gives up.
    pub async fn resolve(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = name.parse() {
            return Ok(vec![literal]);
        }
        let mut known = self.look_up(name);
        let patience = if known.borrow().addresses.is_empty() { Duration::MAX } else { PATIENCE };
        drop(timeout(patience, known.wait_for(|it| !it.is_being_looked_up)).await);
        let Known { addresses, failure, .. } = &*known.borrow();
        if addresses.is_empty() { Err(io::Error::other(failure.clone())) } else { Ok(addresses.clone()) }
    }

    /// Starts a lookup, unless one is under way.
    pub fn look_up(&self, name: &str) -> watch::Receiver<Known> {
        let known = self.known.lock().entry(name.to_owned()).or_default().clone();
        let receiver = known.subscribe();
        if known.send_if_modified(|it| !std::mem::replace(&mut it.is_being_looked_up, true)) {
            let (name, resolver, turns) = (name.to_owned(), self.resolver.clone(), self.turns.clone());
            tokio::spawn(async move {
                let _turn = turns.acquire().await;
                let found = tokio::task::spawn_blocking(move || resolver(&name)).await;
                known.send_modify(|it| {
                    it.is_being_looked_up = false;
                    match found.unwrap_or_else(|error| Err(error.into())) {
                        Ok(addresses) => it.addresses = addresses,
                        Err(error) => it.failure = error.to_string(),
                    }
                });
            });
        }
        receiver
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    fn at(port: u16) -> Vec<SocketAddr> {
        vec![([127, 0, 0, 1], port).into()]
    }

    /// Each lookup waits for its answer.
    fn scripted() -> (Names, mpsc::Sender<io::Result<Vec<SocketAddr>>>) {
        let (answer, answers) = mpsc::channel();
        let answers = Mutex::new(answers);
        (Names::new(Arc::new(move |_| answers.lock().recv().unwrap_or(Ok(Vec::new())))), answer)
    }

    #[tokio::test]
    async fn a_name_server_that_hangs_or_fails_leaves_the_last_addresses_in_use_until_it_gives_new_ones() {
        let (names, answer) = scripted();
        answer.send(Ok(at(1))).unwrap();
        assert_eq!(names.resolve("host:1").await.unwrap(), at(1));
        for (late, expected) in [(Err(io::Error::other("no server")), at(1)), (Ok(at(2)), at(2))] {
            assert_eq!(names.resolve("host:1").await.unwrap(), at(1));
            let mut known = names.look_up("host:1");
            answer.send(late).unwrap();
            assert_eq!(known.wait_for(|it| !it.is_being_looked_up).await.unwrap().addresses, expected);
        }
        assert_eq!(names.resolve("host:1").await.unwrap(), at(2));
    }

    #[tokio::test]
    async fn a_first_lookup_outlasts_its_caller_and_its_failure_is_told() {
        let (names, answer) = scripted();
        timeout(2 * PATIENCE, names.resolve("host:1")).await.unwrap_err();
        answer.send(Ok(at(1))).unwrap();
        assert_eq!(names.resolve("host:1").await.unwrap(), at(1));
        let (names, answer) = scripted();
        answer.send(Err(io::Error::other("no such name"))).unwrap();
        assert_eq!(names.resolve("other:1").await.unwrap_err().to_string(), "no such name");
    }
}
