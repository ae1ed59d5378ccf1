//! A real Slurm cluster of four nodes on loopback. All of it runs as the present user and lives in one folder.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use tempfile::TempDir;

use super::Process;

const PATIENCE: Duration = Duration::from_secs(60);

const CONFIGURATION: &str = "\
ClusterName=thresh
SlurmctldHost=$(hostname -s)(127.0.0.1)
SlurmctldPort=$port
SlurmUser=$(id -un)
SlurmdUser=$(id -un)
AuthType=auth/none
CredType=cred/none
CommunicationParameters=NoInAddrAny,NoCtldInAddrAny
StateSaveLocation=$PWD/slurm/controller
SlurmdSpoolDir=$PWD/slurm/%n
SlurmctldPidFile=$PWD/slurm/controller.pid
SlurmdPidFile=$PWD/slurm/%n.pid
TaskProlog=$PWD/slurm/prolog
MailProg=/bin/true
MpiDefault=none
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SchedulerParameters=batch_sched_delay=0,sched_interval=1,sched_min_interval=0
SlurmdParameters=config_overrides
ReturnToService=2
KillWait=2
KillOnBadExit=1
NodeName=n[1-4] NodeHostname=$(hostname -s) NodeAddr=127.0.0.1 Port=[$((port + 1))-$((port + 4))] CPUs=4 RealMemory=2048
PartitionName=all Nodes=ALL Default=YES State=UP";

pub struct Slurm {
    daemons: Vec<Process>,
    folder: TempDir,
    /// The clusters of one process have the same ports.
    _turn: parking_lot::MutexGuard<'static, ()>,
}

impl Slurm {
    pub fn start() -> Self {
        static PORTS: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
        let mut slurm = Self { daemons: Vec::new(), folder: tempfile::tempdir().unwrap(), _turn: PORTS.lock() };
        slurm.run("mkdir -p scratch/n{1,2,3,4} slurm/{controller,n1,n2,n3,n4}");
        // Each host has a TMPDIR of its own, as real hosts have.
        let prolog = format!("#!/bin/sh\necho export TMPDIR={}/$SLURMD_NODENAME\n", slurm.path("scratch").display());
        fs::write(slurm.path("slurm/prolog"), prolog).unwrap();
        slurm.run("chmod +x slurm/prolog");
        let port = 20_000 + std::process::id() % 1000 * 10;
        slurm.run(&format!("port={port}; cat > slurm.conf <<END\n{CONFIGURATION}\nEND"));
        let daemons = ["slurmctld", "slurmd -N n1", "slurmd -N n2", "slurmd -N n3", "slurmd -N n4"];
        for (number, daemon) in daemons.into_iter().enumerate() {
            let log = slurm.path(&format!("slurm/daemon-{number}.log"));
            slurm.daemons.push(Process::start(&mut slurm.shell(&format!("exec {daemon} -D")), &log));
        }
        slurm.await_output("sinfo -h -t idle -o %D", |idle| idle == "4");
        slurm
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// A shell in the cluster's folder, in which `thresh` is the executable under test and `scratch` is TMPDIR.
    fn shell(&self, script: &str) -> Command {
        let executables = Path::new(env!("CARGO_BIN_EXE_thresh")).parent().unwrap().display();
        let mut shell = Command::new("bash");
        shell.args(["-euo", "pipefail", "-c", script]).current_dir(&self.folder);
        shell.env("PATH", format!("{executables}:{}:/usr/sbin", std::env::var("PATH").unwrap()));
        shell.env("SLURM_CONF", self.path("slurm.conf")).env("TMPDIR", self.path("scratch"));
        shell.env("THRESH_ADDRESS", "127.0.0.1");
        shell
    }

    /// Gives the output of a shell command that must succeed.
    #[track_caller]
    pub fn run(&self, script: &str) -> String {
        let output = self.shell(script).output().unwrap();
        assert!(output.status.success(), "`{script}` failed: {output:?}");
        String::from_utf8(output.stdout).unwrap().trim().to_owned()
    }

    /// Ends these hosts' daemons and all that they have started, so that none can tell Slurm, and marks the hosts as down.
    ///
    /// Children are killed before their parents. The kernel would wake a stopped `srun` whose parent has died, and it
    /// would then cancel its step on the other hosts.
    pub fn cut_power(&self, hosts: &str) {
        self.run(&format!(
            r#"parent() {{ awk '/^PPid/ && $2 > 1 {{ print $2 }}' /proc/$1/status || true; }}
            ours=$(grep -lzx "SLURM_CONF=$SLURM_CONF" /proc/[0-9]*/environ || true) victims=
            for host in $(scontrol show hostnames '{hosts}'); do
                victims+=" $(cat slurm/$host.pid)"
                for it in $(grep -lzx SLURMD_NODENAME=$host $ours | cut -d / -f 3); do victims+=" $it $(parent $it)"; done
            done
            kill -STOP $victims || true
            deepest_first=$(for victim in $victims; do
                depth=0 it=$victim
                while it=$(parent $it); [ -n "$it" ]; do depth=$((depth + 1)); done
                echo $depth $victim
            done | sort -rn | cut -d ' ' -f 2)
            kill -KILL $deepest_first || true
            scontrol update NodeName='{hosts}' State=DOWN Reason=test"#
        ));
    }

    /// Runs a shell command again and again until its output is as wanted.
    #[track_caller]
    pub fn await_output(&self, script: &str, is_wanted: impl Fn(&str) -> bool) {
        assert!(self.polls_successfully(script, is_wanted), "`{script}` never gave the output that was waited for");
    }

    fn polls_successfully(&self, script: &str, is_wanted: impl Fn(&str) -> bool) -> bool {
        let began = Instant::now();
        (0..).take_while(|_| began.elapsed() < PATIENCE).any(|_| {
            std::thread::sleep(Duration::from_millis(100));
            is_wanted(String::from_utf8_lossy(&self.shell(script).output().unwrap().stdout).trim())
        })
    }

    pub fn log(&self, name: &str) -> String {
        fs::read_to_string(self.path(&format!("{name}.log"))).unwrap()
    }
}

/// Ends Slurm's jobs, which would outlive its daemons.
impl Drop for Slurm {
    fn drop(&mut self) {
        if std::thread::panicking() {
            drop(
                self.shell("squeue; tail -n 30 *.log")
                    .output()
                    .map(|it| eprintln!("{}", String::from_utf8_lossy(&it.stdout))),
            );
        }
        self.polls_successfully("scancel --me; squeue -h", str::is_empty);
    }
}
