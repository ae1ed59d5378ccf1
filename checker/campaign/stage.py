"""One job of full size with its clients, and the means to strike it. It passes no judgement."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

from blackbox.clients import Job
from blackbox.network import PORT, Loopback, Namespaces
from blackbox.nodes import Nodes, make_secret

from .truth import digest_of

PHASES = ["start", "ingest", "scatter", "count", "link", "join", "clean", "publish"]
NODES_ON_A_HOST = 4
PATIENCE = 180


class WatchedNodes(Nodes):
    """Reads the contigs only when another file has taken their name, for they are large."""

    def _watch(self):
        self._seen = set()
        while not self._closing.wait(0.05):
            with self._lock:
                self._reap()
            self.look_at_results()

    def look_at_results(self):
        for out in self._all_outs:
            try:
                file = (out / "contigs.fa").stat()
                if (version := (file.st_ino, file.st_mtime_ns)) not in self._seen:
                    self._history.add("output", digest=digest_of(out))
                    self._seen.add(version)
            except FileNotFoundError:
                pass

    def close(self):
        self._closing.set()
        self._watcher.join()
        self.look_at_results()
        self._all_outs = set()  # or they would be read once more
        super().close()


class Hosts(Namespaces):
    """A namespace for each host, which is what `cut` then takes."""

    def __init__(self, nodes):
        super().__init__(nodes // NODES_ON_A_HOST)
        addresses = [peer.split(":")[0] for peer in self.peers]
        self.peers = [f"{it}:{PORT + node}" for it in addresses for node in range(NODES_ON_A_HOST)]

    def node_prefix(self, rank):
        return super().node_prefix(rank // NODES_ON_A_HOST)


class Stage:
    def __init__(self, thresh, truth, size, folder, history, dice):
        self.thresh, self.truth, self.folder = thresh, truth, folder
        self.history, self.dice, self.size = history, dice, size
        self.out = folder / "out"
        self.secret = make_secret(folder)
        self.links = [folder / f"reads-{number}.fq" for number in range(len(truth.files))]
        for link, file in zip(self.links, truth.files):
            link.symlink_to(file)

    def compress(self):
        """Puts one gzip file, with a member for each of the files, in their place."""

        def member(file):
            return subprocess.check_output(["gzip", "-1", "--stdout", file])

        self.links = [self.folder / "reads.fq.gz"]
        with ThreadPoolExecutor(8) as pool, open(self.links[0], "wb") as whole:
            whole.writelines(pool.map(member, self.truth.files))

    def start(self, streams=0, serve=False, memory="400M", batch_size="8M", partitions=False):
        """The first `streams` files are submitted once, and cannot be had again."""
        self.network = network = (Hosts if partitions else Loopback)(self.size)
        peers = ",".join(network.peers)
        hosts = [f"host{rank // NODES_ON_A_HOST}" for rank in range(self.size)]
        command = [self.thresh, "node", "--peers", peers, "--secret-file", self.secret]
        command += self.truth.assembly
        command += ["--threads", "1", "--memory", memory, "--batch-size", batch_size]
        command += ["--pause-limit", "60", *self.links[streams:], *["--serve"] * serve]
        command += [f"--stream={number}" for number in range(streams)]
        self.history.add("job", hosts=hosts, streams=streams, serve=serve)
        layout = SimpleNamespace(hosts=hosts, serve=serve, shared_out=True)
        self.nodes = WatchedNodes(command, layout, network, self.folder, self.history)
        client = [*network.client_prefix, self.thresh]
        self.job = Job(client, peers, self.secret, self.truth, self.history)
        self.serve = serve
        self.nodes.start(self.nodes.ranks)
        self.submit(streams)
        if serve:
            self.job.background(self.job.keep_looking_up)

    def submit(self, streams):
        for stream in range(streams):
            self.job.background(self._submit, stream)

    def _submit(self, stream):
        while not self.job.closing.is_set():
            client = self.job.spawn("submit", "--stream", str(stream), self.links[stream])
            for word, *numbers in map(bytes.split, client.stdout):
                if word == b"closed":
                    return self.history.add("closed", stream=stream, batches=int(numbers[0]))
                ordinal, reads = map(int, numbers)
                self.history.add("saved", stream=stream, ordinal=ordinal, reads=reads)
            self.job.closing.wait(0.5)

    def close(self):
        self.job.close()
        self.nodes.close()
        self.network.close()

    def wait(self, what, look, interval=0.05):
        return self.nodes.wait(what, look, PATIENCE, interval)

    def await_status(self, what, suits):
        def look():
            status = self.job.status()
            return status and suits(status) and status

        return self.wait(what, look)

    def reach(self, phase):
        """Gives the status once the job is at least there, or None once it has published."""

        def look():
            status = self.job.status()
            if status and PHASES.index(status["phase"]) >= PHASES.index(phase):
                return status
            return self.nodes.have_published()

        found = self.wait(phase, look)
        return None if found is True else found

    def settle(self, after_epoch):
        """Waits for a later team that has its second copies and its voters."""

        def is_settled(status):
            return status["epoch"] > after_epoch and status["saved"] and status["is_raft_group_whole"]

        return self.await_status("a settled team", is_settled)

    def readers(self):
        """The nodes that have the first file open."""
        return list(filter(self._reads, self.nodes.running()))

    def _reads(self, rank):
        try:
            return str(self.links[0]) in map(os.readlink, self._descriptors(rank))
        except OSError:
            return False

    def _descriptors(self, rank):
        pid = (self.folder / f"state-{rank}/node-{rank}/pid").read_text()
        return Path("/proc", pid, "fd").iterdir()

    def pick(self, number):
        running = self.nodes.running()
        return self.dice.sample(running, min(number, len(running)))

    def fault(self, kind, nodes=()):
        self.history.add("fault", kind=kind, nodes=list(nodes))

    def kill(self, victims, disk="own"):
        self.fault(f"kill, disk {disk}", victims)
        self.nodes.kill(victims)
        for victim in victims:
            self.nodes.damage(victim, disk, self.dice)

    def linger(self, longest):
        time.sleep(self.dice.uniform(0, longest))

    def corrupt_spill(self, rank):
        """Flips bits in the files that a node has open in its folder under no name."""
        try:
            for descriptor in self._descriptors(rank):
                is_spill = os.readlink(descriptor).endswith("(deleted)")
                if is_spill and (size := descriptor.stat().st_size):
                    _flip_bits(descriptor, self.dice.choices(range(size), k=20))
                    self.fault("corrupt spill", [rank])
        except (OSError, IndexError):
            pass  # the node has closed the file, or has ended

    def intrude(self, *arguments):
        """Runs another job to its end."""
        self.fault("another job")
        run = subprocess.run([self.thresh, *arguments], capture_output=True, text=True)
        self.history.add("intruder", code=run.returncode, said=run.stderr[-300:])

    def finish(self):
        self.wait("the contigs", self.nodes.have_published)
        if self.serve:
            status = self.await_status("word of them", lambda status: status["published"])
            self.history.add("settled", noticed=status["faults"])
            self.wait("a lookup", lambda: self.job.look_up(list(self.truth.counts), timeout=20))
            self.job.stop()
        self.await_exits()

    def await_exits(self):
        self.wait("the nodes to exit", lambda: not self.nodes.running())


def _flip_bits(path, offsets):
    with open(path, "r+b", buffering=0) as file:
        for at in offsets:
            byte = os.pread(file.fileno(), 1, at)[0]
            os.pwrite(file.fileno(), bytes([byte ^ 4]), at)
