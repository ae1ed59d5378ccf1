"""A small cluster of `thresh --peers` for the scripts beside this file. It needs root.

The script runs itself again in namespaces of its own. Each node is a host with its own network namespace and folder."""
import atexit
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.dont_write_bytecode = True
CONTROL = os.environ.get("CONTROL") == "1"


def verdict(code, text):
    print(text, flush=True)
    sys.exit(code)


if "THRESH" not in os.environ:
    verdict(2, "THRESH is not set")
THRESH = os.path.abspath(os.environ["THRESH"])
if "CASE_FOLDER" not in os.environ:
    apart = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    if subprocess.run([*apart, "true"], check=False).returncode:
        verdict(2, "cannot make namespaces")
    folder = tempfile.mkdtemp()
    atexit.register(shutil.rmtree, folder, True)
    sys.exit(subprocess.run([*apart, sys.executable, "-B", *sys.argv], env={**os.environ, "CASE_FOLDER": folder}, check=False).returncode)
signal.signal(signal.SIGINT, signal.SIG_DFL)
os.chdir(os.environ["CASE_FOLDER"])
sys.excepthook = lambda *error: (sys.__excepthook__(*error), print(f"could not be set up: {error[1]}", flush=True), os._exit(2))
subprocess.run("ip link set lo up && ip link add net address 02:00:00:00:00:01 type bridge && ip addr add 10.8.0.1/24 dev net && ip link set net up", shell=True, check=True)
Path("secret").touch(0o600)
Path("secret").write_text(os.urandom(32).hex())


def shell(command):
    subprocess.run(command, shell=True, check=True)


holders = {}


def on_host(n):
    """The words that run a command on host n, whose port on the switch is `port{n}`."""
    is_new = n not in holders
    if is_new:
        holders[n] = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 600"], stdout=subprocess.PIPE)
        holders[n].stdout.readline()
    words = ["nsenter", "-t", str(holders[n].pid), "--net"]
    if is_new:
        shell(f"ip link add port{n} type veth peer name eth0 netns {holders[n].pid} && ip link set port{n} master net up")
        shell(" ".join(words) + f" sh -c 'ip link set lo up && ip addr add 10.8.0.{10 + n}/24 dev eth0 && ip link set eth0 up'")
    return words


def limit_uplink(n, rate):
    shell(" ".join(on_host(n)) + f" tc qdisc replace dev eth0 root tbf rate {rate} burst 64k latency 50ms")


def cut_off(n):
    shell(f"ip link set port{n} nomaster")


def reconnect(n):
    shell(f"ip link set port{n} master net")


def reads(name, count, seed=1, genome=50_000):
    """Writes a FASTQ file of perfect single reads."""
    letters, rng = "".join(random.Random(0).choices("ACGT", k=genome)), random.Random(seed)
    with open(name, "w") as file:
        for n in range(count):
            at = rng.randrange(genome - 150)
            file.write(f"@s{seed}r{n}\n{letters[at:at + 150]}\n+\n{'I' * 150}\n")
    return name


def until(condition, seconds, step=.05):
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(step)
    return result


def last_line(text):
    return (text.strip().splitlines() or [""])[-1]


class Job:
    def __init__(self, size, *options, command="assemble", out=None):
        self.out, self.memory = out, "500M"
        self.size, self.options, self.command, self.nodes = size, [str(it) for it in options], command, {}

    def address(self, rank):
        return f"10.8.0.{10 + rank}"

    def contact(self):
        return ["--peers", ",".join(f"{self.address(it)}:{7000 + it}" for it in range(self.size)), "--job-name", "sample", "--secret-file", "secret"]

    def start(self, rank, *more, **how):
        Path(f"host{rank}").mkdir(exist_ok=True)
        self.nodes[rank] = subprocess.Popen(
            [*on_host(rank), THRESH, self.command, *self.contact(), "--rank", str(rank), "--host", f"host{rank}", "-t", "1", "-m", self.memory,
             "-o", self.out or f"host{rank}/out", *self.options, *map(str, more)], stderr=os.open(f"log{rank}", os.O_WRONLY | os.O_CREAT | os.O_APPEND), **how)

    def start_all(self):
        for rank in range(self.size):
            self.start(rank)

    def client(self, command, *more, timeout=30):
        return subprocess.run([THRESH, command, *self.contact(), "--timeout", str(timeout), *map(str, more)], capture_output=True, text=True, check=False)

    def status(self):
        return json.loads(self.client("status", "--json", timeout=2).stdout or "{}")

    def members(self):
        return [it["node"] for it in self.status().get("nodes", []) if it["role"] == "member" and it["phase"] not in (None, "start")]

    def send(self, ranks, number):
        for rank in ranks:
            self.nodes[rank].send_signal(number)

    def kill(self, ranks):
        self.send(ranks, signal.SIGSTOP)
        self.send(ranks, signal.SIGKILL)
        for rank in ranks:
            self.nodes[rank].wait()

    def wait(self, ranks, seconds):
        until(lambda: all(self.nodes[it].poll() is not None for it in ranks), seconds)
        return [self.nodes[it].poll() for it in ranks]

    def log(self, rank):
        return Path(f"log{rank}").read_text()

    def show_logs(self):
        if os.environ.get("VERBOSE"):
            print(*sorted(f"{line[11:23]} {rank} {line[27:]}" if line[:2] == "20" else f"~ {rank} {line}"
                          for rank in self.nodes for line in self.log(rank).replace(";\n   ", ";").splitlines()), sep="\n")

    def reads_assembled(self):
        return next((json.loads((it.parent / "run.json").read_text())["reads"] for it in Path().glob("host*/out/contigs.fa")), None)


def batches_on(*ranks):
    """The ordinals of the batches that these hosts have on their disks."""
    found = set()
    for file in (it for rank in ranks for it in Path().glob(f"host{rank}/out/state/*/*/batches-*")):
        data, at = file.read_bytes(), 0
        while at + 72 <= len(data):
            _, ordinal, _, flags, _, length, _ = struct.unpack_from("<7Q", data, at + 8)
            at += 72 + length
            found.update([ordinal] * (not flags & 10 and at <= len(data)))
    return found


SLOW_SYNC = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void delay(void) {
    FILE *file = fopen(getenv("DELAY_FILE"), "r");
    int ms = 0;
    if (file && fscanf(file, "%d", &ms) + fclose(file) == 1) usleep(1000 * ms);
}
int fsync(int fd) { delay(); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { delay(); return syscall(SYS_fdatasync, fd); }
"""


def with_slow_syncs(name):
    """The environment of a process whose syncs each take as many milliseconds as the file `name` says, once that exists."""
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "slow.so", "-xc", "-"], input=SLOW_SYNC, text=True, check=True)
    return {**os.environ, "LD_PRELOAD": os.path.abspath("slow.so"), "DELAY_FILE": os.path.abspath(name)}


class Site:
    """A job whose hosts each have their own /etc/hosts, and their own disk at `local`. Any host can take any rank."""

    def __init__(self, *options):
        self.options, self.nodes = [str(it) for it in options], {}
        Path("local").mkdir(exist_ok=True)

    def on(self, host, command, peers, *more):
        Path(f"host{host}").mkdir(exist_ok=True)
        Path(f"names{host}").touch()
        own = f'mount --bind host{host} local && mount --bind names{host} /etc/hosts && exec "$@"'
        return [*on_host(host), "unshare", "--mount", "sh", "-c", own, "-", THRESH, command,
                "--peers", peers, "--job-name", "sample", "--secret-file", "secret", *map(str, more)]

    def start(self, host, rank, peers, *more, name=None, **how):
        words = self.on(host, "assemble", peers, "--rank", rank, "--host", name or f"host{host}", "-t", 1, "-m", "500M", "-o", "local/out", *self.options, *more)
        self.nodes[host] = subprocess.Popen(words, stderr=open(f"log{host}", "a"), **how)

    def client(self, host, command, peers, *more, timeout=30):
        return subprocess.run(self.on(host, command, peers, "--timeout", timeout, *more), capture_output=True, text=True, check=False)

    def status(self, host, peers):
        return json.loads(self.client(host, "status", peers, "--json", timeout=2).stdout or "{}")

    def results(self):
        return {it.parts[0]: json.loads((it.parent / "run.json").read_text())["reads"] for it in sorted(Path().glob("host*/out/contigs.fa"))}

    wait, log, show_logs, send, kill = Job.wait, Job.log, Job.show_logs, Job.send, Job.kill


def addresses(*hosts):
    return ",".join(f"10.8.0.{10 + it}:7000" for it in hosts)


def make_island(*hosts):
    """Puts these hosts on a switch of their own."""
    shell("ip link add island type bridge && ip link set island up" + "".join(f" && ip link set port{it} master island" for it in hosts))


def acknowledged(submit):
    return submit.stdout.count("saved")
