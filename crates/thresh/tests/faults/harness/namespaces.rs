//! Network namespaces, in which the kernel drops the packets between chosen nodes.
//!
//! The rig can cut connections only in nodes that it runs itself. This works for any executable. On loopback, every
//! connection comes from 127.0.0.1, so no rule could tell the senders apart. Each node therefore gets a namespace, and
//! all are joined by a bridge in one more namespace, from which clients always reach every node.

use std::io::{Read, Write};
use std::process::{Child, Command, Stdio};

pub struct Namespaces {
    clients: Namespace,
    nodes: Vec<Namespace>,
    partitions_made: usize,
}

/// An nftables table that drops packets, and the nodes that have it.
pub struct Partition(String, Vec<usize>);

impl Namespaces {
    /// Whether this user may make namespaces, bridges, veth pairs and nftables rules.
    pub fn are_available() -> bool {
        let trial = "ip link add name hub type bridge && ip link add type veth && nft add table ip trial";
        Command::new("unshare").args(["--net", "sh", "-c", trial]).output().is_ok_and(|it| it.status.success())
    }

    pub fn new(nodes: usize) -> Self {
        let (clients, nodes) = (Namespace::new(), (0..nodes).map(|_| Namespace::new()).collect::<Vec<_>>());
        clients.run("ip -batch -", "link add name hub type bridge\naddr add 10.0.0.1/24 dev hub\nlink set hub up");
        for (node, namespace) in nodes.iter().enumerate() {
            let pair = format!("link add name v{node} type veth peer name eth0 netns {}", namespace.0.id());
            clients.run("ip -batch -", &format!("{pair}\nlink set v{node} master hub up"));
            namespace
                .run("ip -batch -", &format!("addr add {}/24 dev eth0\nlink set eth0 up\nlink set lo up", ip(node)));
        }
        Self { clients, nodes, partitions_made: 0 }
    }

    pub fn peers(&self) -> Vec<String> {
        (0..self.nodes.len()).map(|node| format!("{}:7000", ip(node))).collect()
    }

    /// The words to put before a command so that it runs in a node's namespace, or with `None` in the clients'.
    pub fn prefix(&self, node: Option<usize>) -> Vec<String> {
        node.map_or(&self.clients, |node| &self.nodes[node]).prefix().into()
    }

    /// Drops every packet from a sender to a receiver.
    pub fn partition(&mut self, senders: &[usize], receivers: &[usize]) -> Partition {
        self.partitions_made += 1;
        let table = format!("partition{}", self.partitions_made);
        let senders = senders.iter().map(|&node| ip(node)).collect::<Vec<_>>().join(", ");
        let chain = format!("chain input {{\ntype filter hook input priority 0\nip saddr {{ {senders} }} drop\n}}");
        receivers
            .iter()
            .for_each(|&node| self.nodes[node].run("nft -f -", &format!("table ip {table} {{\n{chain}\n}}")));
        Partition(table, receivers.to_vec())
    }

    pub fn heal(&self, Partition(table, receivers): Partition) {
        receivers.iter().for_each(|&node| self.nodes[node].run("nft -f -", &format!("delete table ip {table}")));
    }
}

fn ip(node: usize) -> String {
    format!("10.0.0.{}", node + 2)
}

/// A namespace lives as long as a `cat` that reads from this process, so that none is ever left behind.
struct Namespace(Child);

impl Namespace {
    fn new() -> Self {
        let mut unshare = Command::new("unshare");
        unshare.args(["--net", "sh", "-c", "echo; exec cat"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut namespace = Self(unshare.spawn().unwrap());
        namespace.0.stdout.take().unwrap().read_exact(&mut [0]).expect("cannot make a network namespace");
        namespace
    }

    fn prefix(&self) -> [String; 2] {
        ["nsenter".to_owned(), format!("--net=/proc/{}/ns/net", self.0.id())]
    }

    fn run(&self, command: &str, input: &str) {
        let [program, namespace] = self.prefix();
        let child = Command::new(program).arg(namespace).args(command.split(' ')).stdin(Stdio::piped()).spawn();
        let mut child = child.unwrap();
        writeln!(child.stdin.take().unwrap(), "{input}").unwrap();
        assert!(child.wait().unwrap().success(), "`{command}` failed on {input:?}");
    }
}

impl Drop for Namespace {
    fn drop(&mut self) {
        // Waiting closes the pipe, which ends the `cat`.
        drop(self.0.wait());
    }
}
