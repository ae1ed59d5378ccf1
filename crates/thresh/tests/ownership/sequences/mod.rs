//! Promise 6 under random sequences of commands: no file of the user's is harmed, and exit 0 is never a lie.
//!
//! Each sequence plants some of the user's files under names that thresh uses, and runs commands in the same OUT and
//! state folder. The test knows nothing of marks or receipts. After each command it checks that:
//!
//! - every file of the user's is unchanged;
//! - OUT holds one whole assembly or none, and a command that failed by itself has left the old one in place;
//! - after a kill, the next command finds the old assembly or the new one;
//! - exit 0 means the reference's bytes for this very command, and `thresh check` agrees;
//! - a command with no clash, no bad input and no kill has succeeded.
//!
//! Where the test runs as root, each seed is run a second time as an ordinary user, in folders that a hostile
//! [`neighbour`] can write to. A command may be refused if the neighbour is in its way, but the rest must hold as before.
//!
//! `THRESH_SEQUENCES=0..500 cargo test -p thresh --test ownership sequences -- --nocapture` runs those seeds. A seed fixes the
//! commands, but not the machine's timing.

mod command;
mod neighbour;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::LazyLock;

use fastrand::Rng;
use parking_lot::Mutex;

use self::command::{Command, Input, Job, OPTIONS, SAMPLES, Start, with_files};
use self::neighbour::Neighbour;
use crate::common::users::TwoUsers;
use crate::common::{Sandbox, failing_seeds, random_letters, reverse_complement, until};

const IN_OUT: [&str; 17] = [
    "contigs.fa",
    "scaffolds.fa",
    "scaffolds.agp",
    "contigs.tsv",
    "alternates.fa",
    "graph.gfa",
    "spectrum.tsv",
    "run.json",
    "report.html",
    "thresh_mqc.json",
    "manifest.json",
    "thresh-assembly.json",
    "contigs.fa.partial",
    ".serving",
    ".draft-1-ab-contigs.fa",
    ".draft-notes",
    "part-0-0000-contigs.fa",
];
const IN_STATE: [&str; 8] = [
    "secret",
    "peers",
    "launch.json",
    "node-0/reads.fq",
    "job-0000000000000001/node-2/reads.fq",
    "node-7/batches-1-1",
    "node-logs/monday",
    "rendezvous-1/minutes",
];

/// Every file that the reference may write, but its receipt. The contigs come first.
const RESULTS: [&str; 7] =
    ["contigs.fa", "spectrum.tsv", "graph.gfa", "alternates.fa", "contigs.tsv", "scaffolds.fa", "scaffolds.agp"];
type Files = [Option<Vec<u8>>; RESULTS.len()];

/// The reference's answer for each sample and each choice of options.
static ANSWERS: LazyLock<BTreeMap<(&str, &str), Files>> = LazyLock::new(|| {
    let sandbox = with_reads(Sandbox::new());
    let answer = |(sample, options)| {
        let files = [0, 1, 2].map(|file| format!("{sample}{file}.fq"));
        sandbox
            .run(&format!("reference --force -o out {}", with_files(options, &files.each_ref().map(String::as_str))));
        let is_compared = |name: &String| RESULTS.contains(&name.as_str()) || name == "thresh-assembly.json";
        assert!(sandbox.list("out").iter().all(is_compared), "{:?} are not all compared", sandbox.list("out"));
        ((sample, options), RESULTS.map(|name| fs::read(sandbox.path("out").join(name)).ok()))
    };
    let answers: BTreeMap<_, Files> =
        SAMPLES.iter().flat_map(|&sample| OPTIONS.map(|options| (sample, options))).map(answer).collect();
    let has_gap =
        |[.., scaffolds, _]: &&Files| scaffolds.as_ref().is_some_and(|it| it.windows(2).any(|it| it == b"NN"));
    assert_eq!(answers.values().filter(has_gap).count(), SAMPLES.len(), "each sample's pairs must make a scaffold");
    answers
});

/// How often each kind of ending was seen, to show that the sequences reach them all.
static TALLY: Mutex<BTreeMap<(&str, &str), usize>> = Mutex::new(BTreeMap::new());

fn with_reads(sandbox: Sandbox) -> Sandbox {
    let mut rng = Rng::with_seed(1);
    for sample in SAMPLES {
        let genome = random_letters(&mut rng, 3000);
        // No read touches the middle of the genome, so only a scaffold crosses it.
        let is_read = |start: usize| !(1400..1540).contains(&start);
        let mut pair = |_| loop {
            let (first, apart) = (rng.usize(..2560), rng.usize(260..340));
            if is_read(first) && is_read(first + apart) {
                let mates = [genome[first..][..100].to_owned(), reverse_complement(&genome[first + apart..][..100])];
                break mates.map(|mate| format!("@r\n{mate}\n+\n{}\n", "I".repeat(100))).concat();
            }
        };
        (0..3)
            .for_each(|file| sandbox.write(&format!("{sample}{file}.fq"), (0..150).map(&mut pair).collect::<String>()));
    }
    sandbox.write("cut.fq", &sandbox.read("a0.fq")[..20_000]);
    ["empty_1U.fq", "void_2U.fq"].iter().for_each(|name| sandbox.write(name, ""));
    sandbox
}

struct Sequence {
    sandbox: Sandbox,
    state_dir: &'static str,
    /// The content of each of the user's files, by its path.
    users_files: BTreeMap<String, String>,
    /// The jobs whose state may still be in the state folder.
    leftovers: BTreeSet<Job>,
    /// The local jobs among them that were killed, and have not succeeded since.
    interrupted: BTreeSet<Job>,
    commands: Vec<Command>,
    neighbour: Option<Neighbour>,
    /// What was left of an assembly when the user took its contigs, until another takes its place.
    rest: Option<Files>,
}

impl Sequence {
    /// There is a neighbour if `users` are given.
    fn run(seed: u64, users: Option<&TwoUsers>) {
        let (sandbox, mut rng) = (with_reads(users.map_or_else(Sandbox::new, TwoUsers::sandbox)), Rng::with_seed(seed));
        let users_files = sandbox.list("").into_iter().map(|name| (name.clone(), sandbox.read(&name))).collect();
        let state_dir = rng.choice(["out/state", "out/state", "scratch", "out", "."]).unwrap();
        let neighbour = users.map(|_| Neighbour::move_in(&sandbox, state_dir, seed));
        let (leftovers, interrupted, commands) = Default::default();
        let mut sequence =
            Self { sandbox, state_dir, users_files, leftovers, interrupted, commands, neighbour, rest: None };
        let plants = rng.bool() && users.is_none();
        for step in 0..rng.usize(4..8) {
            if plants && (step == 0 || rng.u8(..4) == 0) {
                sequence.plant(&mut rng);
            }
            let command = Command::random(&mut rng, sequence.commands.last());
            sequence.step(command, &format!("seed {seed}, step {step}"));
            // The user may take the contigs out of OUT. The rest is then still replaced only under --force.
            if rng.u8(..4) == 0 && sequence.result("contigs.fa").is_some() {
                fs::remove_file(sequence.sandbox.path("out/contigs.fa")).unwrap();
                sequence.rest = Some(sequence.results());
            }
            if rng.bool() {
                sequence.move_away_files_in_the_way_of(&command);
                sequence.neighbour.iter_mut().for_each(Neighbour::clear_the_way);
            }
        }
    }

    /// Puts files of the user's under some of the names that are free.
    fn plant(&mut self, rng: &mut Rng) {
        let in_state = IN_STATE.map(|name| format!("{}/{name}", self.state_dir));
        for name in IN_OUT.map(|name| format!("out/{name}")).into_iter().chain(in_state) {
            // It is also a valid secret, which thresh may use but not delete.
            let (path, content) = (self.sandbox.path(&name), random_letters(rng, 64));
            if rng.u8(..12) == 0 && !path.exists() {
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(&path, &content).unwrap();
                fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).unwrap();
                self.users_files.insert(name, content);
            }
        }
    }

    /// Does what the refusal advises, so that later commands get further.
    fn move_away_files_in_the_way_of(&mut self, command: &Command) {
        for name in self.users_files_in_the_way_of(command) {
            fs::remove_file(self.sandbox.path(&name)).unwrap();
            self.users_files.remove(&name);
        }
    }

    fn users_files_in_the_way_of(&self, command: &Command) -> Vec<String> {
        let in_out = command.files_in_out().into_iter().map(|name| format!("out/{name}"));
        let in_state = command.files_in_state().into_iter().map(|name| format!("{}/{name}", self.state_dir));
        in_out.chain(in_state).filter(|name| self.users_files.contains_key(name)).collect()
    }

    fn step(&mut self, command: Command, context: &str) {
        self.commands.push(command);
        let context = format!("{context}, with --state-dir {}, after {:#?}", self.state_dir, self.commands);
        let context = match &mut self.neighbour {
            Some(neighbour) => format!("{context}, beside a neighbour who did {:#?}", neighbour.meddle(&self.sandbox)),
            None => context,
        };
        self.let_a_killed_swap_be_undone();
        let before = self.assembly();
        let must_succeed = command.input.is_sound() && !self.clashes(&command, before.is_some() || self.rest.is_some());
        let run = || command.run(&self.sandbox, self.state_dir);
        let ending = match &self.neighbour {
            Some(neighbour) => neighbour.lurk_during(&self.sandbox, run, &context),
            None => run(),
        };

        for (name, content) in &self.users_files {
            assert!(fs::read(self.sandbox.path(name)).is_ok_and(|it| it == content.as_bytes()), "{name}: {context}");
        }
        let is_whole = |files: &Files| self.commands.iter().any(|command| self.is_answer_to(command, files));
        let at_once = self.assembly();
        assert!(at_once.as_ref().is_none_or(is_whole), "OUT holds no whole assembly at once: {context}");
        if ending.was_killed {
            self.let_a_killed_swap_be_undone();
        }
        let after = self.assembly();
        assert!(after.is_some() || before.is_none() || self.neighbour.is_some(), "both assemblies are lost: {context}");
        assert!(after.as_ref().is_none_or(is_whole), "OUT holds no whole assembly: {context}");
        let is_right = command.input.is_sound() && after.as_ref().is_some_and(|it| self.is_answer_to(&command, it));
        assert!(is_right || !ending.any_succeeded, "exit 0 without the right contigs: {context}");
        // A local job that was killed just after it had published may be resumed, and then gives the same bytes.
        let is_refused_or_resumed = !ending.any_succeeded || self.interrupted.contains(&command.job());
        assert!(before.is_none() || command.force || before == after && is_refused_or_resumed, "no --force: {context}");
        assert!(ending.any_succeeded || ending.was_killed || before == after, "a failure changed OUT: {context}");
        assert!(ending.all_succeeded || ending.was_killed || !must_succeed, "it should have succeeded: {context}");
        if let Some(rest) = &self.rest {
            // A job that has kept its state may publish its own assembly again.
            let is_kept = rest[1..] == self.results()[1..];
            assert!(is_kept || command.force, "no --force for the rest of an assembly: {context}");
            self.rest.take_if(|_| after.is_some());
        }
        if command.start != Start::Reference && command.input != Input::Pipe {
            let passes = command.passes_check(&self.sandbox);
            assert!(if passes { is_right } else { !ending.all_succeeded }, "`check` says {passes}: {context}");
        }

        if command.start != Start::Reference {
            self.leftovers.insert(command.job());
        }
        if ending.any_succeeded {
            self.interrupted.remove(&command.job());
        } else if ending.was_killed && matches!(command.start, Start::Local(_)) {
            self.interrupted.insert(command.job());
        }
        if !self.sandbox.node_folders(self.state_dir).iter().any(|it| it.join("record.json").exists()) {
            self.leftovers.clear();
            self.interrupted.clear();
        }
        let kind = match (ending.all_succeeded, ending.was_killed) {
            (true, _) if before.is_some() => "replaced an assembly",
            (true, _) => "succeeded",
            (_, true) if before.is_some() && at_once.is_none() => "killed in the swap",
            (_, true) => "killed",
            _ if command.input.is_sound() => "refused",
            _ => "bad input",
        };
        *TALLY
            .lock()
            .entry((if self.neighbour.is_some() { "with a neighbour" } else { "alone" }, kind))
            .or_default() += 1;
    }

    /// Any command does that, and this one does nothing else.
    fn let_a_killed_swap_be_undone(&self) {
        let mut names = fs::read_dir(self.sandbox.path("out")).into_iter().flatten().flatten();
        if names.any(|it| it.file_name().to_string_lossy().ends_with("-swap")) {
            until("the killed processes have ended", || self.sandbox.processes().is_empty());
            self.sandbox.command("check -o out a0.fq").output().unwrap();
        }
    }

    /// Whether thresh has a documented reason to refuse the command.
    fn clashes(&self, command: &Command, is_finished: bool) -> bool {
        // Under --peers, --force does not give up the saved reads of a pipe, however many peers there are now.
        let is_discarded = |&(start, _, input, _): &Job| {
            let has_peers_pipe = matches!(start, Start::Peers(_)) && matches!(input, Input::Pipe | Input::EmptyPipe);
            command.force && !(matches!(command.start, Start::Peers(_)) && has_peers_pipe)
        };
        let is_in_the_way = |job: &Job| *job != command.job() && !is_discarded(job);
        let has_other_state = command.start != Start::Reference && self.leftovers.iter().any(is_in_the_way);
        let is_blocked = self.neighbour.as_ref().is_some_and(Neighbour::is_in_the_way);
        is_blocked
            || !self.users_files_in_the_way_of(command).is_empty()
            || has_other_state
            || is_finished && !command.force
    }

    /// A file in OUT, unless it is the user's or the neighbour's.
    fn result(&self, name: &str) -> Option<Vec<u8>> {
        let name = format!("out/{name}");
        let is_thresh = !self.users_files.contains_key(&name) && !neighbour::owns(&self.sandbox.path(&name));
        is_thresh.then(|| fs::read(self.sandbox.path(&name)).ok())?
    }

    fn results(&self) -> Files {
        RESULTS.map(|name| self.result(name))
    }

    /// What OUT holds, if it looks finished.
    fn assembly(&self) -> Option<Files> {
        let Some(manifest) = self.result("manifest.json") else {
            return self.result("contigs.fa").map(|_| self.results());
        };
        assert!(
            RESULTS.iter().all(|&name| name == "spectrum.tsv" || self.result(name).is_none()),
            "two assemblies are mixed"
        );
        let manifest: serde_json::Value = serde_json::from_slice(&manifest).unwrap();
        let part = |part: &serde_json::Value| self.result(part["copies"][0]["file"].as_str()?);
        let whole = |name: &str| manifest[name]["parts"].as_array()?.iter().map(part).collect::<Option<Vec<_>>>();
        Some(RESULTS.map(|name| whole(name).map(|parts| parts.concat()).or_else(|| self.result(name))))
    }

    /// Whether these files, and the reports beside them, are what the command must give.
    fn is_answer_to(&self, command: &Command, files: &Files) -> bool {
        let has_right_reports = match self.result("run.json") {
            None => command.start == Start::Reference && self.result("report.html").is_none(),
            Some(run) => {
                let run: serde_json::Value = serde_json::from_slice(&run).unwrap();
                let crc32 = files[0].as_deref().map(crc32fast::hash);
                command.start != Start::Reference
                    && run["contigs_crc32"].as_u64() == crc32.map(u64::from)
                    && self.result("report.html").is_some()
            }
        };
        *files == ANSWERS[&(command.sample, command.options)] && has_right_reports
    }
}

#[test]
fn no_sequence_of_commands_harms_a_file_or_reports_a_false_success() {
    let users = TwoUsers::if_root();
    let failed = failing_seeds("THRESH_SEQUENCES", "0..40", |seed| {
        Sequence::run(seed, None);
        users.iter().for_each(|users| Sequence::run(seed, Some(users)));
    });
    println!("commands: {:?}", TALLY.lock());
    assert_eq!(failed, [0; 0], "these seeds have failed");
}
