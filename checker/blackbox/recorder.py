"""The clients alone, against a job whose nodes and faults are in other hands."""

import time

from .clients import Job, Stream, prepare
from .history import History


def record(thresh, peers, secret_file, description, assembly, seconds, patience, stop, path):
    """Submits the streams, which close one after another over `seconds`, and keeps looking up."""
    history = History(path)
    facts = dict(hosts=[], ending="unknown", serve=True)
    workload = prepare(thresh, description, assembly, history, **facts)
    workload.counts  # counted now, so that the clients are not held up later
    job = Job([thresh], peers, secret_file, workload, history)
    try:
        for place, name in enumerate(workload.streams, 1):
            Stream(job, name, seconds * place / len(workload.streams))
        job.background(job.keep_looking_up)
        print("submitting", flush=True)
        finished = _await_results(job, time.monotonic() + seconds + patience)
        if finished and stop:
            job.stop()
    finally:
        job.close()
    return finished


def _await_results(job, deadline):
    while time.monotonic() < deadline:
        status = job.status() or {}
        if status.get("published") and job.look_up_everything(timeout=20):
            job.history.add("settled", epoch=status["epoch"], noticed=status["faults"])
            return True
        time.sleep(0.5)
    job.history.add("stalled", waiting_for="the contigs and a lookup of every k-mer")
    return False
