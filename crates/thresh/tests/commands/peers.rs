//! Jobs whose nodes are started by hand, on hosts that share nothing.

use crate::common::{Running, Sandbox, peer_addresses};
use thresh_transport::{Endpoint, Secret, read_frame, write_frame};

const OPTIONS: &str = "-k 21 --min-count 2 --unitigs -t 1";

/// Each host has its own output folder, and logs to `logN`.
fn start_host(sandbox: &Sandbox, peers: &[String], rank: usize, args: &str) -> Running {
    let place =
        format!("--peers {} --job-name job --rank {rank} --host host{rank} --secret-file secret", peers.join(","));
    sandbox.start_logged(&format!("assemble {place} --batch-size 4K -o out{rank} {args}"), &format!("log{rank}"))
}

#[test]
fn each_host_brings_its_own_reads_and_the_output_arrives_in_one_place() {
    let (sandbox, peers) = (Sandbox::new(), peer_addresses(4));
    sandbox.write_shares_of_reads(4);
    sandbox.write("2.fq.gz", crate::common::gzip(sandbox.read("2.fq").as_bytes()));
    sandbox.run(&format!("reference {OPTIONS} --gfa -o expected 0.fq 1.fq 2.fq 3.fq"));
    // A file that two hosts name counts once, and a host may have none.
    let shares = ["0.fq 1.fq", "", "2.fq.gz", "3.fq 1.fq"];
    let start = |rank| start_host(&sandbox, &peers, rank, &format!("{OPTIONS} --gfa {}", shares[rank]));
    for (rank, mut host) in [0, 1, 2, 3].map(start).into_iter().enumerate() {
        assert!(host.0.wait().unwrap().success(), "{}", sandbox.read(&format!("log{rank}")));
    }
    sandbox.assert_same("out0", "expected", "with four hosts");
    assert!(!sandbox.path("out0/state").exists());
    assert!(["out1", "out2", "out3"].iter().all(|out| sandbox.list(out).is_empty()));
}

#[test]
fn hosts_that_share_the_output_folder_write_their_own_text_into_the_one_file() {
    let sandbox = Sandbox::new();
    let mut rng = fastrand::Rng::with_seed(1);
    let reads = (0..8000).map(|_| format!(">r\n{}\n", crate::common::random_letters(&mut rng, 500)));
    sandbox.write("reads.fa", reads.collect::<String>());
    let options = "-k 31 --min-count 1 --unitigs --gfa -t 1 reads.fa";
    sandbox.run(&format!("reference -o expected {options}"));
    let sent_in_publish = |outs: [&str; 4]| {
        let place = format!("--peers {} --job-name job --secret-file secret", peer_addresses(4).join(","));
        let start = |rank: usize| {
            let own = format!("--rank {rank} --host host{rank} --state-dir state-{}-{rank} -o {}", outs[0], outs[rank]);
            sandbox.start(&format!("assemble {place} {own} {options}"))
        };
        assert!([0, 1, 2, 3].map(start).iter_mut().all(|host| host.0.wait().unwrap().success()));
        sandbox.assert_same(outs[0], "expected", outs[0]);
        sandbox.json(&format!("{}/run.json", outs[0]))["sent_bytes"]["publish"].as_u64().unwrap()
    };
    let [shared, partly, apart] = [["a"; 4], ["b", "c", "b", "d"], ["e", "f", "g", "h"]].map(sent_in_publish);
    assert!(3 * shared < apart && shared < partly && partly < apart, "{shared}, {partly}, {apart}");
}

/// Nodes of one host write straight into the draft of the first, if they can open it.
#[test]
fn a_leftover_in_another_folder_of_the_same_host_is_not_taken_for_the_draft() {
    let (sandbox, peers) = (Sandbox::new(), peer_addresses(3));
    sandbox.write_shares_of_reads(3);
    sandbox.run(&format!("reference {OPTIONS} -o expected 0.fq 1.fq 2.fq"));
    std::fs::create_dir(sandbox.path("out1")).unwrap();
    sandbox.write("out1/.draft-1-contigs.fa", "");
    let place = format!("--peers {} --job-name job --secret-file secret", peers.join(","));
    let start = |rank| sandbox.start(&format!("assemble {place} --rank {rank} {OPTIONS} -o out{rank} {rank}.fq"));
    for mut node in [0, 1, 2].map(start) {
        assert!(node.0.wait().unwrap().success());
    }
    sandbox.assert_same("out0", "expected", "with a leftover");
}

#[test]
fn a_host_with_other_options_is_refused_by_name_and_may_try_again() {
    let (sandbox, peers) = (Sandbox::new(), peer_addresses(3));
    sandbox.write_shares_of_reads(3);
    sandbox.run(&format!("reference {OPTIONS} -o expected 0.fq 1.fq 2.fq"));
    let start = |rank, options: &str| start_host(&sandbox, &peers, rank, &format!("{options} {rank}.fq"));
    let others = [0, 1].map(|rank| start(rank, OPTIONS));
    crate::common::until("the first two to have a leader", || sandbox.status("-o out0 --secret-file secret").is_some());
    for (options, difference) in [
        (OPTIONS.replace("-k 21", "-k 23"), "its `ks` is [23]"),
        (OPTIONS.replace("count 2", "count 3"), "its `min_count` is 3"),
    ] {
        assert_eq!(start(2, &options).0.wait().unwrap().code(), Some(1));
        assert!(sandbox.read("log2").contains(difference), "{}", sandbox.read("log2"));
    }
    for mut host in others.into_iter().chain([start(2, OPTIONS)]) {
        assert!(host.0.wait().unwrap().success());
    }
    sandbox.assert_same("out0", "expected", "after two refusals");
}

/// Nothing else tells two samples apart, whose commands may be the same on a host that names no reads.
#[test]
fn a_node_without_a_job_name_is_refused_before_it_makes_any_file() {
    let (sandbox, peers) = (Sandbox::new(), peer_addresses(2).join(","));
    let complaint = sandbox.fail(&format!("assemble --peers {peers} --rank 0 --pause-limit 1 -o out"));
    assert!(complaint.contains("--peers needs --job-name") && !sandbox.path("out").exists(), "{complaint}");
}

#[test]
fn another_version_is_refused_by_name() {
    let (sandbox, peers) = (Sandbox::new(), peer_addresses(2));
    sandbox.write_shares_of_reads(1);
    let endpoint = Endpoint::new(&Secret::load_or_create(&sandbox.path("secret")).unwrap());
    let listener = thresh_transport::listen(&peers[0]).unwrap();
    let greet_as_old = |mut stream| {
        tokio::spawn(async move {
            write_frame(&mut stream, &[b"\x050.0.1"]).await?;
            read_frame(&mut stream, 256, &mut Vec::new()).await
        });
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.spawn(async move { endpoint.serve(listener, greet_as_old).await });

    let complaint = format!("{} runs thresh 0.0.1, but this is {}", peers[0], thresh_version::VERSION);
    assert!(
        sandbox.fail(&format!("status --peers {} --job-name job --secret-file secret", peers[0])).contains(&complaint)
    );
    assert_eq!(start_host(&sandbox, &peers, 1, "0.fq").0.wait().unwrap().code(), Some(1));
    assert!(sandbox.read("log1").contains(&complaint), "{}", sandbox.read("log1"));
}

/// The others delete their records too, since they know that this node has heard of the end.
#[test]
#[cfg(target_os = "linux")]
fn a_node_that_is_killed_as_it_deletes_its_record_of_the_end_leaves_no_manifest() {
    let (sandbox, peers) = (Sandbox::new(), peer_addresses(3));
    sandbox.write_shares_of_reads(1);
    let mut others = [0, 1].map(|rank| start_host(&sandbox, &peers, rank, &format!("{OPTIONS} 0.fq")));
    let place = format!("--peers {} --job-name job --rank 2 --host host2 --secret-file secret", peers.join(","));
    sandbox.run_until_it_deletes(&format!("assemble {place} --batch-size 4K -o out2 {OPTIONS}"), "record.json");
    assert!(others.iter_mut().all(|host| host.0.wait().unwrap().success()));
    let left = sandbox.list("out2/state/job-*/node-2");
    assert!(left.iter().all(|name| name.starts_with(".thresh-job-")), "it has left {left:?}");
}

/// The two copies of each host's reads would fit if all three hosts named the same.
#[test]
fn hosts_whose_reads_together_cannot_fit_on_their_disks_are_refused_at_once() {
    /// The most that common filesystems allow in one file.
    const SPARSE_BYTES: u64 = 1 << 40;
    let (sandbox, peers) = (Sandbox::new(), peer_addresses(3));
    sandbox.write_shares_of_reads(1);
    let start = sandbox.read("0.fq").repeat(100);
    sandbox.write("start.fq", &start);
    sandbox.write("plan.json", sandbox.run(&format!("plan {OPTIONS} --nodes 1 --json start.fq")));
    let packed_per_byte = sandbox.json("plan.json")["disk_bytes"].as_f64().unwrap() / start.len() as f64;
    let disk = rustix::fs::statvfs(sandbox.path("")).unwrap();
    let bytes = (1.2 * (disk.f_bavail * disk.f_frsize) as f64 / packed_per_byte) as u64;
    let files = bytes.div_ceil(SPARSE_BYTES);
    let hosts = [0, 1, 2].map(|rank| {
        let write = |number| {
            let name = format!("huge-{rank}-{number}.fq");
            sandbox.write(&name, format!("@{name}\nACGT\n+\nIIII\n{start}"));
            std::fs::File::options().write(true).open(sandbox.path(&name)).unwrap().set_len(bytes / files).unwrap();
            name
        };
        start_host(&sandbox, &peers, rank, &format!("{OPTIONS} {}", Vec::from_iter((0..files).map(write)).join(" ")))
    });
    for (rank, mut host) in hosts.into_iter().enumerate() {
        assert_eq!(host.0.wait().unwrap().code(), Some(1));
        assert!(sandbox.read(&format!("log{rank}")).contains("is free; make room"));
    }
}
