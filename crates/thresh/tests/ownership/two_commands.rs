//! One command is kept or interrupted, its files may change, and another command uses its state folder.
//!
//! - If the second succeeds, it gives what it would in a fresh folder with all of its files in place.
//! - If it fails, every saved batch is still there. So are those of kept pipes and of kept files that are gone, if it succeeds.
//! - It does succeed if it is the first again, and nothing has changed, unless it would replace an evaluation under `--peers`, or
//!   has a closed stream that nothing vouches for.
//! - A name vouches for the closed stream of an interrupted job, so the result may then be of the first reads of that.
//!
//! `THRESH_TWO_COMMANDS=0..2500 cargo test -p thresh --test ownership two_commands -- --nocapture` runs those seeds of each test.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::process::{Command as Process, Stdio};

use fastrand::Rng;
use parking_lot::Mutex;

use crate::common::layout::{edit_record, has_batches};
use crate::common::{Running, Sandbox, failing_seeds, peer_addresses, random_letters, reverse_complement, until};

/// The second lane's names show it to be one only while its files are there.
const GROUPS: [&[&str]; 4] = [&["s_1.fq", "s_2.fq"], &["t_1.fq", "t_3.fq"], &["x.fq"], &["long.fq"]];
const TASKS: [&str; 6] =
    ["assemble", "assemble", "assemble --unitigs", "assemble --single", "count", "evaluate --assembly genome.fa"];
const OPTIONS: [&str; 4] = ["", "", "--min-count 3", "--batch-size 16K"];
const OPTIONS_OF_ASSEMBLY: [&str; 4] = ["", "--no-trim", "--min-contig-len 900", "--genome-size 4k"];
const STREAM: &str = "--stream s";
const OTHER_READS: &str = "was submitted before with other reads";
const RESULTS: [&str; 7] =
    ["contigs.fa", "alternates.fa", "scaffolds.fa", "spectrum.tsv", "kmers.kmc_suf", "copies.tsv", "errors.bed"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Launcher {
    Local,
    Srun,
    Peers,
}

#[derive(Clone, Debug, PartialEq)]
struct Command {
    task: &'static str,
    launcher: Launcher,
    k: usize,
    /// How each group of files is given.
    roles: [usize; 4],
    is_named: bool,
    out: &'static str,
    /// Numbers that choose further options. Only a command that has them may have a stream.
    further: Option<[usize; 2]>,
}

impl Command {
    fn random(rng: &mut Rng) -> Self {
        Self {
            task: rng.choice(TASKS).unwrap(),
            launcher: rng.choice([Launcher::Local, Launcher::Local, Launcher::Srun, Launcher::Peers]).unwrap(),
            k: rng.choice([21, 31]).unwrap(),
            roles: [(); 4].map(|()| rng.usize(..60)),
            is_named: rng.bool(),
            out: rng.choice(["a", "b"]).unwrap(),
            further: None,
        }
    }

    fn with_further_options(self, rng: &mut Rng) -> Self {
        Self { further: Some([(); 2].map(|()| rng.usize(..4))), ..self }
    }

    /// The same but for up to three terms.
    fn varied(&self, rng: &mut Rng) -> Self {
        let (mut varied, other) = (self.clone(), Self::random(rng));
        for _ in 0..rng.usize(..4) {
            match rng.usize(..16) {
                group @ 0..8 => varied.roles[group / 2] = other.roles[group / 2],
                8..12 => (varied.task, varied.out) = (other.task, "c"),
                12 => varied.k = other.k,
                13 => varied.out = other.out,
                14 => varied.is_named = other.is_named,
                _ => varied.launcher = other.launcher,
            }
        }
        if self.further.is_some() && rng.u8(..4) == 0 { varied.with_further_options(rng) } else { varied }
    }

    fn reads(&self) -> String {
        let if_assembling = |role, other| if self.task.starts_with("assemble") { role } else { other };
        let pipe = if self.launcher == Launcher::Srun { "x.fq" } else { "-" };
        let stream_or = |other| if self.further.is_some() { STREAM } else { other };
        let roles: [&[&str]; 4] = [
            &["s_1.fq s_2.fq", "-1 s_1.fq -2 s_2.fq", "s_1.fq"],
            &[
                "",
                "t_1.fq t_3.fq",
                "t_1.fq",
                "-1 t_1.fq -2 t_3.fq",
                if_assembling("--mate-pairs t_1.fq,t_3.fq", "t_1.fq t_3.fq"),
            ],
            &["", "x.fq", pipe, stream_or(pipe), stream_or("--interleaved x.fq"), stream_or("")],
            &["", "", "long.fq", if_assembling("--long-reads long.fq", "long.fq")],
        ];
        Vec::from_iter(roles.iter().zip(self.roles).map(|(all, role)| all[role % all.len()])).join(" ")
    }

    fn has_pipe(&self) -> bool {
        self.reads().contains(" - ")
    }

    fn has_stream(&self) -> bool {
        self.reads().contains(STREAM)
    }

    fn has_name(&self) -> bool {
        self.is_named || self.launcher == Launcher::Peers
    }

    fn start(&self, sandbox: &Sandbox, launcher: Launcher, step: usize, (out, more): (&str, &str)) -> Run {
        let name = if self.has_name() { "--job-name s" } else { "" };
        let [any, of_assembly] = self.further.unwrap_or_default();
        let options =
            [OPTIONS[any], OPTIONS_OF_ASSEMBLY[if self.task == "assemble" { of_assembly } else { 0 }]].join(" ");
        let (words, reads) =
            (format!("{} -k {} -t 1 {name} {options} -o {out} {more}", self.task, self.k), self.reads());
        let peers = peer_addresses(2).join(",");
        let peer = |rank: usize| {
            let reads = if rank == 0 { "" } else { &reads };
            sandbox.command(&format!("{words} --peers {peers} --rank {rank} --host h{rank} {reads}"))
        };
        let processes = match launcher {
            Launcher::Local => vec![sandbox.command(&format!("{words} {reads}"))],
            Launcher::Srun => sandbox.tasks(step, &[0, 1], &format!("{words} {reads}")),
            Launcher::Peers => vec![peer(0), peer(1)],
        };
        let spawn = |mut it: Process| sandbox.spawn(it.stdin(File::open(sandbox.path("piped")).unwrap()));
        let state = if launcher != Launcher::Srun && more.contains("--state-dir") { "--state-dir state" } else { "" };
        let submit = self.has_stream().then(|| format!("submit -o {out} {state} {STREAM} piped"));
        Run { nodes: processes.into_iter().map(spawn).collect(), submit, client: None }
    }
}

/// The processes of a command, and the client of its stream.
struct Run {
    nodes: Vec<Running>,
    submit: Option<String>,
    client: Option<Running>,
}

impl Run {
    /// A client is started again until it succeeds, since it may come before its job.
    /// One whose reads differ from acknowledged ones is not, since each try would keep the job from its pause limit.
    fn feed(&mut self, sandbox: &Sandbox) {
        if self.client.as_mut().is_none_or(|it| it.0.try_wait().unwrap().is_some_and(|it| !it.success())) {
            if self.client.is_some() && sandbox.read("client.log").contains(OTHER_READS) {
                return;
            }
            let log = File::create(sandbox.path("client.log")).unwrap();
            let start = |words: &String| sandbox.command(words).stdout(Stdio::null()).stderr(log).spawn();
            self.client = self.submit.as_ref().map(|words| Running(start(words).unwrap()));
        }
    }

    /// Gives 0 if all nodes succeed, and otherwise the first other code, since the rest may wait for that node.
    fn outcome(mut self, sandbox: &Sandbox) -> i32 {
        let mut code = None;
        until("the command to end", || {
            self.feed(sandbox);
            let codes =
                Vec::from_iter(self.nodes.iter_mut().map(|it| it.0.try_wait().unwrap().map(|it| it.code().unwrap())));
            code = codes.iter().flatten().copied().find(|&it| it != 0).or(codes.iter().copied().min().unwrap());
            code.is_some()
        });
        code.unwrap()
    }
}

/// Writes the files of a group anew, with the same size and other reads.
fn write_reads(sandbox: &Sandbox, genome: &str, group: &[&str], rng: &mut Rng) {
    let record =
        |number, letters: &str| format!("@{}{number}\n{letters}\n+\n{}\n", &group[0][..1], "I".repeat(letters.len()));
    let mut pair = |number| {
        let (first, apart) = (rng.usize(..3560), rng.usize(260..340));
        [record(number, &genome[first..][..100]), record(number, &reverse_complement(&genome[first + apart..][..100]))]
    };
    let pairs = Vec::from_iter((0..300).map(&mut pair));
    match group {
        ["long.fq"] => sandbox
            .write("long.fq", String::from_iter((0..8).map(|it| record(it, &genome[rng.usize(..1500)..][..2500])))),
        ["x.fq"] => ["x.fq", "piped"].iter().for_each(|name| sandbox.write(name, pairs.concat().concat())),
        _ => (0..2).for_each(|mate| sandbox.write(group[mate], String::from_iter(pairs.iter().map(|it| &*it[mate])))),
    }
}

/// The sizes of the files of saved batches.
fn batches(sandbox: &Sandbox) -> BTreeMap<std::ffi::OsString, u64> {
    let files = sandbox.node_folders("state").into_iter().flat_map(|it| fs::read_dir(it).unwrap().flatten());
    let mut sizes = BTreeMap::new();
    for file in files.filter(|it| it.file_name().to_string_lossy().starts_with("batches-")) {
        *sizes.entry(file.file_name()).or_default() += file.metadata().unwrap().len();
    }
    sizes
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum End {
    Kept,
    KilledWhileReading,
    KilledBeforePublishing,
}

fn run_first(sandbox: &Sandbox, first: &Command, end: End, variety: Variety) {
    let mut run = first.start(sandbox, first.launcher, 0, (first.out, "--state-dir state --keep-state"));
    if end == End::KilledWhileReading {
        run.submit.iter_mut().filter(|_| variety == Variety::OpenStream).for_each(|words| *words += " --no-close");
        until("a batch", || {
            run.feed(sandbox);
            if let Some(client) = run.client.as_mut().filter(|_| variety == Variety::OpenStream) {
                return client.0.wait().unwrap().success();
            }
            sandbox.node_folders("state").iter().any(|it| has_batches(it))
        });
        drop(run);
    } else {
        assert_eq!(run.outcome(sandbox), 0, "{first:?}");
    }
    until("all nodes to end", || sandbox.processes().is_empty());
    // Only the results and this note tell state that was kept from state that a kill has left.
    if end != End::Kept {
        let home = Some(sandbox.path(&format!("{}/state/job-*/hosts", first.out)));
        let folders = sandbox.node_folders("state").into_iter().chain(home);
        let is_kept =
            |it: &std::path::PathBuf| fs::read_to_string(it.join("record.json")).is_ok_and(|it| it.contains("Kept"));
        folders.filter(is_kept).for_each(|it| edit_record(&it, "stage", "Sealed"));
        sandbox.list(first.out).iter().for_each(|name| drop(fs::remove_file(sandbox.path(first.out).join(name))));
    }
}

/// What the cases of a test draw. All but the first have streams and further options.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Variety {
    Files,
    StreamsAndOptions,
    /// A first command that is killed while it reads has acknowledged all of its stream, and has not closed it.
    OpenStream,
    /// The first command has `--peers`, and one of them then loses its folder or its record.
    ForgetfulPeer,
}

/// Gives what has become of the files, and the exit code.
fn run_case(seed: u64, variety: Variety) -> (&'static str, i32) {
    let (sandbox, rng) = (Sandbox::new(), &mut Rng::with_seed(seed));
    let (genome, first) = (random_letters(rng, 4000), Command::random(rng));
    let mut first = if variety > Variety::Files { first.with_further_options(rng) } else { first };
    if variety == Variety::ForgetfulPeer {
        first.launcher = Launcher::Peers;
    }
    sandbox.write("genome.fa", format!(">g\n{genome}\n"));
    GROUPS.iter().for_each(|group| write_reads(&sandbox, &genome, group, rng));
    let end = rng.choice([End::Kept, End::Kept, End::KilledWhileReading, End::KilledBeforePublishing]).unwrap();
    run_first(&sandbox, &first, end, variety);

    let loss = (variety == Variety::ForgetfulPeer).then(|| {
        let lost = rng.choice(sandbox.node_folders("state")).unwrap().join(rng.choice(["", "record.json"]).unwrap());
        fs::remove_file(&lost).or_else(|_| fs::remove_dir_all(&lost)).map(|()| lost).unwrap()
    });
    let first_stream = sandbox.read("piped");
    let (second, group) = (first.varied(rng), rng.choice(GROUPS).unwrap());
    let change = rng.choice(["unchanged", "unchanged", "touched", "changed", "gone", "gone"]).unwrap();
    let rename = |from: &str, to: &str| {
        group.iter().for_each(|it| {
            fs::rename(sandbox.path(&format!("{from}{it}")), sandbox.path(&format!("{to}{it}"))).unwrap()
        });
    };
    match change {
        "touched" => group.iter().for_each(|name| sandbox.write(name, sandbox.read(name))),
        "changed" => write_reads(&sandbox, &genome, group, rng),
        "gone" => rename("", "away-"),
        _ => {}
    }
    let (force, vouches) =
        (rng.bool() || end == End::Kept && first.out == second.out, rng.u8(..4) == 0 && change != "changed");
    // The manual says that no evaluation is replaced under `--peers`.
    let is_final = end == End::Kept && second.launcher == Launcher::Peers && second.task.starts_with("evaluate");
    let is_repeated = first == second && change == "unchanged" && !vouches;
    // Such a job may wait for reads that were never saved.
    let has_other_stream = first.has_stream() && second.has_stream() && change == "changed" && group == ["x.fq"];
    let may_wait = end == End::KilledWhileReading && (change == "gone" || vouches || has_other_stream);
    let options = [(force, " --force"), (vouches, " --use-saved-pipes"), (may_wait, " --pause-limit 3")];
    let more = format!("--state-dir state{}", String::from_iter(options.iter().filter(|it| it.0).map(|it| it.1)));
    let context = format!(
        "seed {seed}: {first:?} {}, {end:?}, {loss:?} lost, {group:?} {change}, {second:?} {} {more}",
        first.reads(),
        second.reads()
    );

    let before = batches(&sandbox);
    let code = second.start(&sandbox, second.launcher, 1, (second.out, &more)).outcome(&sandbox);
    until("all nodes to end", || sandbox.processes().is_empty());
    let needs_word = second.has_stream() && (end == End::Kept || !second.has_name());
    let may_refuse = !is_repeated
        || is_final && sandbox.logs().contains("which is not replaced under --peers")
        || needs_word && sandbox.logs().contains("add --use-saved-pipes to assemble those");
    assert!(code == 0 || code == 1 && may_refuse || code == 75 && may_wait, "exit {code}: {context}");
    let is_only_copy = first.has_pipe()
        || first.has_stream()
        || ["gone", "changed"].contains(&change) && first.reads().contains(group[0]);
    if code != 0 && (is_only_copy || !force) || is_only_copy && end == End::Kept {
        let after = batches(&sandbox);
        let is_whole =
            |(name, size): (_, &u64)| after.get(name).is_some_and(|now| now >= size || end == End::KilledWhileReading);
        assert!(before.iter().all(is_whole), "saved reads are lost: {context}");
    }
    if code == 0 {
        (change == "gone").then(|| rename("away-", ""));
        let differs_from = |fresh: &str| {
            assert_eq!(second.start(&sandbox, Launcher::Local, 2, (fresh, "")).outcome(&sandbox), 0, "{context}");
            RESULTS.into_iter().find(|&name| {
                let [found, wanted] = [second.out, fresh].map(|out| fs::read(sandbox.path(out).join(name)).ok());
                found != wanted || found.is_none() && name == "spectrum.tsv"
            })
        };
        let mut difference = differs_from("fresh");
        if difference.is_some() && has_other_stream && second.has_name() && end != End::Kept && first.out == second.out
        {
            sandbox.write("piped", first_stream);
            difference = differs_from("vouched");
        }
        assert_eq!(difference, None, "{context}");
    }
    (change, code)
}

#[test]
fn a_command_gives_its_own_result_after_any_other_or_is_refused_without_harm() {
    run_cases("0..120", Variety::Files);
}

#[test]
fn so_it_does_with_streams_and_further_options() {
    run_cases("0..60", Variety::StreamsAndOptions);
}

#[test]
fn so_it_does_if_only_the_other_peer_knows_of_the_first() {
    run_cases("0..60", Variety::ForgetfulPeer);
}

/// These seeds then submit other reads. Left to chance, their first command is seldom killed so late.
#[test]
fn other_reads_do_not_finish_a_stream_that_the_first_command_has_left_open() {
    for seed in [102_134, 300_269, 302_062] {
        assert_eq!(run_case(seed, Variety::OpenStream), ("changed", 75));
    }
}

fn run_cases(usual_seeds: &str, variety: Variety) {
    let tally = Mutex::new(BTreeMap::<_, usize>::new());
    let failed = failing_seeds("THRESH_TWO_COMMANDS", usual_seeds, |seed| {
        let ending = run_case(seed, variety);
        *tally.lock().entry(ending).or_default() += 1;
    });
    println!("files and exit codes: {:?}", tally.lock());
    assert_eq!(failed, [0; 0], "these seeds have failed");
}
