//! A real node of a one-node job, for targets to talk to as a holder of the secret would.

use std::io::{self, Write};
use std::path::Path;
use std::pin::Pin;
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::Duration;

use thresh_cluster::{Client, Config, Declared, FileFacts, JobSpec, Network, Node, Platform, SourceKind};
use thresh_dna::Kmer;
use thresh_exchange::{Routing, Threads};
use thresh_files::{Mark, MarkedFolder, NodeFiles};
use thresh_rules::Options;
use thresh_transport::{Stream, read_frame, write_frame};
use tokio::io::duplex;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

const K: usize = 21;
const READS: &str = ">a\nGATTACAGGCTTAACCGTATGCATTGGACTAGCTTAGGCATCGA\n>b\nGATTACAGGCTTAACCGTATGCATTGGACTAG\n";
const PIPE_BYTES: usize = 1 << 20;

/// Its clock jumps ahead whenever nothing is to be done, so that waiting costs nothing.
pub fn hurried_runtime() -> Runtime {
    Builder::new_current_thread().enable_time().start_paused(true).build().unwrap()
}

/// A job that has published, and serves lookups.
pub struct Job {
    wire: Arc<Wire>,
    node: Arc<Node>,
    running: JoinHandle<()>,
    /// What a real client has sent: its greeting, and last of all a lookup.
    pub overheard: Vec<Vec<u8>>,
    _folder: tempfile::TempDir,
}

/// Leads every call to the one node, and notes the frames that go there.
#[derive(Default)]
struct Wire {
    node: OnceLock<Weak<Node>>,
    frames: Arc<Mutex<Vec<Vec<u8>>>>,
}

impl Job {
    pub async fn start() -> Self {
        let (folder, wire) = (tempfile::tempdir().unwrap(), Arc::new(Wire::default()));
        let platform = Platform::new(wire.clone(), Arc::new(node_files(folder.path(), &[])), Arc::new(Threads));
        let config = configure(folder.path());
        let client = Client::new(wire.clone(), None, &config.spec.peers, config.pause_limit);
        let node = Node::start(config, platform).await.unwrap();
        wire.node.get_or_init(|| Arc::downgrade(&node));
        let runner = node.clone();
        let running = tokio::spawn(async move { drop(runner.run(|_| true).await) });
        while !client.status().await.unwrap().published {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let kmer = Kmer::<1>::from_letters(&READS.as_bytes()[3..][..K]).unwrap();
        assert_eq!(client.counts(&[kmer]).await.unwrap(), [2]);
        let overheard = wire.frames.lock().unwrap().clone();
        Self { wire, node, running, overheard, _folder: folder }
    }

    pub fn has_ended(&self) -> bool {
        self.running.is_finished()
    }

    /// Sends a frame on a new connection, and gives the answer unless the node hangs up.
    pub async fn ask(&self, frame: &[u8]) -> io::Result<Vec<u8>> {
        self.wire.frames.lock().unwrap().clear();
        let ((mut near, far), mut answer) = (duplex(PIPE_BYTES), Vec::new());
        tokio::spawn(self.node.clone().accept(Box::new(far)));
        for frame in [&self.overheard[0], frame] {
            write_frame(&mut near, &[frame]).await?;
            read_frame(&mut near, usize::MAX, &mut answer).await?;
        }
        Ok(answer)
    }
}

impl Network for Wire {
    fn dial<'a>(&'a self, _: &'a str) -> Pin<Box<dyn Future<Output = io::Result<Stream>> + Send + 'a>> {
        let ((caller, outer), (inner, callee)) = (duplex(PIPE_BYTES), duplex(PIPE_BYTES));
        let (node, frames) = (self.node.get().and_then(Weak::upgrade), self.frames.clone());
        let ((mut requests, mut to_caller), (mut answers, mut to_node)) =
            (tokio::io::split(outer), tokio::io::split(inner));
        if let Some(node) = node {
            tokio::spawn(node.accept(Box::new(callee)));
        }
        tokio::spawn(async move {
            let relay = async {
                let mut frame = Vec::new();
                while read_frame(&mut requests, usize::MAX, &mut frame).await.is_ok() {
                    frames.lock().unwrap().push(frame.clone());
                    let _ = write_frame(&mut to_node, &[&frame]).await;
                }
            };
            tokio::select! { () = relay => {}, _ = tokio::io::copy(&mut answers, &mut to_caller) => {} }
        });
        Box::pin(async { Ok(Box::new(caller) as Stream) })
    }
}

/// Makes a node's folder within `folder`, with files of these names and contents.
pub fn node_files(folder: &Path, contents: &[(&str, &[u8])]) -> NodeFiles {
    let marked = MarkedFolder::at(folder.join("node-0"));
    marked.create(Mark { build: 1, job: 1 }).unwrap();
    let files = marked.open().unwrap();
    contents.iter().for_each(|(name, content)| files.open(name).unwrap().write_all(content).unwrap());
    files
}

/// A job of one node that keeps everything in `folder`.
pub fn configure(folder: &Path) -> Config {
    let (path, batch_size) = (folder.join("reads.fa"), 4096);
    std::fs::write(&path, READS).unwrap();
    let kind = SourceKind::File(FileFacts::of(&thresh_reads::Lane::Single(&path), batch_size, thresh_reads::Stamp::of).unwrap());
    Config {
        spec: JobSpec {
            most_copies: 2,
            allows_overlaps: false,
            task: thresh_cluster::Task::Assemble,
            job_name: None,
            run_id: None,
            keep_state: false,
            options: Options {
                ks: vec![K],
                min_count: Some(2),
                unitigs: true,
                min_contig_len: 0,
                gfa: false,
                trim: false,
                ..Options::DEFAULT
            },
            peers: vec!["node:1".to_owned()],
            own_inputs: false,
            serve: true,
            parts: false,
            routing: Routing::Auto,
            regroups: false,
            group_shards: None,
            most_gathered_bytes: None,
            work_stealing_from: 64,
        },
        node: 0,
        first_out: None,
        writes_steps: false,
        late_address: None,
        pipe_checksums: Default::default(),
        streams_of_results: Default::default(),
        incarnation: 1,
        is_first_process: true,
        lacks_folder: false,
        is_folder_unread: false,
        disk_room: None,
        gone: Default::default(),
        job_id: 1,
        finished_jobs: Vec::new(),
        jobs_beside: Default::default(),
        location: Default::default(),
        inputs: vec![Declared {
            name: path.display().to_string(),
            pairing: Default::default(),
            kind,
            batch_size,
            identities: Vec::new(),
            ignores_mates: false,
        }],
        input_warnings: Vec::new(),
        out: folder.into(),
        real_out: Default::default(),
        force: false,
        forfeited: None,
        published: None,
        request: Default::default(),
        unconfirmed_streams: Vec::new(),
        has_lost_record: false,
        means_saved_streams: true,
        objection: None,
        may_lack_genomes: false,
        resumed: None,
        spill_dir: folder.into(),
        overflow_dir: None,
        cram_reference: None,
        threads: 1,
        memory: 256 << 20,
        send_budget: 1 << 20,
        pause_limit: Duration::from_secs(60),
    }
}
