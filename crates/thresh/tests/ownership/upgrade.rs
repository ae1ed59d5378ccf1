//! What an earlier release has saved opens whole. `tests/upgrade/README.md` says what that is.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::ops::Deref;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use thresh_cluster::{BatchDigests, Client, SavedJob};
use thresh_files::MarkedFolder;
use thresh_transport::{Endpoint, Secret};

use crate::common::{Running, Sandbox, peer_addresses};

/// The archive of what one release has saved.
type Release = &'static [u8];

const FIRST: Release = include_bytes!("../../../../tests/upgrade/4f0f696.tar.zst");
const SECOND: Release = include_bytes!("../../../../tests/upgrade/4d8eec97.tar.zst");
const THIRD: Release = include_bytes!("../../../../tests/upgrade/a0476b4d.tar.zst");
const FOURTH: Release = include_bytes!("../../../../tests/upgrade/714e4fe5.tar.zst");
const OPTIONS: &str = "-k 21 --min-count 1 --min-contig-len 1";
const JOB: &str = "assemble -k 21 --min-count 1 --min-contig-len 1 --batch-size 1K --memory 600M";
const LOCAL: &str = "--nodes 2 -t 2 --host n0";
const FILES: &str = "single.fq -1 left.fq.gz -2 right.fq.gz --interleaved both.fq --mate-pairs far1.fq,far2.fq";
const STREAMS: &str = "--stream closed --stream open";
/// The batches of the stream `open` that the release has acknowledged.
const ACKNOWLEDGED: u64 = 2;

/// One case of the archive, in the place where it was made.
struct Case {
    sandbox: Sandbox,
    /// Keeps other tests out of that place.
    _lock: File,
}

impl Deref for Case {
    type Target = Sandbox;

    fn deref(&self) -> &Sandbox {
        &self.sandbox
    }
}

impl Case {
    fn unpack(release: Release, case: &str) -> Self {
        let name = format!("thresh-upgrade-{case}");
        let lock_file = format!("/tmp/{name}.lock");
        let lock = File::create_new(&lock_file).or_else(|_| File::open(&lock_file)).unwrap();
        lock.lock().unwrap();
        // A test that was killed may have left it.
        let _ = fs::remove_dir_all(format!("/tmp/{name}"));
        let folder = tempfile::Builder::new().prefix(&name).rand_bytes(0).tempdir_in("/tmp").unwrap();
        let arguments = ["-x", "-p", "--no-same-owner", "-f", "-", "-C", "/tmp", &name];
        let mut tar = Command::new("tar").args(arguments).stdin(Stdio::piped()).spawn().unwrap();
        tar.stdin.take().unwrap().write_all(&zstd::decode_all(release).unwrap()).unwrap();
        assert!(tar.wait().unwrap().success());
        let case = Self { sandbox: Sandbox::in_folder(folder), _lock: lock };
        case.give_scratch_to_this_user();
        case
    }

    /// The name of a task's scratch folder has its user's id.
    fn give_scratch_to_this_user(&self) {
        for host in self.list("").into_iter().filter(|it| it.starts_with("host-")) {
            for name in self.list(&host) {
                let own = name.replace("thresh-0-", &format!("thresh-{}-", rustix::process::getuid().as_raw()));
                fs::rename(self.path(&host).join(name), self.path(&host).join(own)).unwrap();
            }
        }
    }

    /// Has the reference assemble these reads and those of the closed stream.
    fn expect(&self, reads: &str) {
        self.run(&format!("reference {OPTIONS} -o expected -1 closed1.fq -2 closed2.fq {reads}"));
    }

    /// Leaves a job only its saved batches of [`FILES`].
    fn remove_files(&self) {
        let files = FILES.split([' ', ',']).filter(|it| it.contains(".fq"));
        files.for_each(|name| fs::remove_file(self.path(name)).unwrap());
    }

    fn start_tasks(&self, step: usize, args: &str) -> Vec<Running> {
        let tasks = self.tasks(step, &[0, 1, 2], &format!("{JOB} -t 1 {args}"));
        tasks.into_iter().map(|mut task| self.spawn(&mut task)).collect()
    }

    fn start_peers(&self) -> Vec<Running> {
        let peers = peer_addresses(3).join(",");
        let start = |(rank, reads)| {
            let own = format!("--rank {rank} --host n{rank} --state-dir host-{rank} {reads}");
            let args = format!("{JOB} -t 1 -o out --peers {peers} --job-name s1 --secret-file secret {STREAMS} {own}");
            let mut node = self.spawn(self.command(&args).stdin(Stdio::piped()));
            let mut input = node.0.stdin.take().unwrap();
            input.write_all(self.read("pipe.fq").as_bytes()).unwrap();
            node
        };
        [FILES, "/dev/stdin", ""].into_iter().enumerate().map(start).collect()
    }

    /// Tells the states apart that a fault can leave. Drafts, locks and the like do not count.
    fn sizes_of_state(&self) -> BTreeSet<String> {
        let mut find = Command::new("find");
        find.args([
            ".",
            "-type",
            "f",
            "(",
            "-path",
            "*node-*",
            "-o",
            "-path",
            "*lineage-*",
            "-o",
            "-path",
            "*hosts*",
            ")",
        ]);
        let found = find.args(["!", "-name", ".draft-*", "!", "-name", ".thresh-lock-*", "-printf", "%p %s\\n"]);
        String::from_utf8(found.current_dir(self.path("")).output().unwrap().stdout)
            .unwrap()
            .lines()
            .map(str::to_owned)
            .collect()
    }

    /// Shows that the open stream is still bound to its reads, and finishes it without sending any acknowledged batch again.
    fn finish_open_stream(&self, state: &str, secret: &str, members: usize) {
        let contact = format!("--state-dir {state} --secret-file {secret}");
        self.wait_for_members(&contact, members);
        assert!(self.fail(&format!("submit {contact} --stream open other.fq")).contains("with other reads"));

        let batches = Mutex::new(Vec::new());
        thresh_reads::for_each_batch_of("open", self.read("open.fq").as_bytes(), 1 << 10, 1, |ordinal, batch| {
            batches.lock().push((ordinal, batch));
            Ok::<_, thresh_reads::InputError>(())
        })
        .unwrap();
        let listing = self.read(&format!("{state}/peers"));
        let peers = Vec::from_iter(listing.lines().take_while(|it| !it.starts_with('#')).map(str::to_owned));
        thresh_cluster::declare_version(thresh_version::VERSION);
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let endpoint = Arc::new(Endpoint::new(&Secret::load(&self.path(secret)).unwrap()));
            let client = Client::new(endpoint, None, &peers, Duration::from_secs(120));
            let (stream, mut digests) = (client.stream("open").await.unwrap(), BatchDigests::default());
            for (ordinal, batch) in batches.into_inner() {
                digests.insert(ordinal, batch.digest());
                if ordinal >= ACKNOWLEDGED {
                    stream.submit(ordinal, &batch).await.unwrap();
                }
            }
            stream.close(&digests).await.unwrap();
        });
    }

    #[track_caller]
    fn assert_succeeds(&self, processes: impl IntoIterator<Item = Running>, out: &str) {
        processes.into_iter().for_each(|mut it| assert_eq!(it.0.wait().unwrap().code(), Some(0)));
        self.assert_same(out, "expected", "after the upgrade");
    }
}

fn a_local_job_resumes_from_its_saved_reads_alone(release: Release) {
    let case = Case::unpack(release, "local");
    case.expect(&format!("{FILES} pipe.fq open.fq"));
    case.remove_files();
    let mut command = case.command(&format!("{JOB} {LOCAL} -o out {FILES} {STREAMS} /dev/stdin --use-saved-pipes"));
    let job = case.spawn(command.stdin(Stdio::null()));
    case.finish_open_stream("out/state", "out/state/secret", 2);
    case.assert_succeeds([job], "out");
    assert!(!case.path("out/state").exists());
}

/// A command fails or is killed at each of its calls in turn, and loses what it has not synced. The next must lose nothing.
fn cut_the_upgrade_short(name: &str, kills: bool) {
    let (is_local, mut states) = (name == "local", BTreeSet::new());
    let args =
        format!("-o out {FILES} {STREAMS} {}", if is_local { "/dev/stdin --use-saved-pipes" } else { "--job-name s1" });
    for call in 1.. {
        let case = Case::unpack(FIRST, name);
        let folders = Vec::from_iter(case.list("").into_iter().filter(|it| case.path(it).is_dir()));
        folders.iter().for_each(|it| case.take_for_synced(it));
        // At the latest, it finds that the job has another number of nodes, or gives up waiting for the other tasks.
        let mut first = match is_local {
            true => case.command(&format!("{JOB} --nodes 1 {args}")),
            false => case.tasks(1, &[0, 1, 2], &format!("{JOB} -t 1 --pause-limit 0 {args}")).remove(0),
        };
        assert!(!case.add_fault(&mut first, call, kills).output().unwrap().status.success());
        if !case.has_met_fault() {
            break;
        }
        folders.iter().for_each(|it| case.empty_unsynced_files(it));
        if !states.insert(case.sizes_of_state()) {
            continue;
        }
        case.expect(&format!("{FILES} open.fq {}", if is_local { "pipe.fq" } else { "" }));
        case.remove_files();
        let job = match is_local {
            true => vec![case.spawn(case.command(&format!("{JOB} {LOCAL} {args}")).stdin(Stdio::null()))],
            false => case.start_tasks(2, &args),
        };
        case.finish_open_stream("out/state", "out/state/secret", if is_local { 2 } else { 3 });
        case.assert_succeeds(job, "out");
    }
    assert!(states.len() > 10, "the faults have left only {} different states", states.len());
}

#[test]
fn a_local_upgrade_that_is_killed_at_any_point_loses_nothing() {
    cut_the_upgrade_short("local", true);
}

#[test]
fn an_upgrade_under_srun_that_is_killed_at_any_point_loses_nothing() {
    cut_the_upgrade_short("srun", true);
}

/// The folders are as the release leaves them once a job without a manifest has displaced that of the fixture.
#[test]
fn a_job_that_another_had_displaced_gets_a_folder_of_its_own() {
    let case = Case::unpack(FIRST, "two-jobs");
    for node in ["out/state/node-0", "out/state/node-1"].map(|it| case.path(it)) {
        fs::rename(node.join("manifest-0"), node.join("displaced-0123456789abcdef")).unwrap();
        fs::remove_file(node.join("manifest-1")).unwrap();
    }
    let command = format!("{JOB} -o out --job-name second {STREAMS} single.fq --use-saved-pipes");
    assert!(case.fail(&format!("{command} --nodes 1")).contains("has 2 nodes"));
    let jobs = case.list("out/state").into_iter().map(|name| format!("out/state/{name}"));
    let displaced = Vec::from_iter(jobs.filter(|it| case.path(it).join("node-0/manifest-0").exists()));
    assert_eq!(displaced.len(), 1);

    case.expect("open.fq single.fq");
    let job = case.start(&format!("{command} {LOCAL} --state-dir {}", displaced[0]));
    case.wait_for_members("-o out", 2);
    // The manifest may be the one from before the closing, but the batches are bound in any case.
    assert!(case.fail("submit -o out --stream closed other.fq").contains("other reads"));
    case.run("submit -o out --stream closed -1 closed1.fq -2 closed2.fq");
    case.finish_open_stream("out/state", "out/state/secret", 2);
    case.assert_succeeds([job], "out");
}

/// Node 0 has seen the job succeed and has deleted its folder, and the others have missed that.
#[test]
fn a_job_of_peers_that_has_finished_is_not_revived() {
    let case = Case::unpack(FIRST, "peers");
    let folder = MarkedFolder::at(case.path("host-0/node-0"));
    let key = folder.mark().unwrap().unwrap().job;
    let id = SavedJob::read(&folder.open_to_read().unwrap(), key).unwrap().unwrap().id;
    let start = format!(".thresh-finished-{key:04x}-0000-{id:04x}-");
    case.write(&format!("host-0/{start}{:08x}-job", crc32fast::hash(format!("{start}job").as_bytes())), "");
    fs::remove_dir_all(folder.path()).unwrap();

    case.run(&format!("reference {OPTIONS} -o expected {FILES} pipe.fq other.fq open.fq"));
    let nodes = case.start_peers();
    case.wait_for_members("--state-dir host-0 --secret-file secret", 3);
    for (stream, reads) in [("closed", "open.fq"), ("open", "other.fq")] {
        case.run(&format!("submit --state-dir host-0 --secret-file secret --stream {stream} {reads}"));
    }
    case.assert_succeeds(nodes, "out");
}

fn peers_resume_and_compare_their_files_and_pipes(release: Release) {
    let case = Case::unpack(release, "peers");
    case.expect(&format!("{FILES} pipe.fq open.fq"));
    let nodes = case.start_peers();
    case.finish_open_stream("host-0", "secret", 3);
    case.assert_succeeds(nodes, "out");
    (0..3).for_each(|host| assert!(!case.path(&format!("host-{host}")).exists()));
}

fn a_job_of_srun_resumes_from_its_saved_reads_alone(release: Release) {
    let case = Case::unpack(release, "srun");
    case.expect(&format!("{FILES} open.fq"));
    case.remove_files();
    let tasks = case.start_tasks(1, &format!("-o out --job-name s1 {FILES} {STREAMS}"));
    case.finish_open_stream("out/state", "out/state/secret", 3);
    case.assert_succeeds(tasks, "out");
    assert!(!case.path("out/state").exists());
    (0..3).for_each(|host| assert_eq!(case.list(&format!("host-{host}")), [""; 0]));
}

fn a_job_of_srun_resumes_with_a_new_host_after_its_command_was_given_without_srun(release: Release) {
    let (case, args) = (Case::unpack(release, "srun"), format!("{JOB} -t 1 -o out --job-name s1 {FILES} {STREAMS}"));
    case.expect(&format!("{FILES} open.fq"));
    assert!(case.fail(&format!("{args} --nodes 2")).contains("under srun"));
    let tasks = Vec::from_iter(case.tasks(1, &[0, 1, 3], &args).into_iter().map(|mut task| case.spawn(&mut task)));
    case.finish_open_stream("out/state", "out/state/secret", 3);
    case.assert_succeeds(tasks, "out");
}

fn each_of_two_jobs_in_one_state_folder_resumes_with_its_own_reads(release: Release) {
    let case = Case::unpack(release, "two-jobs");
    for (name, file) in [("first", ""), ("second", "single.fq")] {
        case.expect(&format!("--force open.fq {file}"));
        let job = case.start(&format!("{JOB} {LOCAL} -o out --force --job-name {name} {STREAMS} {file}"));
        case.finish_open_stream("out/state", "out/state/secret", 2);
        case.assert_succeeds([job], "out");
    }
    assert!(!case.path("out/state").exists());
}

/// A file is read as the reference reads it today. A stream or a pipe goes on as its acknowledged batches were read.
#[test]
fn text_that_the_release_read_differently_is_counted_once() {
    let case = Case::unpack(FIRST, "legacy-text");
    let text = case.read("legacy.fq");
    let piped = &text[text.find("@legacy26").unwrap()..];
    case.write("as-read.fq", format!("{text}{piped}").replace('U', "N").replace(['h', 'B'], "I"));
    case.expect("legacy-file.fq as-read.fq");
    let mut command = case.command(&format!("{JOB} {LOCAL} -o out --job-name s1 {STREAMS} legacy-file.fq /dev/stdin"));
    let mut job = case.spawn(command.stdin(Stdio::piped()));
    job.0.stdin.take().unwrap().write_all(piped.as_bytes()).unwrap();
    case.wait_for_members("-o out", 2);
    case.run("submit -o out --stream open legacy.fq");
    case.assert_succeeds([job], "out");
}

fn kept_reads_are_assembled_again_and_no_checkpoint_of_the_release_is_used(release: Release) {
    let case = Case::unpack(release, "kept");
    case.run(&format!("reference {OPTIONS} -o expected {FILES}"));
    case.remove_files();
    let job = case.start(&format!("{JOB} {LOCAL} -o out --force --state-dir state {FILES}"));
    case.assert_succeeds([job], "out");
    let phases = case.json("out/run.json")["phases"].to_string();
    assert!(phases.contains("\"count\""), "{phases}");
    assert!(case.node_folders("state").iter().any(|it| crate::common::layout::has_batches(it)));
}

fn reads_that_srun_has_kept_evaluate_the_assembly_of_the_release(release: Release) {
    let case = Case::unpack(release, "kept-by-srun");
    let reads = FILES.replace("--mate-pairs far1.fq,", "-1 far1.fq -2 ");
    let evaluate = format!("evaluate --assembly out/contigs.fa -k 21 --batch-size 1K --memory 600M -t 1 {reads}");
    case.run(&format!("{evaluate} -o expected"));
    case.remove_files();
    let tasks = case.tasks(1, &[0, 1, 2], &format!("{evaluate} --state-dir state -o found"));
    let tasks = Vec::from_iter(tasks.into_iter().map(|mut task| case.spawn(&mut task)));
    tasks.into_iter().for_each(|mut it| assert_eq!(it.0.wait().unwrap().code(), Some(0)));
    for name in ["spectrum.tsv", "sequences.tsv", "errors.bed"] {
        assert_eq!(case.read(&format!("found/{name}")), case.read(&format!("expected/{name}")));
    }
}

fn the_out_of_the_release_is_known_as_an_assembly_and_a_users_edit_as_theirs(release: Release) {
    let case = Case::unpack(release, "kept");
    let (contigs, command) = (case.read("out/contigs.fa"), format!("{JOB} {LOCAL} -o out --unitigs single.fq"));
    assert!(case.fail(&command).contains("--force"));
    case.write("out/contigs.fa", contigs.replace("ACG", "ACT"));
    assert!(case.fail(&format!("{command} --force")).contains("contigs.fa"));
    case.write("out/contigs.fa", contigs);

    case.run(&format!("reference {OPTIONS} -o expected --unitigs single.fq"));
    case.assert_succeeds([case.start(&format!("{command} --force"))], "out");
}

/// Turns each function into a module with one test for each of the releases.
macro_rules! for_releases {
    ($releases:tt: $($test:ident),* $(,)?) => { $(for_releases!(@each $test $releases);)* };
    (@each $test:ident [$($name:ident = $release:ident),*]) => {
        mod $test {
            $(#[test]
            fn $name() {
                super::$test(super::$release);
            })*
        }
    };
}

for_releases!(
    [after_4f0f696 = FIRST, after_4d8eec97 = SECOND, after_a0476b4d = THIRD, after_714e4fe5 = FOURTH]:
    a_local_job_resumes_from_its_saved_reads_alone,
    peers_resume_and_compare_their_files_and_pipes,
    a_job_of_srun_resumes_from_its_saved_reads_alone,
    a_job_of_srun_resumes_with_a_new_host_after_its_command_was_given_without_srun,
    each_of_two_jobs_in_one_state_folder_resumes_with_its_own_reads,
    kept_reads_are_assembled_again_and_no_checkpoint_of_the_release_is_used,
    reads_that_srun_has_kept_evaluate_the_assembly_of_the_release,
    the_out_of_the_release_is_known_as_an_assembly_and_a_users_edit_as_theirs,
);

for_releases!(
    [after_4d8eec97 = SECOND, after_a0476b4d = THIRD, after_714e4fe5 = FOURTH]:
    reads_that_srun_has_kept_in_the_tmpdir_of_each_host_are_assembled_again,
    a_closed_stream_and_a_pipe_that_were_kept_are_assembled_again,
    tables_and_a_matrix_are_read_and_merged_with_new_tables,
);

#[test]
fn a_state_that_was_moved_to_out_is_resumed_and_cleared_away() {
    for (name, state) in [("stopped", ""), ("stopped-in-part", "--state-dir state")] {
        let case = Case::unpack(FOURTH, name);
        assert!(case.node_folders("out/state").len() >= 2);
        case.run(&format!("reference {OPTIONS} -o expected {FILES}"));
        case.remove_files();
        case.assert_succeeds(case.start_tasks(1, &format!("-o out {state} {FILES}")), "out");
        assert!(!case.path("out/state").exists() && case.node_folders("state").is_empty(), "{}", case.logs());
    }
}

#[test]
fn an_open_stream_of_the_second_release_refuses_a_file_that_lacks_its_last_mate() {
    let case = Case::unpack(SECOND, "srun");
    let _tasks = case.start_tasks(1, &format!("-o out --job-name s1 {FILES} {STREAMS}"));
    case.wait_for_members("-o out", 3);
    let pairs = case.read("both.fq");
    case.write("cut.fq", String::from_iter(pairs.split_inclusive('\n').take(12)));
    let refusal = case.fail("submit -o out --stream open --interleaved cut.fq");
    assert!(refusal.contains("the only one without a mate"), "{refusal}");
}

#[test]
fn kept_long_reads_are_still_long_reads() {
    let (case, reads) = (Case::unpack(THIRD, "kept-long-reads"), format!("{FILES} --long-reads long.fa"));
    case.run(&format!("reference {OPTIONS} -o expected {reads}"));
    case.remove_files();
    fs::remove_file(case.path("long.fa")).unwrap();
    case.assert_succeeds([case.start(&format!("{JOB} {LOCAL} -o out --force --state-dir state {reads}"))], "out");
}

fn reads_that_srun_has_kept_in_the_tmpdir_of_each_host_are_assembled_again(release: Release) {
    let case = Case::unpack(release, "kept-in-tmpdir");
    case.run(&format!("reference {OPTIONS} -o expected --unitigs {FILES}"));
    case.remove_files();
    case.assert_succeeds(case.start_tasks(1, &format!("-o out --force --keep-state --unitigs {FILES}")), "out");
}

#[test]
fn scratch_space_that_hangs_is_not_taken_for_empty_if_the_release_has_saved_reads_there() {
    let (case, args) = (Case::unpack(SECOND, "srun"), format!("-o out --job-name s1 {FILES} {STREAMS}"));
    case.expect(&format!("{FILES} open.fq"));
    case.write("frozen", "");
    let start = |mut task| {
        case.watch_syncs(&mut task).env("FROZEN", "/host-").env("FROZEN_WHILE", case.path("frozen"));
        case.spawn(&mut task)
    };
    let tasks = case.tasks(1, &[0, 1, 2], &format!("{JOB} -t 1 --pause-limit 8 {args}"));
    assert_eq!(crate::common::codes(tasks.into_iter().map(start).collect()), [75; 3]);
    assert!(!case.logs().contains("starts afresh"));
    let tasks = case.start_tasks(2, &args);
    case.finish_open_stream("out/state", "out/state/secret", 3);
    case.assert_succeeds(tasks, "out");
}

#[test]
fn a_job_of_srun_outlives_the_hosts_that_the_release_has_run_it_on() {
    let (case, args) = (Case::unpack(SECOND, "srun"), format!("{JOB} -t 1 -o out --job-name s1 {FILES} {STREAMS}"));
    let start = |step, hosts: [usize; 3], more: &str| {
        Vec::from_iter(
            case.tasks(step, &hosts, &format!("{args} {more}")).into_iter().map(|mut task| case.spawn(&mut task)),
        )
    };
    let tasks = start(1, [0, 1, 3], "");
    case.wait_for_members("-o out", 3);
    case.run("submit -o out --stream open --no-close open.fq");
    drop(tasks);
    let _tasks = start(2, [4, 5, 6], "--gone 0-1");
    crate::common::until("a team or a refusal", || {
        case.logs().contains("older folders") || case.status("-o out").is_some()
    });
    assert!(case.fail("submit -o out --timeout 20 --stream open other.fq").contains("with other reads"));
}

fn a_closed_stream_and_a_pipe_that_were_kept_are_assembled_again(release: Release) {
    let case = Case::unpack(release, "kept-stream");
    case.expect("--prefix again pipe.fq");
    let reads = "--stream closed /dev/stdin --use-saved-pipes";
    let mut command = case.command(&format!("{JOB} {LOCAL} -o out --force --prefix again --job-name s1 {reads}"));
    case.assert_succeeds([case.spawn(command.stdin(Stdio::null()))], "out");
}

fn tables_and_a_matrix_are_read_and_merged_with_new_tables(release: Release) {
    let case = Case::unpack(release, "panel");
    let dump = |args: &str| {
        let output = case.command(&format!("dump {args}")).output().unwrap();
        assert!(output.status.success() && !output.stdout.is_empty(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let (count, merge) = ("count -k 21 --min-count 1 -t 1", "matrix -t 1 --min-count 1");
    assert_eq!(dump("single"), case.read("single.txt"));
    assert_eq!(dump("matrix"), case.read("matrix.txt"));

    case.run(&format!("{count} -o new other.fq"));
    case.write("mixed.tsv", "single\tsingle\nother\tnew\n");
    case.run(&format!("{merge} --samples mixed.tsv -o mixed"));
    assert_eq!(dump("mixed"), case.read("matrix.txt"));
    for [old, new] in [["other", "new"], ["matrix", "mixed"]] {
        assert_eq!(dump(&format!("{old} --seqs open.fq")), dump(&format!("{new} --seqs open.fq")));
    }
}

#[test]
fn folders_of_the_first_release_that_appear_beside_an_upgraded_job_do_not_displace_it() {
    let case = Case::unpack(FIRST, "local");
    let copy =
        |paths: [&str; 2]| Command::new("cp").arg("-aTn").args(paths).current_dir(case.path("")).status().unwrap();
    let command = format!("{JOB} {LOCAL} -o out {FILES} {STREAMS} /dev/stdin --use-saved-pipes --pause-limit 20");
    copy(["out", "backup"]);
    let job = case.spawn(case.command(&command).stdin(Stdio::null()));
    case.wait_for_members("-o out", 2);
    drop(job);
    crate::common::until("the nodes to die", || case.processes().is_empty());
    copy(["backup", "out"]);
    assert!(case.fail(&command).contains("has appeared beside"));
}
