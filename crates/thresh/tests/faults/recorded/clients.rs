//! The job's clients, which are `thresh` processes. What they send and what they get back goes into the history.

use std::io::{BufRead, BufReader, Write, read_to_string};
use std::path::Path;
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use fastrand::Rng;
use parking_lot::Mutex;
use thresh_cluster::Status;

use super::history::{Event, Expected, History, last_error};
use super::promises::first_acknowledgements;
use super::workload::{altered, fastq, probes};
use super::{rng_for, sample, sleep};

/// The seconds between two writes to a stream, and between two attempts at a lookup.
const TICK: f64 = 0.05;

type Client = Arc<Mutex<Child>>;

pub struct Clients {
    pub history: History,
    pub expected: Expected,
    /// The reads of each stream, unless they are in files.
    reads: Vec<Vec<String>>,
    /// The words of a command before its verb, and the options after it that say where the job is.
    command: [Vec<String>; 2],
    is_closing: AtomicBool,
    processes: Mutex<Vec<Client>>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

impl Clients {
    pub fn new(history: &Path, expected: Expected, reads: Vec<Vec<String>>, command: [Vec<String>; 2]) -> Arc<Self> {
        let (history, (is_closing, processes, threads)) = (History::create(history, &expected), Default::default());
        Arc::new(Self { history, expected, reads, command, is_closing, processes, threads })
    }

    fn spawn(&self, verb: &str, args: &[&str]) -> Client {
        let ([thresh, contact], mut processes) = (&self.command, self.processes.lock());
        let mut command = Command::new(&thresh[0]);
        command.args(&thresh[1..]).args(["--log", "error", verb]).args(contact).args(args);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let client = Arc::new(Mutex::new(command.spawn().unwrap()));
        if self.is_closing() {
            kill(&client);
        }
        processes.retain(|process| process.lock().try_wait().unwrap().is_none());
        processes.push(client.clone());
        client
    }

    /// Gives whether the command succeeded, and its output.
    fn run(&self, verb: &str, args: &[&str]) -> (bool, String) {
        let client = self.spawn(verb, args);
        let output = client.lock().stdout.take().unwrap();
        let output = read_to_string(output).unwrap();
        (client.lock().wait().unwrap().success(), output)
    }

    pub fn in_background(self: &Arc<Self>, work: impl FnOnce(&Arc<Self>) + Send + 'static) {
        let clients = self.clone();
        self.threads.lock().push(thread::spawn(move || work(&clients)));
    }

    pub fn is_closing(&self) -> bool {
        self.is_closing.load(SeqCst)
    }

    /// Kills the clients that are left, and waits for all work in the background.
    pub fn close(&self) {
        self.is_closing.store(true, SeqCst);
        self.processes.lock().iter().for_each(kill);
        std::iter::from_fn(|| self.threads.lock().pop()).for_each(|thread| thread.join().unwrap());
    }

    /// The status is used to time faults, and never to decide whether an answer is right.
    pub fn status(&self) -> Option<Status> {
        let (has_succeeded, json) = self.run("status", &["--json", "--timeout", "2"]);
        has_succeeded.then(|| serde_json::from_str(&json).unwrap())
    }

    pub fn stop_job(&self) {
        self.run("stop", &["--timeout", "30"]);
    }

    /// Gives whether the job answered. Lines that came before a failure are recorded as answers too.
    fn look_up(&self, mut asked: Vec<String>, timeout: &str) -> bool {
        let mut file = tempfile::NamedTempFile::with_suffix(".fq").unwrap();
        file.write_all(fastq(&asked).as_bytes()).unwrap();
        let (is_answered, text) = self.run("query", &["--timeout", timeout, "--fasta", file.path().to_str().unwrap()]);
        let rows =
            text.split_inclusive('\n').filter_map(|line| Some(line.strip_suffix('\n')?.split_once('\t').unwrap()));
        let answers: Vec<_> = rows.map(|(kmer, count)| (kmer.to_owned(), count.parse().unwrap())).collect();
        if !is_answered {
            asked.truncate(answers.len());
        }
        if !asked.is_empty() {
            self.history.add(Event::Lookup { asked, answers });
        }
        is_answered
    }

    /// Asks for up to 100,000 of the k-mers whose counts are known, and for some that are absent.
    pub fn look_up_everything(&self) -> bool {
        let rng = &mut rng_for("everything", 0);
        let known = sample(rng, self.expected.counts.keys().cloned(), 100_000);
        self.look_up([known, probes(rng, &self.expected, &self.reads, 1000)].concat(), "20")
    }

    /// Asks from the very start, so that a request is waiting at the moment when counting ends.
    pub fn keep_looking_up(self: &Arc<Self>) {
        let rng = &mut rng_for("lookups", 0);
        while !self.is_closing() {
            let is_answered = self.look_up(probes(rng, &self.expected, &self.reads, 200), "5");
            sleep(if is_answered { 0.3 + TICK } else { TICK });
        }
    }

    /// Submits the files that these words name as a stream, again and again until the stream is closed.
    pub fn submit_files(&self, stream: usize, files: &[String]) {
        let files: Vec<_> = files.iter().map(String::as_str).collect();
        self.history.add(Event::Ended(stream));
        while !self.is_closing() && !self.record(&self.submit(stream, &files), stream, None, &AtomicBool::new(false)) {
            sleep(0.5);
        }
    }

    fn submit(&self, stream: usize, args: &[&str]) -> Client {
        self.spawn("submit", &[&["--stream", &stream.to_string()], args].concat())
    }

    /// Records what a `submit` prints until it ends, and gives whether it closed the stream.
    fn record(&self, client: &Client, stream: usize, first_altered: Option<usize>, is_closed: &AtomicBool) -> bool {
        let output = client.lock().stdout.take();
        for line in BufReader::new(output.unwrap()).lines().map(Result::unwrap) {
            let number = |at| line.split_whitespace().nth(at).unwrap().parse().unwrap();
            if line.starts_with("saved") {
                let is_altered = first_altered.is_some_and(|first| number(1) >= first);
                self.history.add(Event::Saved { stream, ordinal: number(1), reads: number(2), is_altered });
            } else if line.starts_with("closed") {
                self.history.add(Event::Closed { stream, batches: number(1) });
                is_closed.store(true, SeqCst);
            }
        }
        let errors = client.lock().stderr.take().unwrap();
        let (error, code) = (last_error(&read_to_string(errors).unwrap()), client.lock().wait().unwrap().code());
        self.history.add(Event::ClientExit { code, error, sent_altered_reads: first_altered.is_some() });
        is_closed.load(SeqCst)
    }
}

fn kill(client: &Client) {
    client.lock().kill().unwrap();
}

fn is_alive(client: &Client) -> bool {
    client.lock().try_wait().unwrap().is_none()
}

/// Pipes the reads of one stream into `thresh submit` at a steady rate, and starts over if that client fails.
///
/// Once the stream is closed, its true reads are never offered again, since that would repair the loss of a batch.
pub struct PacedStream {
    clients: Arc<Clients>,
    number: usize,
    began: Instant,
    /// The time over which the reads are spread.
    seconds: Mutex<f64>,
    client: Mutex<Option<Client>>,
    is_abandoned: AtomicBool,
    is_closed: AtomicBool,
}

impl PacedStream {
    pub fn start(clients: &Arc<Clients>, number: usize, seconds: f64) -> Arc<Self> {
        let ((client, is_abandoned, is_closed), began, seconds) = (Default::default(), Instant::now(), seconds.into());
        let stream =
            Arc::new(Self { clients: clients.clone(), number, began, seconds, client, is_abandoned, is_closed });
        let running = stream.clone();
        clients.in_background(move |_| running.submit_until_closed());
        stream
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(SeqCst)
    }

    /// Sends all remaining reads at once.
    pub fn hurry(&self) {
        *self.seconds.lock() = f64::MIN_POSITIVE;
    }

    pub fn kill_client(&self) {
        self.client.lock().iter().for_each(kill);
    }

    /// Kills the client, and starts no other.
    pub fn abandon(&self) {
        self.is_abandoned.store(true, SeqCst);
        self.kill_client();
    }

    /// Has a second client send the acknowledged batches again, either as they were or altered from one of them on.
    /// Altered reads show whether the job still has a batch, without repairing it if it has not. If they are taken, and
    /// are as many as the stream has, their client closes it.
    pub fn resubmit(&self, rng: &mut Rng, alters: bool) {
        let (stream, all) = (self.number, &self.clients.reads[self.number]);
        let saved = self.clients.history.read(|events| first_acknowledgements(events, stream));
        let sizes: Vec<usize> = (0..).map_while(|ordinal| Some(saved.get(&ordinal)?.1)).collect();
        if sizes.is_empty() || (self.is_closed() && !alters) {
            return;
        }
        let first_altered = alters.then(|| if self.is_closed() { 0 } else { rng.usize(..sizes.len()) });
        let (start, end) = (sizes[..first_altered.unwrap_or(sizes.len())].iter().sum(), sizes.iter().sum());
        // Ending the pipe here would make a shorter stream, whose last batch the true one does not have. So two more
        // reads push the last whole batch out, and the client is killed before its pipe is closed.
        let (mut reads, is_partial) = (all[..all.len().min(end + 2)].to_vec(), end < all.len());
        reads[start..end].iter_mut().for_each(|read| *read = altered(read));
        let client = self.clients.submit(stream, if alters { &["-"] } else { &["--no-close", "-"] });
        let (mut pipe, listener) = (client.lock().stdin.take().unwrap(), client.clone());
        self.clients.in_background(move |it| _ = it.record(&listener, stream, first_altered, &AtomicBool::new(false)));
        self.clients.in_background(move |_| {
            if pipe.write_all(fastq(&reads).as_bytes()).is_ok() && is_partial {
                (0..150).take_while(|_| is_alive(&client)).for_each(|_| sleep(0.1));
                kill(&client);
            }
        });
    }

    fn submit_until_closed(&self) {
        while !(self.is_closed() || self.is_abandoned.load(SeqCst) || self.clients.is_closing()) {
            let client = self.clients.submit(self.number, &["-"]);
            *self.client.lock() = Some(client.clone());
            let pipe = client.lock().stdin.take().unwrap();
            thread::scope(|scope| {
                scope.spawn(|| self.clients.record(&client, self.number, None, &self.is_closed));
                self.write_reads(&client, pipe);
            });
            sleep(0.2);
        }
    }

    fn write_reads(&self, client: &Client, mut pipe: ChildStdin) {
        let (reads, history, mut sent) = (&self.clients.reads[self.number], &self.clients.history, 0);
        while sent < reads.len() {
            if self.is_abandoned.load(SeqCst) || !is_alive(client) {
                return kill(client);
            }
            let due =
                ((self.began.elapsed().as_secs_f64() / *self.seconds.lock()).min(1.0) * reads.len() as f64) as usize;
            if due > sent {
                history.add(Event::Offered { stream: self.number, reads: due });
                if pipe.write_all(fastq(&reads[sent..due]).as_bytes()).is_err() {
                    return;
                }
                sent = due;
            }
            sleep(TICK);
        }
        history.add(Event::Ended(self.number));
    }
}
