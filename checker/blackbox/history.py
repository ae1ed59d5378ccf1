"""The record of a job: one JSON object on each line, with `event` and `at` (seconds).

job           workload, assembly (options), hosts (by rank, if known), ending, serve
offered       stream, reads: a client is about to be given that many of the stream's true reads
ended         stream: a client is about to be given the end of the stream
saved         stream, ordinal, reads, altered: an acknowledgement, perhaps of altered content
closed        stream, batches
client_exit   stream, code, said, conflicting
lookup        asked, answers: the k-mers sent, and the [k-mer, count] pairs that came back
fault         kind, nodes, and details; for a crash, `disk` is what the nodes will come back with
asleep/awake  nodes: they are certainly stopped or dead; they may run again
settled       every running node has been a member of one epoch for a while
stalled       waiting_for: something did not happen in time
node_exit     node, code, said: a node ended by itself
panic         node, said: found in its log at the end
stop          the job is about to be told to stop
output        sha256 of a contigs.fa that was seen; at the end also spectrum and totals
reference     sha256 and contigs of `thresh reference`
"""

import json
import threading
import time


class History:
    """Threads add events; each is on disk at once, so a history outlives its recorder."""

    def __init__(self, path):
        self.events = []
        self._file = open(path, "w", buffering=1)
        self._lock = threading.Lock()
        self._start = time.monotonic()

    def add(self, event, **fields):
        with self._lock:
            entry = dict(event=event, at=round(time.monotonic() - self._start, 4), **fields)
            self.events.append(entry)
            self._file.write(json.dumps(entry) + "\n")


def load(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines]


def select(events, event, **fields):
    """The events of one kind whose fields have the given values."""
    return [
        entry
        for entry in events
        if entry["event"] == event and all(entry.get(key) == fields[key] for key in fields)
    ]
