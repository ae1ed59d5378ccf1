//! The first words on every connection, which keep other builds and other jobs out.
//!
//! Both ends send their version, and digests of their job's name and options. The end that dialled also sends the
//! connection's [`Purpose`]. If the digests differ, the other end spells out its name and options, so that the user can be
//! told what differs, and hangs up. So a process of another job can neither vote, lead, submit, look up nor stop.
//! Nor is one node taken for another that has had its address.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use thresh_transport::{Stream, read_frame, write_frame};

use crate::config::Config;
use crate::platform::Network;
use crate::protocol::Purpose;
use crate::source::hash_of;
use crate::version::version;

const LARGEST_GREETING: usize = 256;
const LARGEST_TERMS: usize = 1 << 20;
const NAME: &str = "job_name";

/// Which job a process belongs to, or means to talk to.
pub(crate) struct Greeting {
    digests: Digests,
    /// The name and the options, each as text.
    terms: BTreeMap<String, String>,
    pub purpose_of_calls: Purpose,
}

/// A client knows no options. One that only asks how a job stands need not know its name either.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Digests {
    name: Option<u64>,
    terms: Option<u64>,
    /// The node that is dialled, and the number of nodes. Only a list of all nodes says which is which.
    place: (usize, usize),
}

/// What answers at an address belongs to another job. To this job, that is as if no process were there, so it comes as an
/// error of the kind [`ErrorKind::ConnectionRefused`].
#[derive(Clone, Debug, thiserror::Error)]
#[error("{difference}")]
pub(crate) struct Stranger {
    pub difference: String,
    /// Whether its job is over, so that the address will soon be free.
    pub has_ended: bool,
}

impl Stranger {
    pub fn of(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }
}

impl Greeting {
    pub fn of_node(Config { spec, node, .. }: &Config) -> Self {
        let mut greeting = Self::of_client(Some(&spec.name()), None);
        greeting.terms = spec.by_name().into_iter().chain(greeting.terms).collect();
        greeting.digests.terms = Some(hash_of(&greeting.terms));
        greeting.digests.place = (*node, spec.peers.len());
        greeting
    }

    pub fn of_client(name: Option<&str>, out: Option<(usize, u64)>) -> Self {
        let terms = name.map(|name| (NAME.to_owned(), format!("{name:?}"))).into_iter().collect();
        let purpose_of_calls = out.map_or(Purpose::Calls, |(node, digest)| Purpose::CallsForOut { node, digest });
        let digests = Digests { name: name.map(|name| hash_of(&name)), terms: None, place: (0, 0) };
        Self { digests, terms, purpose_of_calls }
    }

    /// Opens a connection, and checks that the other end runs this version and this job, and is this node.
    pub async fn connect(
        &self,
        network: &dyn Network,
        peers: &[String],
        node: usize,
        purpose: Purpose,
    ) -> io::Result<Stream> {
        let (address, meant) = (&peers[node], Digests { place: (node, peers.len()), ..self.digests });
        let mut stream = network.dial(address).await?;
        send(&mut stream, &(version(), purpose, meant)).await?;
        let answer = receive(&mut stream, LARGEST_GREETING).await?;
        // Other versions have only this much in common with ours.
        let (theirs, ours): (String, _) = (decode(&answer)?, version());
        if theirs != ours {
            let complaint = format!("{address} runs thresh {theirs}, but this is {ours}; use one version everywhere");
            return Err(io::Error::new(ErrorKind::Unsupported, complaint));
        }
        let (_, found): (String, Digests) = decode(&answer)?;
        if meant.fit(found) {
            return Ok(stream);
        }
        let (terms, has_ended) = decode(&receive(&mut stream, LARGEST_TERMS).await?)?;
        let other_node = || format!("its `peers` has node {node} there, but that is node {}", found.place.0);
        let difference = self.difference_from(&terms).unwrap_or_else(other_node);
        let difference = format!("this command does not fit the job at {address}: {difference}");
        Err(io::Error::new(ErrorKind::ConnectionRefused, Stranger { difference, has_ended }))
    }

    /// Answers the greeting that [`Self::connect`] sends, and returns what the connection is for, and whether it is a client's.
    pub async fn answer(&self, stream: &mut Stream, has_ended: bool) -> io::Result<(Purpose, bool)> {
        send(stream, &(version(), self.digests)).await?;
        let (theirs, purpose, digests): (String, _, Digests) = decode(&receive(stream, LARGEST_GREETING).await?)?;
        if theirs != version() {
            return Err(ErrorKind::Unsupported.into());
        }
        if !digests.fit(self.digests) {
            send(stream, &(&self.terms, has_ended)).await?;
            return Err(io::Error::other("it is meant for another job"));
        }
        Ok((purpose, digests.terms.is_none()))
    }

    fn difference_from(&self, theirs: &BTreeMap<String, String>) -> Option<String> {
        let mut terms = self.terms.get_key_value(NAME).into_iter().chain(&self.terms);
        terms.find(|&(name, ours)| theirs.get(name) != Some(ours)).map(|(name, ours)| {
            format!("its `{name}` is {ours}, but that job's is {}", theirs.get(name).map_or("not set", String::as_str))
        })
    }
}

impl Digests {
    /// Whether a node's are the same, as far as these are known.
    fn fit(self, node: Self) -> bool {
        self.name.or(node.name) == node.name
            && self.terms.or(node.terms) == node.terms
            && (self.place == node.place || self.place.1 != node.place.1)
    }
}

async fn send(stream: &mut Stream, message: &impl Serialize) -> io::Result<()> {
    write_frame(stream, &[&postcard::to_stdvec(message).expect("a greeting can be encoded")]).await
}

async fn receive(stream: &mut Stream, limit: usize) -> io::Result<Vec<u8>> {
    let mut frame = Vec::new();
    read_frame(stream, limit, &mut frame).await?;
    Ok(frame)
}

fn decode<T: DeserializeOwned>(frame: &[u8]) -> io::Result<T> {
    postcard::from_bytes(frame).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
}
