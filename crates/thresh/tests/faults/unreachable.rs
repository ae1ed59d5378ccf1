//! A client that cannot reach one node, though all other nodes can, goes through another node and names that one.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use crate::harness::{Assembly, FILE, Job, Process, STREAM, Setup};

/// The client is given an address for one node that leads nowhere.
fn a_client_goes_round(picks_leader: bool, address: &str) {
    let mut job = Setup { assembly: Assembly::Unitigs, ..Setup::nodes(4) }.with("--serve").run();
    let node = if picks_leader { job.leader() } else { job.followers()[0] };
    let mut peers = job.peers().to_vec();
    peers[node] = address.to_owned();
    let names_it = |client: &Process| client.output().contains(&format!("cannot reach node {node} at {address}"));

    let mut submit = job.client_command(&format!("submit {STREAM} --stream {STREAM}"), &peers);
    submit.succeeds();
    assert!(names_it(&submit));

    let query = format!("query --fasta {FILE}");
    let mut queries = [job.client_command(&query, &peers), job.client_command(&query, job.peers())];
    queries.iter_mut().for_each(Process::succeeds);
    assert!(names_it(&queries[0]));
    let [relayed, direct] =
        queries.map(|it| Vec::from_iter(it.output().lines().filter(|line| line.contains('\t')).map(str::to_owned)));
    assert!(!direct.is_empty() && relayed == direct, "the counts differ");

    job.client_command("stop", &peers).succeeds();
    assert!(job.succeeds().job.faults.is_empty());
}

/// It accepts connections and never answers, as if a firewall dropped the packets.
fn with_silent_address(test: impl FnOnce(&str)) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    test(&listener.local_addr().unwrap().to_string());
}

#[test]
fn a_client_goes_round_a_follower_that_is_silent_to_it() {
    with_silent_address(|address| a_client_goes_round(false, address));
}

#[test]
fn a_client_goes_round_a_leader_that_is_silent_to_it() {
    with_silent_address(|address| a_client_goes_round(true, address));
}

#[test]
fn a_client_goes_round_a_node_that_refuses_its_connections() {
    a_client_goes_round(false, "127.0.0.1:1");
}

/// No relay can connect to it either. Node 0 is the hardest case, since it dials all links of a team itself.
#[test]
fn a_node_that_takes_no_new_connections_is_left_out_once_a_lookup_needs_it() {
    let mut job = Setup { assembly: Assembly::Unitigs, ..Setup::nodes(3).without_stream() }.with("--serve").run();
    job.await_status("it has published", |status| status.published);
    let (query, mut peers) = (format!("query --fasta {FILE} --timeout 60"), job.peers().to_vec());
    let counts = |job: &Job, peers: &[String]| {
        let mut client = job.client_command(&query, peers);
        client.succeeds();
        Vec::from_iter(client.output().lines().filter(|line| line.contains('\t')).map(str::to_owned))
    };
    let before = counts(&job, &peers);
    job.change(|script| script.firewalled = [0].into());
    with_silent_address(|address| {
        peers[0] = address.to_owned();
        assert!(!before.is_empty() && counts(&job, &peers) == before, "the counts differ");
    });
    let faults = job.await_status("it answers", |_| true).faults;
    assert!(faults.iter().any(|fault| fault.node == Some(0)), "{faults:?}");
    job.change(|script| script.firewalled.clear());
    job.await_status("it is back", |status| status.published && status.nodes.iter().all(|it| it.phase.is_some()));
    job.stop();
    job.succeeds();
}

/// Asking them one after another would take minutes, and `status` gives up after five seconds.
#[test]
fn a_client_skips_a_whole_run_of_silent_nodes() {
    let job = Setup::nodes(3).run();
    job.await_whole_raft_group();
    let silent: Vec<_> = (0..40).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
    let addresses = silent.iter().map(|listener| listener.local_addr().unwrap().to_string());
    let peers: Vec<_> = addresses.chain([job.peers()[job.leader()].clone()]).collect();
    job.client_command("status", &peers).succeeds();
}

/// A client tries five nodes in a second, so these would take it 40 s.
#[test]
fn a_client_skips_a_whole_run_of_dead_nodes() {
    let job = Setup::nodes(3).run();
    job.await_whole_raft_group();
    let dead = (1..=200).map(|host| format!("127.0.0.{host}:1"));
    job.client_command("status", &Vec::from_iter(dead.chain([job.peers()[job.leader()].clone()]))).succeeds();
}

/// Gives an address that leads to this one. The first 30 KB that a connection carries towards it take 10 s.
fn thin_link_to(address: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let own = listener.local_addr().unwrap().to_string();
    thread::spawn(move || -> io::Result<()> {
        loop {
            let (mut near, mut far) = (listener.accept()?.0, TcpStream::connect(&address)?);
            let mut back = (far.try_clone()?, near.try_clone()?);
            thread::spawn(move || io::copy(&mut back.0, &mut back.1));
            thread::spawn(move || -> io::Result<u64> {
                let (mut packet, mut start) = ([0; 300], (&near).take(30_000));
                while let length @ 1.. = start.read(&mut packet)? {
                    thread::sleep(Duration::from_millis(length as u64 / 3));
                    far.write_all(&packet[..length])?;
                }
                io::copy(&mut near, &mut far)
            });
        }
    });
    own
}

/// A node sees nothing of a large request until a whole record of TLS has come, which takes longer than the time-out here.
#[test]
fn a_query_goes_on_over_a_link_that_is_too_thin_for_all_of_its_kmers_at_once() {
    let mut job = Setup { assembly: Assembly::Unitigs, ..Setup::nodes(2).without_stream() }.with("--serve").run();
    job.await_status("it has published", |status| status.published);
    let peers = Vec::from_iter(job.peers().iter().cloned().map(thin_link_to));
    let mut queries = [(4, &peers[..]), (60, job.peers())]
        .map(|(timeout, peers)| job.client_command(&format!("query --fasta {FILE} --timeout {timeout}"), peers));
    queries.iter_mut().for_each(Process::succeeds);
    let [slow, direct] =
        queries.map(|it| Vec::from_iter(it.output().lines().filter(|line| line.contains('\t')).map(str::to_owned)));
    assert!(direct.len() > 10_000 && slow == direct, "the counts differ");
    job.stop();
    job.succeeds();
}
