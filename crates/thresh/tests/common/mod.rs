//! Runs the real binary in a folder of its own.

#![allow(dead_code, reason = "each test binary uses its own part of this")]

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Output};

/// A temporary folder, in which commands are run and file names are meant.
pub struct Bench(tempfile::TempDir);

/// A process that does not outlive its test.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Bench {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// `thresh`, with arguments that are split at white space.
    pub fn command(&self, args: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_thresh"));
        command.args(args.split_whitespace()).current_dir(self.0.path());
        command
    }

    pub fn start(&self, args: &str) -> Running {
        Running(self.command(args).spawn().unwrap())
    }

    /// Gives the standard output of a command that must succeed.
    pub fn run(&self, args: &str) -> String {
        let Output { status, stdout, stderr } = self.command(args).output().unwrap();
        assert!(status.success(), "thresh {args}: {status}\n{}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap()
    }

    /// Gives the standard error of a command that must fail.
    pub fn fail(&self, args: &str) -> String {
        let Output { status, stderr, .. } = self.command(args).output().unwrap();
        let stderr = String::from_utf8_lossy(&stderr).into_owned();
        assert!(matches!(status.code(), Some(1 | 2)), "thresh {args}: {status}\n{stderr}");
        stderr
    }

    /// Waits for a job to make a file.
    pub fn wait_for(&self, name: &str, job: &mut Running) {
        while !self.path(name).exists() {
            assert!(job.0.try_wait().unwrap().is_none() || self.path(name).exists(), "the job ended without {name}");
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
    }

    pub fn write(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.path(name), content).unwrap();
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap_or_else(|error| panic!("{name}: {error}"))
    }

    pub fn json(&self, name: &str) -> serde_json::Value {
        serde_json::from_str(&self.read(name)).unwrap()
    }

    /// Simulates into `reads/`, and gives the files' names.
    pub fn simulate(&self, args: &str) -> Vec<String> {
        self.run(&format!("simulate -t 2 -o reads {args}"));
        let names = fs::read_dir(self.path("reads")).unwrap().map(|entry| entry.unwrap().file_name());
        let mut names: Vec<_> = names.map(|name| format!("reads/{}", name.display())).collect();
        names.retain(|name| name.contains(".fq"));
        names.sort();
        names
    }

    /// Checks that two output folders hold the same results, byte for byte.
    pub fn assert_same(&self, found: &str, expected: &str, context: &str) {
        for name in ["contigs.fa", "spectrum.tsv", "graph.gfa"] {
            let [found, expected] = [found, expected].map(|out| fs::read(self.path(out).join(name)).ok());
            assert!(expected.is_some() || name == "graph.gfa", "there is no {name} to compare with");
            assert!(found == expected, "{name} differs: {context}");
        }
    }

    /// The live processes that were started in this folder.
    pub fn processes(&self) -> Vec<u32> {
        let folder = self.0.path().canonicalize().unwrap();
        let pids = fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        pids.filter(|pid| fs::read_link(format!("/proc/{pid}/cwd")).is_ok_and(|cwd| cwd == folder)).collect()
    }
}

pub fn random_letters(rng: &mut fastrand::Rng, len: usize) -> String {
    (0..len).map(|_| ['A', 'C', 'G', 'T'][rng.usize(..4)]).collect()
}

pub fn reverse_complement(letters: &str) -> String {
    letters.chars().rev().map(|letter| "ACGT".find(letter).map_or(letter, |at| ['T', 'G', 'C', 'A'][at])).collect()
}

pub fn gzip(text: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    std::io::Write::write_all(&mut encoder, text).unwrap();
    encoder.finish().unwrap()
}
