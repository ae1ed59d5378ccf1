"""The job's clients. They put what they send and what they get back into the history."""

import contextlib
import hashlib
import json
import random
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from .history import select
from .nodes import last_words, read_spectrum
from .workload import Workload, altered, fastq

TICK = 0.05


def prepare(thresh, description, assembly, history, **job):
    """Runs the reference, begins the history, and returns the workload."""
    workload = Workload(**description)
    with tempfile.TemporaryDirectory() as scratch:
        reads, out = Path(scratch, "reads.fq"), Path(scratch, "out")
        reads.write_bytes(fastq(workload.reads))
        command = [thresh, "--log", "error", "reference", *assembly, "-t", "2", "-o", out, reads]
        subprocess.run(command, check=True)
        contigs = (out / "contigs.fa").read_bytes()
        kmers = sum(count * kmers for count, kmers in read_spectrum(out))
    if workload.k is None:
        workload.adopt_k(kmers)
    history.add("job", workload=workload.description, assembly=assembly, **job)
    history.add("reference", sha256=hashlib.sha256(contigs).hexdigest(), contigs=contigs.decode())
    return workload


class Job:
    """Runs client commands against one job, and ends those that are left when it is closed."""

    def __init__(self, command, peers, secret_file, workload, history):
        self._command = command
        self._address = ["--peers", peers, "--secret-file", secret_file]
        self.workload, self.history = workload, history
        self.closing = threading.Event()
        self._processes, self._threads = set(), []
        self._lock = threading.Lock()

    def spawn(self, verb, *arguments):
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        command = [*self._command, "--log", "error", verb, *self._address, *arguments]
        with self._lock:
            process = subprocess.Popen(command, **pipes)
            self._processes = {each for each in self._processes if each.poll() is None} | {process}
            if self.closing.is_set():
                process.kill()
        return process

    def background(self, work, *arguments):
        thread = threading.Thread(target=work, args=arguments)
        thread.start()
        self._threads.append(thread)
        return thread

    def close(self):
        with self._lock:
            self.closing.set()
            for process in self._processes:
                process.kill()
        for thread in self._threads:
            thread.join()

    def status(self):
        """What the job says of itself. It times faults and never decides an answer's truth."""
        process = self.spawn("status", "--json", "--timeout", "2")
        text, _ = process.communicate()
        return json.loads(text) if process.returncode == 0 else None

    def stop(self):
        self.history.add("stop")
        self.spawn("stop", "--timeout", "30").communicate()

    def look_up(self, kmers, timeout):
        """Whether the job answered. Lines that came before a failure are answers too."""
        with tempfile.NamedTemporaryFile(suffix=".fq") as file:
            Path(file.name).write_bytes(fastq(kmers))
            process = self.spawn("query", "--timeout", str(timeout), "--fasta", file.name)
            lines = process.communicate()[0].decode().split("\n")[:-1]
        answers = [[kmer, int(count)] for kmer, count in map(str.split, lines)]
        if process.returncode == 0 or answers:
            asked = kmers if process.returncode == 0 else kmers[: len(answers)]
            self.history.add("lookup", asked=asked, answers=answers)
        return process.returncode == 0

    def look_up_everything(self, timeout, most=100_000):
        dice = random.Random("everything")
        known = list(self.workload.counts)
        kmers = dice.sample(known, min(most, len(known))) + self.workload.probes(dice, 1000)
        return self.look_up(kmers, timeout)

    def keep_looking_up(self):
        """Asks from the very start, so that a request is waiting whenever a barrier passes."""
        dice = random.Random("lookups")
        while not self.closing.wait(TICK):
            if self.look_up(self.workload.probes(dice, 200), timeout=5):
                self.closing.wait(0.3)


class Stream:
    """Pipes one stream into `thresh submit` over `seconds`, from the start again if that fails.

    Once the stream is closed, its true reads are never offered again.
    """

    def __init__(self, job, name, seconds):
        self._job, self._name, self._seconds = job, name, seconds
        self._reads = job.workload.streams[name]
        self._began = time.monotonic()
        self._client, self._abandoned = None, False
        self.closed = threading.Event()
        job.background(self._submit_until_closed)

    def hurry(self):
        self._seconds = min(self._seconds, time.monotonic() - self._began)

    def kill_client(self):
        if self._client:
            self._client.kill()

    def abandon(self):
        self._abandoned = True
        self.kill_client()

    def resubmit(self, dice, conflicting):
        """Another client sends the acknowledged batches again, or altered from one of them on.

        The second asks the job whether it still knows them: only a lost batch can be replaced.
        """
        saved = select(self._job.history.events, "saved", stream=self._name, altered=False)
        sizes, ends = {event["ordinal"]: event["reads"] for event in saved}, [0]
        while len(ends) - 1 in sizes:
            ends.append(ends[-1] + sizes[len(ends) - 1])
        if len(ends) == 1 or (self.closed.is_set() and not conflicting):
            return
        first = len(ends) - 1
        if conflicting:
            first = 0 if self.closed.is_set() else dice.randrange(first)
        reads = self._reads[: ends[first]] + altered(self._reads[ends[first] : ends[-1]])
        client = self._job.spawn("submit", "--stream", self._name, "--no-close", "-")
        self._job.background(self._listen, client, first if conflicting else None)
        self._job.background(_pour, client, self._without_end(client, reads))

    def _without_end(self, client, reads):
        """An end here would make it a shorter stream, whose last batch the true one does not have.

        So two more reads push the last whole batch out, and the client dies before its pipe closes.
        """
        yield fastq(reads + self._reads[len(reads) :][:2])
        if len(reads) < len(self._reads):
            self._job.closing.wait(15)
            client.kill()

    def _submit_until_closed(self):
        while not (self.closed.is_set() or self._abandoned or self._job.closing.is_set()):
            self._client = self._job.spawn("submit", "--stream", self._name, "-")
            listener = self._job.background(self._listen, self._client, None)
            _pour(self._client, self._paced(self._client))
            listener.join()
            self._job.closing.wait(0.2)

    def _paced(self, client):
        sent = 0
        while sent < len(self._reads):
            if self._abandoned:
                client.kill()
            if client.poll() is not None:
                return
            share = (time.monotonic() - self._began) / self._seconds
            due = min(len(self._reads), int(share * len(self._reads)))
            if due > sent:
                self._job.history.add("offered", stream=self._name, reads=due)
                yield fastq(self._reads[sent:due])
                sent = due
            time.sleep(TICK)
        self._job.history.add("ended", stream=self._name)

    def _listen(self, client, first_altered):
        history, conflicting = self._job.history, first_altered is not None
        for line in client.stdout:
            word, *numbers = line.decode().split()
            if word == "saved":
                ordinal, reads = map(int, numbers)
                other = conflicting and ordinal >= first_altered
                history.add("saved", stream=self._name, ordinal=ordinal, reads=reads, altered=other)
            elif word == "closed":
                history.add("closed", stream=self._name, batches=int(numbers[0]))
                self.closed.set()
        said, code = last_words(client.stderr.read().decode()), client.wait()
        history.add("client_exit", stream=self._name, code=code, said=said, conflicting=conflicting)


def _pour(client, chunks):
    with contextlib.suppress(BrokenPipeError), client.stdin as pipe:
        for chunk in chunks:
            pipe.write(chunk)
            pipe.flush()
