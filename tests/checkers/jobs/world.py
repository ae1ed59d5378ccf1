"""Hosts, the network between them, and the processes on them. Everything that happens goes into the record.

This process is the router, and must have a network namespace of its own. Each host is a further namespace with one link
to it, so one set of firewall rules makes any partition at a stroke.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time

from samples import describe_results, thresh

CLIENT_HOSTS = ["c0", "c1"]
#: How a cut treats packets. `refuse` makes a live node look dead, and `deaf` spares the connections that exist.
CUTS = {
    "drop": "drop",
    "refuse": "meta l4proto tcp reject with tcp reset",
    "deaf": "tcp flags & (syn | ack) == syn drop",
}


def spawn(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def shell(command, text=None):
    subprocess.run(command, input=text, text=True, check=True, capture_output=True)


class Record:
    """A file with one event on each line, in the order in which they were seen."""

    def __init__(self, path):
        self.file, self.began, self.lock = open(path, "w", buffering=1), time.monotonic(), threading.Lock()

    def add(self, event, **facts):
        with self.lock:
            print(json.dumps({"t": round(time.monotonic() - self.began, 3), "event": event, **facts}), file=self.file)


class Process:
    """One run of thresh. What `submit` prints is recorded line by line, and other output at the exit."""

    def __init__(self, world, host, arguments, job_name=None, **facts):
        self.world, self.command, self.facts = world, arguments[0], facts
        self.id = f"{self.command}-{next(world.ids)}"
        self.stdout, self.stderr, self.code, self.is_killed, self.is_paused = [], [], None, False, False
        arguments = [str(it) for it in arguments]
        world.record.add("start", id=self.id, command=self.command, host=host, arguments=arguments, **facts)
        self.popen = subprocess.Popen(
            world.on_host(host, thresh(), *arguments),
            bufsize=0,
            cwd=world.folder,
            env={**os.environ, "THRESH_JOB_NAME": job_name} if job_name else None,
            stdin=subprocess.PIPE if self.command == "submit" else subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        self.thread = spawn(self._follow)

    def _read(self, pipe, lines):
        for line in open(pipe.fileno(), errors="replace", closefd=False):
            lines.append(line.rstrip("\n"))
            if self.command in ("assemble", "submit"):
                self.world.notice(line)
                self.world.record.add("print" if lines is self.stdout else "log", id=self.id, line=lines[-1])

    def _follow(self):
        log = spawn(self._read, self.popen.stderr, self.stderr)
        self._read(self.popen.stdout, self.stdout)
        log.join()
        code = self.popen.wait()
        if self.command in ("assemble", "status", "stop"):
            self.world.look_at_outs()
        self.world.record.add(
            "exit",
            id=self.id,
            code=code,
            is_killed=self.is_killed and code == -signal.SIGKILL,
            stdout="\n".join(self.stdout),
            last_words=self.last_words,
        )
        self.code = code

    @property
    def last_words(self):
        return self.stderr[-1] if self.stderr else ""

    @property
    def is_alive(self):
        return self.code is None

    def wait(self, seconds):
        self.thread.join(seconds)
        return self.code

    def send(self, number):
        self.popen.send_signal(number)

    def kill(self):
        self.is_killed = True
        self.popen.kill()
        self.wait(10)


class World:
    def __init__(self, folder, size):
        self.folder, self.size, self.record = folder, size, Record(folder / "record.jsonl")
        self.hosts = [*range(size), *CLIENT_HOSTS]
        self.nodes, self.rules, self.ids = {}, [], iter(range(1 << 30))
        #: The names of the jobs that have used each folder.
        self.names = {}
        self.outs, self.outs_lock = {}, threading.RLock()
        self.awaited, self.moment_lock, self.has_come = None, threading.Lock(), threading.Event()
        self._build_network()
        spawn(self._watch_outs)

    # The network

    def address(self, host):
        return f"10.9.{self.hosts.index(host)}.2"

    def on_host(self, host, *command):
        return ["nsenter", f"--net=/proc/{self.holders[host].pid}/ns/net", *command]

    def _build_network(self):
        hold = ["unshare", "--net", "sh", "-c", "echo; exec sleep 3600"]
        self.holders = {host: subprocess.Popen(hold, stdout=subprocess.PIPE) for host in self.hosts}
        for n, (host, holder) in enumerate(self.holders.items()):
            holder.stdout.readline()
            shell(
                ["ip", "-batch", "-"],
                f"link add name to{n} type veth peer name eth0 netns {holder.pid}\n"
                f"addr add 10.9.{n}.1/24 dev to{n}\nlink set to{n} up\n",
            )
            shell(
                self.on_host(host, "ip", "-batch", "-"),
                f"link set lo up\naddr add 10.9.{n}.2/24 dev eth0\nlink set eth0 up\nroute add default via 10.9.{n}.1\n",
            )
        with open("/proc/sys/net/ipv4/ip_forward", "w") as setting:
            setting.write("1")

    def throttle(self, rate):
        """Slows every link, so that more is in flight when a fault comes."""
        self.record.add("throttle", rate=rate)
        for n in range(len(self.hosts)):
            shell(["tc", "qdisc", "add", "dev", f"to{n}", "root", "tbf", "rate", rate, "burst", "128k", "latency", "200ms"])

    def _set_rules(self, rules):
        self.rules = rules
        chain = "\n".join(["type filter hook forward priority 0", *rules])
        shell(["nft", "-f", "-"], f"flush ruleset\ntable ip cuts {{\nchain cuts {{\n{chain}\n}}\n}}\n")

    def cut(self, these, those, how="drop", one_way=False):
        a, b = ("{{{}}}".format(",".join(map(self.address, hosts))) for hosts in (these, those))
        directions = [(a, b)] if one_way else [(a, b), (b, a)]
        self._set_rules(self.rules + [f"ip saddr {x} ip daddr {y} {CUTS[how]}" for x, y in directions])
        self.record.add("fault", what="cut", these=these, those=those, how=how, one_way=one_way)

    def isolate(self, these, how="drop"):
        self.cut(these, [host for host in self.hosts if host not in these], how)

    def heal(self):
        if self.rules:
            self.record.add("heal")
            self._set_rules([])

    # Moments. The phases of a small job last milliseconds, so all nodes are frozen while a fault is put in place.

    def notice(self, line):
        with self.moment_lock:
            if self.awaited and self.awaited.search(line):
                self.awaited = None
                self.freeze()
                self.has_come.set()

    def freeze(self):
        for node in list(self.nodes.values()):
            node.send(signal.SIGSTOP)

    def thaw(self):
        for node in self.nodes.values():
            if not node.is_paused:
                node.send(signal.SIGCONT)

    def run_until(self, pattern, seconds, begin=lambda: None):
        """Lets the nodes run until a log or a client prints this, and leaves them frozen. Says whether it came."""
        self.has_come.clear()
        self.awaited = re.compile(pattern)
        self.thaw()
        begin()
        self.has_come.wait(seconds)
        with self.moment_lock:
            self.awaited = None
        self.record.add("moment", pattern=pattern, has_come=self.has_come.is_set())
        return self.has_come.is_set()

    def sleep(self, seconds):
        self.thaw()
        time.sleep(seconds)

    # Processes and disks

    def kill(self, ranks):
        self.record.add("fault", what="kill", nodes=ranks)
        for rank in ranks:
            self.nodes[rank].kill()

    def pause(self, ranks):
        self.record.add("fault", what="pause", nodes=ranks)
        for rank in ranks:
            self.nodes[rank].is_paused = True
            self.nodes[rank].send(signal.SIGSTOP)

    def unpause(self):
        for rank, node in self.nodes.items():
            if node.is_paused:
                self.record.add("unpause", node=rank)
                node.is_paused = False
        self.thaw()

    def disk(self, rank):
        """The folder with a node's state and its OUT."""
        return self.folder / f"h{rank}"

    def copy_disks(self):
        """Keeps a copy of each disk, for a node to come back with. The nodes must be frozen."""
        for rank in range(self.size):
            copy = self.folder / f"h{rank}.old"
            shutil.rmtree(copy, ignore_errors=True)
            subprocess.run(["cp", "-a", self.disk(rank), copy], capture_output=True)

    def replace_disk(self, rank, disk):
        """Gives a dead node its `own` disk, an `old` one, an `empty` one, or its own with the large files `damaged`."""
        if disk == "own":
            return
        with self.outs_lock:
            self.look_at_outs()
            self.record.add("fault", what="disk", nodes=[rank], disk=disk)
            if disk == "damaged":
                return damage(self.disk(rank).glob("*/state/*/*"))
            shutil.rmtree(self.disk(rank), ignore_errors=True)
            if disk == "old":
                shell(["cp", "-a", self.folder / f"h{rank}.old", self.disk(rank)])
            self.look_at_outs()

    def remove_contigs(self):
        with self.outs_lock:
            self.record.add("fault", what="remove contigs", nodes=[])
            for out in self.outs:
                (out / "contigs.fa").unlink(missing_ok=True)
            self.look_at_outs()

    # Results

    def watch_out(self, out, job):
        with self.outs_lock:
            self.look_at_outs()
            self.outs.setdefault(out, {"version": None})["job"] = job

    def look_at_outs(self):
        """Records each `contigs.fa` that has appeared, changed or gone, with the files beside it."""

        def version(out):
            try:
                facts = os.stat(out / "contigs.fa")
                return facts.st_ino, facts.st_mtime_ns, facts.st_size
            except FileNotFoundError:
                return None

        with self.outs_lock:
            for out, known in self.outs.items():
                if (found := version(out)) == known["version"]:
                    continue
                try:
                    results = found and {**describe_results(out), **reads_of_run(out)}
                except (FileNotFoundError, KeyError):
                    continue
                if version(out) == found:
                    known.update(version=found, made_by=known["job"])
                    self.record.add("out", path=str(out.relative_to(self.folder)), job=known["job"], results=results)

    def has_contigs(self, job):
        return any(it["version"] and it["made_by"] == job for it in list(self.outs.values()))

    def _watch_outs(self):
        while True:
            time.sleep(0.03)
            self.look_at_outs()


def damage(files):
    for file in (it for it in files if it.is_file() and it.stat().st_size > 4096):
        with open(file, "r+b") as opened:
            # Parity would mend one sector of a saved batch.
            size = file.stat().st_size
            for at in range(size // 2, size - 6, 4096)[:2]:
                opened.seek(at)
                opened.write(b"damage")


def reads_of_run(out):
    run = out / "run.json"
    return {"reads": json.loads(run.read_text())["reads"] if run.exists() else None}
