//! What all nodes of a job agree on, and what each tells the others of its host and its folder.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use thresh_exchange::{Grid, Routing};
use thresh_rules::Options;

use crate::source::hash_of;
use crate::task::Task;

/// What all nodes of a job must agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobSpec {
    /// The name that the user has given the job, to keep it apart from others at the same addresses.
    pub job_name: Option<String>,
    /// The label of this run. Nodes that run together agree in it, but a later run may have another.
    pub run_id: Option<String>,
    /// Whether the saved reads outlast a success. A node that deleted its share would take copies that the others count on.
    pub keep_state: bool,
    /// What to assemble.
    pub options: Options,
    /// What the job makes.
    pub task: Task,
    /// Every node's `host:port`, as this process was given it. A node's number is its place in this list. Nodes that name
    /// their own inputs need agree only on its length, so that a replacement can have another address.
    pub peers: Vec<String>,
    /// Each node names its own inputs, and the job needs them all. Otherwise all nodes name the same.
    pub own_inputs: bool,
    /// Whether sources that share reads are counted, and not refused.
    pub allows_overlaps: bool,
    /// Stay up for lookups once the contigs are published.
    pub serve: bool,
    /// Leave the contigs in parts, spread over the hosts.
    pub parts: bool,
    /// The copies of each batch, in a team that has as many nodes.
    pub most_copies: usize,
    /// How inserts travel.
    pub routing: Routing,
    /// Whether the reads are regrouped by their place in the genome before they are counted.
    pub regroups: bool,
    /// The number of shards whose records travel together. It follows from the size of the job, except in tests that
    /// make a small job send its shards as the largest do.
    pub group_shards: Option<usize>,
    /// The remainder of work that [one node finishes](thresh_exchange::Team::gatherer). It follows from the team, except in tests that
    /// make a small job take the rounds and the crews of a large one.
    pub most_gathered_bytes: Option<usize>,
    /// Given this many batches for each member, those that are done cut batches for those that are not. Given as
    /// many for each thread, slow members also get fewer shards.
    pub work_stealing_from: usize,
}

/// Why saved reads that cannot be read again outlast a success. A node that is new to its job learns that from the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Keeping {
    /// They do not.
    #[default]
    None,
    /// The command only counts or evaluates those of an unfinished job.
    Borrowed,
    /// An earlier run has had `--keep-state`.
    Kept,
}

/// What a node knows of its disk, and of what its own files will take there.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DiskRoom {
    /// The bytes that are free in its folder.
    pub free_bytes: u64,
    /// Nodes with the same number are known to share that room.
    pub filesystem: u64,
    /// The bytes of one copy of the batches, for each byte of those files.
    pub packed_per_byte: f64,
}

impl JobSpec {
    /// The name that nodes and clients greet each other with. A job that the user has not named has ports of its own.
    pub fn name(&self) -> String {
        self.job_name.clone().unwrap_or_else(|| format!("unnamed-{:016x}", hash_of(&self.peers)))
    }

    /// The large result that appears last, unless it is left in parts.
    pub(crate) fn last_file(&self) -> &'static str {
        self.large_files()[0]
    }

    /// All of the large results.
    pub(crate) fn large_files(&self) -> Vec<&'static str> {
        self.task.large_files(&self.options)
    }

    /// Each term as text, so that a difference can be named. The peers are cut down to a digest.
    pub(crate) fn by_name(&self) -> BTreeMap<String, String> {
        let fields =
            |value| if let Ok(serde_json::Value::Object(fields)) = value { fields } else { unreachable!("a struct") };
        let mut spec = fields(serde_json::to_value(self));
        spec.remove("options");
        spec.extend(fields(serde_json::to_value(&self.options)));
        let digest = if self.own_inputs { String::new() } else { format!(" with digest {:x}", hash_of(&self.peers)) };
        spec["peers"] = format!("{} addresses{digest}", self.peers.len()).into();
        spec["routing"] = format!("{:?}", self.routing_on_hosts()).into();
        let mut terms = BTreeMap::from_iter(spec.into_iter().map(|(name, value)| (name, value.to_string())));
        terms.insert("task".to_owned(), self.task.summary());
        terms
    }

    /// The links of a team of so many of the job's nodes.
    pub(crate) fn grid(&self, members: usize) -> Grid {
        Grid::new(members, self.routing_on_hosts())
    }

    fn routing_on_hosts(&self) -> Routing {
        self.routing.on_hosts(self.peers.len(), self.nodes_per_host())
    }

    /// The most nodes that share one, by their addresses.
    pub(crate) fn nodes_per_host(&self) -> usize {
        let mut hosts: Vec<&str> = self.peers.iter().map(|peer| host_part(peer)).collect();
        hosts.sort_unstable();
        hosts.chunk_by(|a, b| a == b).map(<[_]>::len).max().unwrap_or(1)
    }

    /// The fewest copies with which a batch counts as saved.
    pub(crate) fn copies(&self) -> usize {
        self.peers.len().min(2)
    }
}

/// An address without its port.
pub(crate) fn host_part(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

/// Where a node runs. Nodes that share a host or a rack may fail together.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// The machine's name.
    pub host: String,
    /// The rack's name, if one was given.
    pub rack: Option<String>,
}

impl Location {
    pub(crate) fn span_hosts(locations: &[Location]) -> bool {
        locations.iter().any(|location| location.host != locations[0].host)
    }

    /// 2 for another rack, 1 for another host, 0 for the same.
    pub(crate) fn distance(&self, other: &Location) -> u8 {
        if self.host == other.host { 0 } else { 1 + u8::from(self.rack != other.rack) }
    }
}

/// One of the [`Config::jobs_beside`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FolderBeside {
    /// Where the node that sees it finds it.
    pub path: String,
    /// The name of any of its files of batches, which shows whether another node runs in this very folder.
    pub segment: Option<String>,
}
