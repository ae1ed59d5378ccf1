//! What other users of a cluster, who can reach a job's ports, can and cannot do to its real processes.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;

use crate::common::{Running, Sandbox, peer_addresses, until};
use thresh_transport::{Endpoint, Secret, write_frame};
use tokio::io::AsyncWriteExt;

const OPTIONS: &str = "-k 21 --min-count 2 --unitigs -t 1";

/// A job of three nodes that has read `0.fq` and waits for `1.fq`. `2.fq` and the secret `other` are a stranger's.
struct Target {
    sandbox: Sandbox,
    job: Running,
    peers: Vec<String>,
}

impl Target {
    fn start() -> Self {
        let sandbox = Sandbox::new();
        sandbox.write_shares_of_reads(3);
        Secret::load_or_create(&sandbox.path("other")).unwrap();
        let args = format!("assemble {OPTIONS} --log trace --nodes 3 --serve -o out 0.fq --stream rest");
        let job = sandbox.start_logged(&args, "log");
        sandbox.wait_for_members("-o out", 3);
        let peers =
            sandbox.read("out/state/peers").lines().filter(|it| !it.starts_with('#')).map(str::to_owned).collect();
        Self { sandbox, job, peers }
    }

    /// Gives its folder once the job has come to the right result with no fault on the way.
    fn finish(mut self) -> Sandbox {
        let sandbox = self.sandbox;
        sandbox.run("submit -o out --stream rest 1.fq");
        until("the job to publish", || sandbox.status("-o out").is_some_and(|status| status["published"] == true));
        assert_eq!(sandbox.status("-o out").unwrap()["faults"], serde_json::json!([]));
        sandbox.run("stop -o out");
        assert!(self.job.0.wait().unwrap().success());
        sandbox.run(&format!("reference {OPTIONS} -o expected 0.fq 1.fq"));
        sandbox.assert_same("out", "expected", "whatever strangers did");
        sandbox
    }
}

#[test]
fn a_stranger_cannot_submit_query_watch_or_stop() {
    let target = Target::start();
    for request in ["submit --stream rest 2.fq", "query ACGTACGTACGTACGTACGTA", "status", "stop"] {
        let complaint = target.sandbox.fail(&format!("{request} -o out --secret-file other --timeout 0"));
        assert!(complaint.contains("does not hold this job's secret"), "{request}: {complaint}");
    }
    target.finish();
}

#[test]
fn a_stranger_can_neither_vote_nor_join() {
    let (sandbox, peers) = (Sandbox::new(), peer_addresses(3));
    let start = |rank: usize, secret: &str| {
        let place = format!("--peers {} --job-name job --rank {rank} --secret-file {secret}", peers.join(","));
        sandbox.start_logged(&format!("assemble {OPTIONS} {place} --stream s -o out{rank}"), &format!("log{rank}"))
    };
    let (_first, _stranger) = (start(0, "secret"), start(1, "other"));
    // Two of three elect a leader well within the time for which a node waits before it says this.
    until("both to find no leader", || {
        ["log0", "log1"].iter().all(|log| sandbox.read(log).contains("found no leader"))
    });
    assert!(sandbox.read("log1").contains("give every node the same --secret-file"));

    let _third = start(2, "secret");
    let status = || sandbox.status("-o out0 --secret-file secret");
    until("a leader to miss node 1", || {
        status().is_some_and(|it| it["pause"].to_string().contains("nodes 1 have not"))
    });
    assert_eq!(status().unwrap()["nodes"][1]["role"], "absent");
}

#[test]
fn garbage_huge_frames_and_idle_connections_neither_crash_nor_stall_a_job() {
    let (target, mut rng) = (Target::start(), fastrand::Rng::with_seed(1));
    let noise: Vec<u8> = (0..1 << 20).map(|_| rng.u8(..)).collect();
    let endless_handshake = [&[22, 3, 1, 0x3f, 0xff, 1, 0, 0xff, 0xff][..], &noise].concat();
    let attacks: [&[u8]; 6] = [&noise, b"GET / HTTP/1.1\r\n\r\n", &[0xff; 64], &endless_handshake, &[22, 3], b""];
    let mut held = Vec::new();
    for peer in &target.peers {
        for attack in attacks.iter().cycle().take(240) {
            let mut connection = TcpStream::connect(peer).unwrap();
            // The node may hang up at any point.
            let _ = connection.write_all(attack);
            held.push(connection);
        }
    }

    // Nor does it harm if a holder of the secret talks nonsense.
    let endpoint = Endpoint::new(&Secret::load(&target.sandbox.path("out/state/secret")).unwrap());
    let version = thresh_version::VERSION;
    // It is the greeting of a client that takes any job.
    let greeting = [&[version.len() as u8], version.as_bytes(), &[0, 0, 0]].concat();
    let (runtime, mut admitted) = (tokio::runtime::Runtime::new().unwrap(), Vec::new());
    runtime.block_on(async {
        let sequels: [&[u8]; 4] = [&noise, &[0xff; 64], &[0, 0, 0, 0x3f, 1], &[2, 0, 0, 0, 0, 0x7f]];
        for (peer, sequel) in target.peers.iter().flat_map(|peer| sequels.map(|sequel| (peer, sequel))) {
            let mut stream = endpoint.dial(peer).await.unwrap();
            write_frame(&mut stream, &[&greeting]).await.unwrap();
            let _ = stream.write_all(sequel).await.and(stream.flush().await);
            admitted.push(stream);
        }
    });
    target.finish();
}

#[test]
fn the_secret_is_private_and_a_local_job_listens_on_loopback_only() {
    let target = Target::start();
    let sandbox = &target.sandbox;
    let mode = |name| fs::metadata(sandbox.path(name)).unwrap().permissions().mode() & 0o777;
    assert_eq!([mode("out/state"), mode("out/state/secret")], [0o700, 0o600]);

    let (secret, processes) = (sandbox.read("out/state/secret").trim().to_owned(), sandbox.processes());
    let mut seen = vec![sandbox.run("status -o out --json"), sandbox.read("out/state/launch.json")];
    for (pid, file) in processes.iter().flat_map(|pid| [(pid, "cmdline"), (pid, "environ")]) {
        seen.push(String::from_utf8_lossy(&fs::read(format!("/proc/{pid}/{file}")).unwrap()).into_owned());
    }
    let addresses = listening_addresses(&processes);
    assert!(addresses.len() == 3 && addresses.iter().all(|it| it.starts_with("0100007F:")), "{addresses:?}");

    let sandbox = target.finish();
    seen.extend(["log", "out/run.json", "out/report.html"].map(|name| sandbox.read(name)));
    assert!(secret.len() >= 32 && seen.iter().all(|text| !text.contains(&secret[..16])));
}

/// As the kernel lists them, in hexadecimal.
fn listening_addresses(processes: &[u32]) -> Vec<String> {
    const LISTENING: &str = "0A";
    let descriptors = processes.iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/fd")).unwrap());
    let held: Vec<_> = descriptors.filter_map(|entry| fs::read_link(entry.ok()?.path()).ok()).collect();
    let tables = ["tcp", "tcp6"].map(|table| fs::read_to_string(format!("/proc/net/{table}")).unwrap_or_default());
    let sockets = tables.iter().flat_map(|table| table.lines()).map(|line| Vec::from_iter(line.split_whitespace()));
    let ours = sockets.filter(|it| it[3] == LISTENING && held.contains(&format!("socket:[{}]", it[9]).into()));
    // The kernel's list can repeat a line while other sockets come and go.
    ours.map(|socket| socket[1].to_owned()).collect::<std::collections::BTreeSet<_>>().into_iter().collect()
}
